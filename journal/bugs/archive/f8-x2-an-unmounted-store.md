# A store that was not mounted was taken for a lost one (f8-archive-x2)

**Found by** a review of the fix for [f8-cellarers-3](f8-cellarers-3-an-emptied-store.md). **Fixed.**

**How it showed.** With `--accept-gaps`, every old segment became a gap. New ones went into the bare mount point and were signed for, and the disk hid them when it was back.
By the code, a store that was unmounted under a running archive got files even without the option, until the next scrub.

**Cause.** An empty folder counted as a store that answers.

**Fix.** Once a segment has left for a store, the record's file `stored` says so. That store is then away for as long as it lists no segment: it has no holes, and gets no file.
Nothing tells a bare mount point from a new disk, and an option may be left in a unit file. So the operator gives up a whole store by deleting that file, which counts once.

**Test.** `custody::a_store_that_is_not_mounted_has_no_holes_and_gets_no_file`.

**Cost.** One listing of the store for each file that is put there.
