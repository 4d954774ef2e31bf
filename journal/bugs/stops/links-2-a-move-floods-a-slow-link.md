# A move over a slow link floods it with copies (links-2)

**Found by** an independent tester of the links, on `4eb78bfe`.

**How it showed.** A move of 6 MB over 5 Mbit/s was not done after 90 s and 70 MB. Credits waited behind it.

**Cause.** While a move waited, its stream was overdue after a fixed second. A step took 0.64 s of that link, and its acknowledgement then waited 750 ms
for a credit to ride with. So the leader and each follower sent it again, and every later step queued behind those copies.

**Fix.** Parcels are acknowledged at once, which alone ended the tester's case: 11 s and 6.1 MB. For slower links there is `flow::Patience`. It doubles while tries
fail, and keeps twice what the last answer took. It grows only as far as the awaited bytes would take at 128 kbit/s, so what is small and was lost goes again as soon as before.

| Timer | Now |
|---|---|
| a stream's next acknowledgement, and that of its backlog | patience; none for a shard that is marked as stalled |
| a slice that a waiting read asks for again; a forwarded slice | patience, if it is over 8 KiB |
| a branch, a run, a snapshot's first part and each next one | patience. The first three stop waiting once the peer is heard without its answer |
| backfill | patience, and a late answer counts |
| a proposal of over 8 KiB | goes again only after a later `ClockCall` is answered, as builds of `4eb78bfe` do too |
| an archive's runs, and a client's questions for them | see links-4 |

Left as they were: messages of a few hundred bytes.

**A mistake on the way.** Catching up first forgave failures only on a good answer. Two dead peers among others that said "gone" then cost 16 s each, and a story of stranding failed.
A standby, which gets no heartbeats, grew as patient with silent peers as with slow ones. It now needs a late answer first.

**Later, 200 kbit/s.** A move of 300 KB had two of its three steps after 90 s. The trace showed that each of seven senders learned its patience with whole copies of its own, all before the first had landed.
A follower now sends only the next parcel. If that is news, the receiver asks it for the rest. `so_does_one_whose_every_step_takes_that_link_four_seconds` was the expected failure, and passes.

**Cost.** After an outage that did not get the receiver marked as stalled, a large backlog may wait up to 16 s for its next try.

**Tests.** `a_move_over_a_slow_link_between_two_shards_ends`, `blocks_that_come_late_are_kept`, and `validator/tests/stories/slow_links.rs`. The simulator has the fault `narrow`.

**Seen to fail** one part at a time. With a fixed wait: the move at 200 kbit/s, and `a_snapshot_is_fetched_though_each_part_takes_seconds`. With late answers dropped too: `blocks_that_come_late_are_kept`.
With every proposal resent: `a_bulky_proposal_goes_again_…`. The move at 400 kbit/s passes with either growing patience or followers' single parcels.
