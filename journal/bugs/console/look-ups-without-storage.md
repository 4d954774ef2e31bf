# The console's look-ups failed in a browser that keeps no data

**How it showed.** A review of the fix of tills-7 read it.

**Cause.** Look-ups share their read token through IndexedDB, and failed if that could not be opened.

**Fix.** They then keep the token in memory, as over plain HTTP. The gate page still refuses to run, since it could charge twice.

**Cost.** In such a browser, a reload forgets the token.

**Test.** "a look-up works in a browser that keeps no site's data", in `web/test/truth.test.ts`, which failed before.
