# A stolen access key stopped a shard by dialling again and again (security-x1)

**How it showed.** An independent review attacked security-4 with a thief who opens a connection, sends 100 forgeries, and opens the next: about
700 connections a second to each validator. 0 of 102 riders of another key were served within 2 s. Forgeries are not needed: with true
transfers on 50 connections, 37 of the thief's went between each two of another key.

**Cause.** The pool gave each connection a turn and a share, and what a connection has sent stays when it closes. So the limit of 64
connections bounded nothing there.

**Fix.** Access keys take turns, and then each key's connections (`pool/rotation.rs`). A connection's share of the pool is part of its key's, and the
last eighth is kept for keys that have little waiting. The number of a connection begins with three bytes of its key. Under the same
attack, 98 of 98 riders were served.

**Tests.** `a_keys_many_connections_share_one_turn_with_those_of_another_key` in `crates/cli/tests/security`, and the test in `pool/mod.rs`. The
timed attack needs six busy threads, and is not kept. The runbook's test now has a thief who dials again.

**Cost.** One more look-up for each transfer in the pool. One key alone fills at most seven eighths of it. While a shard is full, keys get equal
shares of it, however many gateways each has. One pair of keys in 16 million begins alike, and shares a turn. Busy payers
were left out at first ([security-x6](security-x6-busy-payers-behind-a-thief.md)).
