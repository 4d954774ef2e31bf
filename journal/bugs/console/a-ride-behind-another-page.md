# The console spent a ride behind another of its pages

**Found by.** An independent tester of the gates (the second turnstiles-6), in a real browser.

**How it showed.** A visitor tapped, went to "Look up" before the receipt came, and reloaded. The card was charged, "Open" was never seen, and the next tap paid again.

**Cause.** The gate's page stays alive out of sight. It counted "Open" as drawn unless the whole tab was hidden.

**Fix.** Another page of the console counts as a hidden tab does: the ride stays owed, and the next tap gives it. That costs nothing.

**Test.** "a ride that is paid behind another page of the console stays owed", in `web/test/killed.test.ts`.
