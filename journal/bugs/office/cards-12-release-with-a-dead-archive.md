# `holds release` succeeds with a dead archive (cards-12)

Found by an independent tester of cards: "released: 0" and exit code 0, with a hold 16 s overdue.

**Cause.** Neither library looked at the list's `as_of`.

**Fix.** It closes what is listed, waits until the archive has every shard's blocks from before the call, and closes what is listed then. Otherwise it ends as `behind`.
The flag `behind` would have let an archive pass that died 9 s ago. **Cost.** Up to a second, on an idle network.

**Tests.** `processes/hindered_jobs.rs`: `releasing_holds_ends_as_unknown_…`, and the SDK's `office-doubts.test.ts`.
