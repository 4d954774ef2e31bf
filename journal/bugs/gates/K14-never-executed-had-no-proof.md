# A trusted gateway's "never executed" had no proof (K14)

**Found by.** A review of the documents.

**How it showed.** A gateway that the operator had named as trusted kept a receipt to itself, and later said 404. The gate signed anew, and the rider paid twice. TypeScript's and Python's `pay` said `never-executed` on the same word.

**Cause.** A shard forgets a settlement a minute after its expiry. From then on only an archive knew, and its "no" was a missing row.

**Fix.** M9. Each validator keeps four bytes of every settlement that it forgets. It signs an absence if it holds the account, has closed the expiry, and has neither the settlement nor such a tombstone.
Five signatures are the proof. Both gates and all three SDKs check it, and believe nothing else.

**Why it is right.** What has run is remembered or has a closed expiry (M3). A settlement leaves a validator's memory in one place, which leaves its tombstone. Three things lose settlements unseen: a snapshot, a bucket
that arrives, and dropping old tombstones. Each marks its expiries as unknown, and nothing is signed of those. A closed expiry stays closed, in later owners too, so no clock comes into it.

**What else was weighed,** on paper.

| | Why not |
|---|---|
| Only take the setting away | Nobody pays twice, but every lost fare is then a free ride |
| Archives sign | They answer no requests, and a gateway reads one database. One archive's key would be trusted in place of one gateway |
| A root of each second's ids in the replicated state | It would last for ever, through an archive. It changes every block and snapshot, and needs an index by expiry |
| Sign once block time is past the grace, though the expiry is not closed | It would be prompt after a stall. But clocks that go back can then run the fare ([clocks-x1](../clocks/clocks-x1-expired-and-run-once.md)) |

**Cost.** Up to 19 MB for each validator, and for each shard of an archive. One push for each settlement that is forgotten; that was not timed. A new request under rules 6, and a new route.
A trusted gateway could deny a fare of any age. The proof reaches back four million settlements, and not past a move into the shard, or snapshots that three validators have started from. Beyond that a gate honours the fare, and an SDK says `unknown`.

**Tests.** `crates/chain/tests/chain/absences.rs`. In `crates/client/tests/cases.json`, the five rides with `absences`. "not even a trusted gateway is believed…" in the SDK's `pay.test.ts`, which replaces a test that pinned the trust. Python's `test_a_payment_that_lapsed_unsent…`.
The chain's tests of a snapshot and of a move were seen to fail without their marks.
