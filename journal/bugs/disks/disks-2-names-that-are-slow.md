# Host names that were slow to look up stopped a shard (disks-2)

**How it showed.** Two validators were down, and their names took 20 s to fail. After one break of their links, the other five
never found each other again. With a dead first name server, all seven stayed `asking`. `pay --timeout 10` ended after 40 s.

**Cause.** The lookup and the connection had 2 s together. A lookup cannot be cancelled, so every retry left one more in a pool of
eight threads, and those of live peers queued behind them. A runtime that ends also waits for that pool.

**Fix.** In `net`, for every program alike. A lookup has a thread of its own, outside the runtime, and the dial waits up to a minute
for it. A peer is dialled once at a time, so it holds one thread. Each address then gets its own 2 s.

**Tests.** `a_name_that_takes_five_seconds_to_look_up_is_reached` and `lookups_that_hang_hold_up_neither_another_nor_the_end_…`,
in `net/src/handshake.rs`, with a resolver that sleeps.

**Cost.** A thread for each lookup that is under way. A peer whose name is slow to fail is known to be down only after that.
