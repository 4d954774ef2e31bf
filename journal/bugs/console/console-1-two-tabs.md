# A second tab made "tap again" pay twice (console-1)

**How it showed.** An independent tester of the console found it, in Chromium. A fare was unknown in one tab, and settled in another. The first still said that it could not be paid twice, and its next tap paid again. So did a tab that tapped while another waited.

**Cause.** The tabs shared the gate's state, and not what each had told its visitor.

**Fix.** The page keeps each card's latest fare. A tab has the card sign anew only once it has shown how that fare ended. It looks twice a second, and again at the tap, while it holds a lock against the other tabs.

**Cost.** One more write to IndexedDB for each tap.

**Test.** "tapping again pays nothing once another tab has settled the fare", and the next test, in `web/test/truth.test.ts`.
