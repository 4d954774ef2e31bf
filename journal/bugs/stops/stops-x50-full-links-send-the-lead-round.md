# Full links send the lead round, and riders wait seconds (stops-x50)

**Found by.** `full_links_keep_a_short_queue`, which failed once clients sent one more packet on each link. It had passed by its seed.

**How it shows.** All seven links are cut to 40 Mbit/s under 4,200 fares a second. Two seconds later, those that are served should wait at most 380 ms at p99.
Of 40 seeds, 22 meet that at `32b0f75c`, and 21 with [the new refusals](../../decisions/whose-refusal.md). The others mostly wait 1 to 4 s.

**Cause.** A new leader takes all that has waited, and its first blocks fill its link. Its round trips then count as "much slower than the network", and it is deposed after a third of a second, up to six times in a row.
A client must see an overload under one leader for a second or two before it gives fares up, so the backlog grows meanwhile. With `leader_timeout_ms = 1000`, all of 16 seeds are under 200 ms.

**Open.** Carrying the client's evidence over to the next leader was weighed and not built: it would give up the fares that have waited out two liars, or three starved leaders.
The remedy belongs in the failure detector, or in a new leader's first window.

**Test.** `full_links_keep_a_short_queue` has the same load, times and bounds on twelve seeds, as an expected failure. `full_links_keep_a_short_queue_under_one_leader` holds the window to those bounds on three.
