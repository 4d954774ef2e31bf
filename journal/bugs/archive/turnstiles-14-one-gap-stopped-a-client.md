# One archive's gap stopped a client that had a whole one too (turnstiles-14)

**Found by** an independent tester of the SDKs. **Fixed.** A TypeScript feed, refund or payout failed with `gap` however often it ran.

**Cause.** As in [turnstiles-1](turnstiles-1-a-feed-stayed-with-a-dead-archive.md), the page was judged after its gateway had been chosen.

**Fix.** Lists take `wholeSince`, and judge it within the attempt. The feed and the jobs both use that. It cost nothing. A client with a `trustedGateway` still asks only that one for a job.

**Test.** "a job's list comes from the gateway whose archive has no gap", in `archive.test.ts`.
