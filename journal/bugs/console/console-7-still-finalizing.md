# A shard without a quorum was "still finalizing" (console-7)

**How it showed.** An independent tester of the console found it, in Chromium. It said so for 2 to 4 s, with three seats drawn as down. With a frozen gateway, "All shards are well" stayed for 8.8 s.

**Cause.** The headline went by the pace alone, and an answer counted as old only once the next request had failed.

**Fix.** Fewer than five serving seats are "no quorum". The last answer is outdated as soon as a request has waited 1.5 s.

**Cost.** None.

**Test.** "a shard with three validators down…" and "a gateway that has frozen…" in `web/test/layout.test.ts`.
