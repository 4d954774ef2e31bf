# Forgetting the token in mid-step froze the gate in every tab (turnstiles-8)

**How it showed.** An independent tester of the clients did so while a card was being issued.

**Cause.** That takes the barrier off the page. Its step then waited for ever to be drawn, and held the lock of all tabs.

**Fix.** The step fails once its barrier has left. So a ride whose "Open" was never drawn stays owed.

**Cost.** None.

**Test.** "a token that is forgotten in mid-step holds up no later tap", which failed before.
