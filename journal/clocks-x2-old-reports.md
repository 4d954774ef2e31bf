# Reports of an outage can be heard later, if governance's clocks are behind (clocks-x2)

Fixed wherever governance's time jumps. Open where its clocks stood still through the outage.

**How it showed.** Governance has an outage, and then three honest validators' clocks, and two more, go back to a time within it that is not closed yet. A liar sends the reports of that time,
which it has kept. The policy replaces a validator, or drains a shard, that was in trouble then. No money is touched.

**Cause.** A report showed its age only by its date. Governance sees blocks of 9:00, then clocks that show 8:30, and true signatures on reports of 8:30. It sees just that when its clocks were half an hour ahead and
are put right, and the validator is dead now.

**A first attempt** refused every report from over a minute before the highest block time. One block from five minutes ahead then left governance deaf for 229 s, and one from a year ahead would for a year. It was undone.

**Fix** (G4, `governance/src/health.rs`). A report names the version of the newest directory that its author has verified. At a setback, or a step of over 20 s, governance makes a new version,
`Change::TimeJumped`, and from then on hears no report that names an older one. No honest validator can name that version before its block is final, whatever the clocks show.

**Tests.** The two `…_evict_nobody_by_old_reports` in `client/tests/misled/carried_blocks.rs`. In `chain/tests/chain/clocks.rs`,
`clocks_that_go_back_do_not_revive_the_reports_of_an_outage` and `clocks_that_are_behind_when_an_outage_ends_do_not_revive_its_reports`.

**Cost.** Eight bytes in each report, and in governance's state. After such a jump, and so after every outage of over 20 s, governance hears a validator only once the new directory has reached it, by its shard's
stream or by a bulletin, and it has reported again.

**Where this attempt fails.** Governance's machines are suspended, and their clocks go on from where they stopped. Its log then shows no jump, so the version stays, and the reports of the outage are heard one after the other.
`clocks_that_stood_still_through_an_outage_do_not_revive_its_reports` is expected to fail. The log is that of a governance which never stopped, so no rule that waits for a sign in it can help.
What is left to try is a new version before every decision of the policy, which would then wait for reports that name it. That would delay every decision by a round of reports.
