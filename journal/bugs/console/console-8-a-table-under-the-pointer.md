# Another shard's Pause came under the pointer (console-8)

**How it showed.** An independent tester of the console found it, in Chromium. After Resume, the table of shard 1 became that of shard 0. Separately, a stopped gateway gave "TypeError: Failed to fetch".

**Cause.** With no shard chosen, the table was that of the first in trouble, or else of shard 0. The browser's error was shown as it came.

**Fix.** The table changes only for another shard's trouble, and never under the pointer. The page says that the gateway does not answer.

**Cost.** None.

**Test.** "the table of a shard that has got well stays" in `web/test/layout.test.ts`.
