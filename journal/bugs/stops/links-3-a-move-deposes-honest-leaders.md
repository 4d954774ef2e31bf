# A move deposes one honest leader after another (links-3)

**Found by** an independent tester of the links, on `4eb78bfe`.

**How it showed.** With 20 Mbit/s from each validator to its peers, a move of 6 MB cost 25 leaders and 227 MB, and fares waited 2.7 s.

**Cause.** A leader put a whole step into one block. Six copies took a second, and its heartbeats queued behind them.

**Fix.** `flow::ParcelWindow`. One block with parcels is on its way at a time. It starts at one parcel, and doubles while that adds under 20 ms to the round.
The leader cuts slices to fit, which any build accepts. Under rules 6 a parcel has 11 KB; under rules 5 it has 90 KB, which may still be too much for such links.
The tester's run now has no change of leader, 43 MB, and a longest wait of 0.3 s on a full machine.

**Later, 8 Mbit/s.** Six copies of one parcel took 78 ms, and the first follower to get its copy found the leader silent after 75. Followers now allow for the other five copies at 4 Mbit/s, up to 200 ms.
That excuses only silence, so a liar gains nothing that a heartbeat would not give it. A leader that stops in a move is found that much later. `nor_does_it_if_six_copies_…` was the expected failure, and passes.

**Not chosen.** Counting arriving bytes as a sign of life. A lying leader could drip them for ever, and four other duties would have needed the same excuse.

**Cost.** A leader's first step takes about six blocks, where it took one. Credits are not cut, so a long backlog of them still goes in large blocks.

**Test.** `a_move_into_a_shard_with_slow_links_deposes_no_leader`.

**Seen to fail** without the window and the allowance: both tests had a leader deposed.
