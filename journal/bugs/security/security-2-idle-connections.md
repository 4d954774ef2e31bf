# A stranger's idle connections shut gates out of a gateway (security-2)

**How it showed.** With 20,200 idle connections open, 0 of 5 gates were served. 8,000 unfinished requests took a gateway to 1,072 MB.

**Cause.** Places went to whoever came first, for 120 s and with up to 96 KB each, and nobody was ever turned out.

**Fix.** `gateway/src/places.rs`. A connection counts for its token, or for the strangers. Nobody is turned out while there is room; then
strangers go first, and after them the token that has the most. Connections with large buffers have 1,024 places under the same rule. The
gateway keeps some of its open files back. A fixed cap for each token was dropped, since it would turn out honest gates that share one. Now
5 of 5 gates are served, and the peak is about 300 MB. Strangers' reads that wait took it to 563 MB, so its manifest requests 768Mi.

**Test.** `a_strangers_idle_connections_keep_no_gate_out` and `few_unfinished_long_requests_are_kept` in `crates/cli/tests/security`. That
honest gates stay: `thousands_of_gates_that_connect_at_once_under_one_token_are_all_served` there, and the tests in `places.rs`, with
17,000.

**Cost.** A few locks and one more hash for each request. At most 8,192 connections without a token, which binds a gateway that is run with
`--anonymous`. At most 1,024 that have sent over 8 KB in one request. A flood of requests can still fill the core.

**Rush hour.** A twelfth of it, [through one gateway](../../../docs/lab.md), passed the checker: 4 shards, 2,500,000 wallets, 5,000 fares a second for
30 s, and 4,167 gates under one token. No gate was turned out, and all 149,959 fares were paid, with a p99 of 42 ms on a machine that was
shared. All of rush hour passed too, on `2f478bc` and one 32-core machine with IFMA: 48 shards, 60,000 fares a second for 60 s, and 12 gateways. All 3,597,369 fares
were paid, with a p99 of 70.5 ms. That run had 1,000 gates at each gateway, since the machine allowed a process 20,000 file descriptors. With 1,250 the lab ran out of them
after the load, and gave no verdict. The full rate has not been run with all 50,000 gates.
