# A tab that was hidden in mid-tap held up the others

**Found by.** A review, by reading.

**How it showed.** A tap in another tab of the console never ended.

**Cause.** A tab keeps the lock of all tabs until its outcome is drawn, and a hidden tab draws nothing.

**Fix.** It lets go once it is hidden. If it was to open, the ride stays owed, and the tab says to tap again.

**Test.** "a tab that is hidden in mid-tap holds up no other…", in `web/test/killed.test.ts`. A headless browser hides no tab, so the test stages that.
