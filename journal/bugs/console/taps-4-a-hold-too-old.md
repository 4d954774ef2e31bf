# The only tab said that another had given the ride (taps-4)

**How it showed.** An independent tester of the mended console left a late hold unused for ten minutes.

**Cause.** The gate drops such a hold, and the page took "paid, and no longer owed" for a ride elsewhere.

**Fix.** The page records each ride that it gives. A hold without one is called too old.

**Cost.** One more write to IndexedDB for each ride.

**Test.** "a hold that grew too old for its ride is not said to have had one" in `web/test/journey.test.ts`.
