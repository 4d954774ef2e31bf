# A refused fare was paid in silence (console-4)

**How it showed.** An independent tester of the console found it, in Chromium. After a wrong token was forgotten, 250 was paid while the page said "Ready".

**Cause.** The page dropped what its asking in the background learned.

**Fix.** It shows a fare that is unsettled, and its end as soon as that is known.

**Cost.** None.

**Test.** "a refused fare is not paid in silence once the token is mended" in `web/test/truth.test.ts`.
