# Leads that nobody has followed yet

From independent testers, and from reading while other bugs were mended. Each was only read, unless it says otherwise.

| Where | Lead |
|---|---|
| Validators | By reading, the fares that a shard keeps after a long outage can have an honest leader deposed for growth (M8) |
| Validators | A snapshot that is larger than the room left may never be saved again. The log goes only up to a saved snapshot, so a disk must hold two, and the log between them |
| Tables | In a file of devices to revoke with several columns, a mistyped name above the heading passes for a title, as `Stolen, in January` must |
| Recovery | A lost network's feed may wait for ever at a credit without its debit |
| Validators | A leader that hangs just after slow syncs may be borne with for 15 s |
| Archive | Seen once: with one key on two databases, a restart of the rightful archive makes it the later one, which stops |
| Validators | Unreadable pages of the current log segment may lack protection once it is rotated. A folder that owes a rejoin ignores a foreign one |
| Simulator | It sends no transfer that runs once (M10), and knows no liens (D9) |
