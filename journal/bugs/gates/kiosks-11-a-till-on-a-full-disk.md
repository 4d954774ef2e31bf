# With a full disk, the TypeScript example gate exited as it gave a fare back (kiosks-11)

**Found by.** An independent tester of kiosks.

**How it showed.** The disk took no writes. Once an owed fare was 30 s old the gate exited, so that rider stayed out.

**Cause.** Saving the return threw, through `askAfterUnsettled`, and nothing caught it.

**Fix.** The gate logs a till's errors. The example also logs any other of that loop, as the Rust one does.

**Test.** "a card keeps its ride if the disk has no room for its return", in `cases.json`.
