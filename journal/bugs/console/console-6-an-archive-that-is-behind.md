# An archive that was behind had "no debit or credit" (console-6)

**How it showed.** An independent tester of the console found it, in Chromium. It said so of an account that had just been paid.

**Cause.** The page dropped `as_of`, `behind`, `whole_since` and `unchecked`.

**Fix.** It shows them all.

**Cost.** None.

**Test.** "an archive that is behind is not taken to have no movements" in `web/test/truth.test.ts`.
