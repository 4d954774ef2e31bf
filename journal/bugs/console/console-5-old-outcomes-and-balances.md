# Old outcomes and balances stayed on the page (console-5)

**How it showed.** An independent tester of the console found it, in Chromium. "Closed: unknown" stayed though the receipt had come, and an old balance was "proven", with no time.

**Cause.** Both were read only after that tab's own tap.

**Fix.** A late receipt is shown. Balances are read again then, and at each visit, and each has the time of its proof.

**Cost.** None.

**Test.** "a receipt that comes late is shown with the new balance, and its time" in `web/test/truth.test.ts`.
