# A slow liar led an archive all along a false branch (archive-x31)

**How it showed.** An archive is behind a change of keys. A liar with five old keys gives it a false branch, one block every two seconds. The archive read on in search of the present keys, and archived nothing meanwhile.
The branch can reach the height at which those keys left, which could take weeks.

**Cause.** The search of [money-x25](../money/money-x25-an-archive-took-a-block-by-old-keys.md) had no limit.

**Fix** (`archive/follow/source.rs`). A search ends after 3 s, and the next seat has its turn. The seat may be honest and the way long, so its next search gets twice as long, until some run is taken.
The count of failures after which `--accept-gaps` gives blocks up begins anew.

**Test.** `a_slow_liar_cannot_lead_an_archive_all_along_a_false_branch`, in `cli/tests/processes/retirements.rs`.

**Cost.** Where fewer than three seats hold a run, a search that takes over 3 s is begun several times for each run. That was not measured.

**What remains.** With `--accept-gaps`, the searches that prove a saved snapshot, and the blocks after it, have no such limit. To cut them short could widen the gap. They are made only once blocks are lost: [archive-x32](archive-x32-a-slow-liars-snapshot.md).
