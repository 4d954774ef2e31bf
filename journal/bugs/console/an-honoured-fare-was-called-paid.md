# The console called an honoured fare paid

**Found by.** An independent tester of the gates (the second turnstiles-7), in a real browser.

**How it showed.** A fare that had never left the browser was honoured in a tab that was hidden in mid-tap. The page said "Paid", and "The receipt has come".

**Cause.** The fix for hidden tabs had one text for every ride that stays owed.

**Fix.** An honoured one has its own. That costs nothing.

**Test.** "a fare that is honoured out of sight is not called paid", in `web/test/hearsay.test.ts`.
