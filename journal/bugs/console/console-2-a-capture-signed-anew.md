# A paid tap out was shown as denied (console-2)

**How it showed.** An independent tester of the console found it, in Chromium. After "safe to try again", the second tap out said "no money moved", though 420 was taken.

**Cause.** It signed a new capture. A hold closes once, so nothing was paid twice, but the denial was shown as the journey's end.

**Fix.** The capture is kept, and sent again as it is. After its grace a new one is signed only if a proven reading shows the hold open.

**Cost.** None.

**Test.** "a tap out whose receipt is withheld ends as paid, and not as denied" in `web/test/journey.test.ts`.
