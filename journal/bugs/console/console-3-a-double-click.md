# A double-click paid two fares (console-3)

**How it showed.** An independent tester of the console found it, in Chromium. With 80 to 300 ms between the clicks, it paid twice in 4 of 4.

**Cause.** A fare is over sooner than a double-click.

**Fix.** Every button of the gate stays off for 600 ms after a press.

**Cost.** At most 100 taps a minute.

**Test.** "a double-click is one tap" in `web/test/truth.test.ts`.
