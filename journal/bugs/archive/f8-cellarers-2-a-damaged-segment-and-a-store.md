# An accepted damaged segment stopped signatures once there was a store (f8-cellarers-2)

**Found by** an independent test of the fixes for holes in the record. **Fixed.**

**How it showed.** The log said that the archive signed on, and it never did.

**Cause.** Reading back waited for the file to leave the folder, which a damaged file never does.

**Fix.** Nothing waits for a damaged file to reach the store, whether it is a segment or a snapshot. Nor does it count as the store's lag.

**Test.** `custody::an_accepted_hole_holds_up_no_store`.

**Cost.** None.
