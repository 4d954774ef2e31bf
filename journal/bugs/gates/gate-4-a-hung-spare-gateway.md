# One old fare and one hung gateway turned half of the riders away (gate-4)

**Found by.** An independent tester of the gates.

**How it showed.** 11 of 20 riders got `unknown` though one gateway was well.

**Cause.** Any failure moved the turn that all calls share, even a true "not found". The hung gateway then took all of a tap's patience. A stalled shard's fares did the same.

**Fix.** Each call takes its own turns. The shared one moves to a gateway that succeeds, or after a call has failed, and passes over one that has hung until that answers a question in the background.

**What else was tried.** Keeping the turn after a lasting answer. An existing test showed that an impatient caller then never reaches the trusted gateway.

**Cost.** One call can still be the first to find that a gateway hangs.

**Test.** The first of `sdk/typescript/test/failover.test.ts`.
