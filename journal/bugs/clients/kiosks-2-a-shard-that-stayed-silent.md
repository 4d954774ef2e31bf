# A shard that had been silent once was not waited for (kiosks-2, tunnels-1)

**Found by.** Two independent testers, each on real processes.

**How it showed.** A fare was declined while another shard's leader hung for 0.7 s. Seconds later, with all well, a card's tap just after its top-up was declined: 5 times of 6, and 8 of 8.

**Cause.** Our fix of [known-10](known-10-declined-after-a-top-up.md). Only an answer ended a shard's silence, and only a fare that waited had it asked.

**Fix.** A leader goes on asking a silent shard, every 120 ms. Its followers now answer for a lost leader, too.

**Cost.** Up to 58 small messages a second from each leader to a silent shard.

**Test.** `a_shard_that_was_silent_once_is_waited_for_again`, in `governed/top_ups.rs`.

A shard that governance had marked as stalled was not asked at all (kiosks-12). If it came back while governance was down, 20 to 24 of 50 such taps were declined. It now counts as silent, and so is asked until it answers.
A first version waited for it like any other, and the simulator's story that a marked shard slows no other failed. The test is `a_shard_that_is_back_is_waited_for_though_governance_cannot_say_so`.
