# How readers reach an embedded index

Commands and gateways used to open the database themselves, also from other machines. An embedded engine has one writer.

| Option | |
|---|---|
| Every reader opens the files | Not from another machine, and each would replay the journal at every question |
| The archive serves the gateway's routes | Some 30 questions, their errors and their proofs would need a wire format. A merchant's statements would take the indexer's cores |
| The archive serves ranges of keys | Chosen. Three requests, within one snapshot. All checks, and all work of writing a statement, stay in the reader |

**Its cost.** A page is about eight round trips, so keep a gateway in its archive's region. The keys' layout is part of the link, so both ends need builds with one format of the index.

**On one machine** the link is a socket in the index's folder, and the folder's mode is the access control, as the SQLite file's was. While no archive runs, a reader opens the files itself,
under a shared lock for each question. So an export after a disaster needs no process, and a gateway answers through a restart.

**Across machines** it is the validators' TLS with raw keys. The archive has a key already, and certificates were most of the trouble with PostgreSQL. Passwords were rejected, since they need certificates too.

**What is lost.** Several processes cannot fill one index, and nobody needs that now. A paused archive answers nothing, where SQLite could still be read. A reader that knows two archives turns to the other.
Nobody can put SQL to the last day: closed days are in Parquet.
