# Wrong clocks in governance can keep a dead seat empty (clocks-x8)

**Open.** It is the price of the rule against [answers that were kept](clocks-x2-old-reports.md#answers-that-were-kept). It takes wrong clocks, and ends when they are put right.

**How it shows.** An independent review ran these in simulated time. A validator of a shard dies, and so does the first standby that is chosen.

| Governance | Effect |
|---|---|
| Two liars say that everyone is ahead, and no clock is 5 s off | None |
| Two clocks are 7 s behind, and nobody lies | None |
| All clocks are 7 s behind, and nobody lies | The dead standby stays in line, and the seat stays empty |
| Two liars, and one honest clock that is 7 s behind | The same |
| Two liars, one honest clock that is 12 s behind, and a leader whose clock is 4 s behind | No standby is even chosen. The leader need not lie |

By the same rule, the last case holds up every other decision that needs answers: marks and moves. Proofs of misconduct and the operators' commands need none.

**Cause** (G4, `is_ahead` in `governance/src/health.rs`). An answer does not count while three of governance say that its author is ahead of their clocks. One of any three is honest, but its clock may be the wrong one.

**Why the rule stays.** Each case that stalls has fewer than five honest validators with right clocks in governance, so [progress is not promised](../../../docs/guarantees.md#wrong-clocks).
Two liars beside a clock that is 12 s behind could already stop all of governance, by not voting. At 7 s they could not.
The rule only puts a decision off. Without it, a liar can have a sound validator replaced or a sound standby dismissed, and each then erases its key.

**What would not help.** Asking for five instead of three would let two liars and one validator that is down or slow switch the rule off.

**What it costs.** Time, and no money. Put the clocks right.

**Tests.** In `client/tests/misled/challenges.rs`, the three tests whose names begin with `a_dead_` and end in `_s_behind` are expected to fail. Each also checks that the seat is filled once the clocks are right.
`a_dead_standby_is_passed_over_beside_two_liars_or_two_wrong_clocks` has the first two rows.
`two_liars_and_machines_that_stood_still_put_no_replacement_off` shows that a machine that stood still takes its word back at the next report.

**The last row is mended.** A leader that is 4 s behind now [dates its blocks by its peers' clocks](../stops/f8-liars-4-clocks-apart-and-slow-disks.md). Its test is an ordinary one, and the other two are still expected to fail.
