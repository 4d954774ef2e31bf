# An empty store was never used after a lost segment (f8-cellarers-3)

**Found by** an independent test of the fixes for holes in the record. **Fixed.**

**How it showed.** After its disk was replaced, no file was moved and nothing was signed, even with `--accept-gaps`.

**Cause.** The check against a store that is not mounted knew nothing of accepted holes.

**Fix.** A store need not have a segment that is an accepted hole.

**Test.** `custody::an_accepted_hole_holds_up_no_store`.

**Cost.** An archive that always runs with `--accept-gaps` takes a store that is not mounted for one that is lost.
