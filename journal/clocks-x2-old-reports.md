# Reports of an outage can be heard later, if governance's clocks go back (clocks-x2)

Open. Governance has an outage, and then three honest validators' clocks, and two more, go back to a time within it that is not closed yet. A liar sends the reports of that time,
which it has kept. The policy replaces a validator, or drains a shard, that was in trouble then. No money is touched.

**Why no rule on these reports removes it.** Governance sees blocks of 9:00, then clocks that show 8:30, and true signatures on reports of 8:30. It sees just that when its clocks were half an hour ahead and
are put right, and the validator is dead now. It was tried to refuse every report from over a minute before the highest block time. That closed this bug, but one block from five minutes ahead then left governance
deaf for 229 s, and one from a year ahead would for a year. So it was undone. Only another kind of report could
tell the two apart: one that names a recent block of governance. A shard does not follow governance's blocks, so that is a new protocol, and it was not tried.

**Test,** expected to fail: `clocks_that_go_back_do_not_revive_the_reports_of_an_outage` in `chain/tests/chain/clocks.rs`.
