# A stranger blocked a gateway's reads (clients-6)

**How it showed.** After 80,000 requests with a false read token, from a caller who hung up each time, every true read got 504. 10,000 long
ones took 493 MB.

**Cause.** A read went on for its 30 s after its caller had gone.

**Fix.** The client's driver drops reads and questions whose callers have gone. It looks after every 256 new operations, or a quarter as
many as are under way. Fares and commands are never dropped. Connections that stay open are bounded by security-2. Now the true reads
succeed, and the long ones take 87 MB.

**Test.** `reads_whose_callers_have_gone_do_not_fill_the_session` in the client's `shell` tests.

**Cost.** About four more look-ups for each operation.

An independent review held 8,000 reads open, each with a false token of 7 KB. True reads and fares were still served, the first after 2.3 s. The
gateway then had 563 MB, and used 0.7 of a core.
