# The last holder of unarchived blocks was down, and was replaced (history-x2)

**How it showed.** With the archive down, six validators lost their disks in turn, and voted again before they had backfilled. The seventh was
then down for ten seconds, and its seat went to a standby at once. Only its folder had the first blocks, and nobody served them any more.

**The cause.** Governance did not know who held what.

**The fix.** A seated validator reports whether it votes and holds every unarchived block. A failed seat goes to a standby that still
backfills only if three of the others say so, of whom one is honest. Otherwise it waits for the backfill, which waits for the silent holder.
Blocks that every peer has said that it lacks do not count, so a loss that is known does not keep a seat empty.

**Tests**, in `governed/history.rs`: `the_last_holder_of_unarchived_blocks_keeps_its_seat_though_it_is_down`, which now loses the six disks
instead of rewriting their answers, and `blocks_that_are_known_to_be_lost_do_not_keep_a_dead_seat_empty`.

**What it cost.** One byte in a health report. If the dead validator never returns and fewer than three others hold the blocks, its seat stays
empty until the standby has them, or the archive has signed past them or is removed; and a standby is dismissed every hour meanwhile.

**No fix is possible for the rest.** If every holder's disk is lost before a copy is made, the blocks are nowhere, and they cannot be worked out from
the state. Only making no block final before an archive has it would prevent that, and then no fare could be paid while an archive is down.
`unarchived_blocks_outlast_seven_disks_that_are_lost_before_any_copy_is_made` is expected to fail. Reports count for five seconds, so disks
that are lost just as the seat changes are not noticed.

**Later.** The six disks could be lost in turn by an operator who did all right, since each validator showed as ready as soon as it voted. Now it is
[ready only once it has backfilled](../../decisions/two-archives.md).
