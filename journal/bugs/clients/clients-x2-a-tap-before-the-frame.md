# A quick tap wiped out the console gate's "Open" before it was drawn (clients-x2)

**How it showed.** An independent review of [clients-x1](clients-x1-a-killed-browser.md) tapped again just as a fare was settled. The card paid 500, and "Open" was drawn once.

**Cause.** The button worked again before the next frame. A tap replaced the outcome, and the page took that frame for the one that had shown it.

**Fix.** The button stays disabled until a settled fare's outcome has been drawn.

**Test.** `a tap does not wipe out an outcome that has not been drawn`, in `web/test/killed.test.ts`.

**Cost.** Two frames between taps.
