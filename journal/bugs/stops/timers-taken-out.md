# The growing timers were taken out again (links-2 to links-5, core-1)

**How it showed.** With `7eff1483`, 2,503 of 2,504 Rust tests passed. `sim::tests::crashes::while_an_added_shard_is_rescued_from_its_genesis` failed on every run:
its rehearsal, with no crash, ended at 10.36 s, and its storm has 10. No promise was violated.

**What the trace shows.** The cause is not established.

- Governance's first slice to the added shard went at 0.80 s, before that shard ran at 1.50 s. The copy that it took came at 3.45 s. That slice holds the directory, so its patience may grow.
- The survivors' questions for final blocks went to destroyed peers at intervals that grew from 0.75 s to 3 s, though no link was slow.
- The same run was not traced without the change, so its margin there is not known.

**Decision.** A fault test's limits do not move. Nobody independent had tried this change yet, and its new tests had not been seen to fail without it. So it was reverted whole, with those tests.
To go on, revert the revert, and first compare the two traces.
