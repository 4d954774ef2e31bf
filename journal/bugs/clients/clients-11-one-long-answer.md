# One long answer blocked the SDK for seconds (clients-11)

**How it showed.** A gateway's receipt with a reference of 12 MB took 3.6 s of the caller's thread, whatever the patience.

**Cause.** Any answer could have 16 MB, and was decoded a byte at a time.

**Fix.** A receipt or a reading may have 128 KB, and a directory or an introduction 2 MB. Numbers and strings are decoded in one piece. A list of
introductions is decoded one by one, ends at the first that brings nothing new, and gives up the thread after each.

**Tests.** The last two of `sdk/typescript/test/liars.test.ts`. The slowest of their answers, a directory of 2 MB, took 0.2 s.

**Cost.** The SDK cannot follow a network of over 2,000 shards, or a warrant after 1,600 changes of governance's keys.
