# Harm to old log records cost a validator its vote (disks-1)

**How it showed.** One flipped bit in the oldest segment of three validators, long covered by a snapshot, and a restart:
all three were `recovering`, and the shard stood still for good. With that segment deleted on all seven, its money was out
of reach, though every disk held the whole state and its last vote.

**Cause.** Any gap in the log made the validator distrust its disk.

**Fix.** Every batch ends with the whole voting state, so only the newest bears on safety. The disk is distrusted only if no
whole batch follows the last gap, or if the numbers of batches go back. Lost blocks are fetched, as after a damaged snapshot.

**Tests.** `node/tests/sockets/disks.rs`: `a_flipped_bit_in_an_old_batch_…` and `a_missing_oldest_segment_…`, with controls
for a lost end and for mixed pages. The lab's test of flipped bits pinned the old rule. It now demands no rejoin after harm
to old batches, and one after harm to the end, even of one bit (tests-x6). The lab's fault `corrupt-disk` now harms the newest batches as well, so that it still costs a rejoin.

**Cost.** An early gap no longer happens to expose an end that was lost as well. The [end mark](disks-10-the-end-of-the-log.md) does that now.

**An independent review** tried every choice of harm to ten pages, with and without the newest batch (`no_harm_that_spares_the_newest_batch_…`).
Harm that spares it never lost the voting state, and the bookmark exposed all other. In a private copy of the simulator, older batches rotted at
every restart. With about three validators in seven harmed so, 500 seeds passed. With all seven, 500 seeds broke no rule of safety, and in 18 a shard
stayed stopped, as it must if every copy of a block that was voted for is gone.
