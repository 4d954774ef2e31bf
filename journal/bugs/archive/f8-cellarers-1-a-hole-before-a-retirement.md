# A hole from before a retirement was never accepted (f8-cellarers-1)

**Found by** an independent test of the fixes for holes in the record. **Fixed.**

**How it showed.** `--accept-gaps` did nothing, and validators kept all their blocks.

**Cause.** The silence of validators that had been told to go counted as a reason to wait.

**Fix.** Once the record has a shard's end, blocks that none of its validators offers are gone.

**Test.** `holes::a_hole_from_before_a_retirement_is_accepted`.

**Cost.** With `--accept-gaps`, a retired validator that is only down is not waited for. The lost file still fits if it turns up.
