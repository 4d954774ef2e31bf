# A fare from before the base stands for a later one, which is paid twice (porters-1)

**Found by** an independent tester of recoveries, on real processes, twice in two runs. **Fixed.** `fb95a772` has it too.

**How it shows.** An archive with `--files` has gaps in two shards, and a second archive fills one. A base is made in that gap, with nothing on its way. Five flat fares landed just before it. Five more are paid within 10 s of those, and land after the gap.
With `--from` and `--accept-gaps`, a shop that had 17,000 opened with 20,500, at the bearer's cost. Without `--from`, or with another amount before the base, it opened with what it had.

**Cause.** In `credits_in_files`, each counted debit [stands for the first equal credit](hangars-7-credits-of-a-gap-in-history-files.md) that landed after it, with 10 s of slack for clocks. What the base has judged is left out only afterwards.
So an earlier fare's landing uses the debit up, and its own is taken for a credit from the other gap.

**Not tried.** To leave out the judged landings first. A credit that the base has placed, and whose debit is counted only now, must then stand for none.

**Test.** The expected failure was `gaps::a_landing_that_the_base_has_judged_stands_for_no_later_fare`. It asks the archive, and runs no export, since real processes on a busy machine may miss those 10 s.

**Ending.** [Files keep each credit's place](../../decisions/credits-in-files.md), so nothing stands for anything. `exports::a_landing_that_the_base_has_judged_stands_for_no_later_fare` now runs the whole export, on chains in memory.
