# A closed statement changed (money-11)

**How it showed.** A shard's clocks were put back over midnight for 20 minutes. `closing,1,0,999` became `debit,500,,499` and `closing,501,0,499`.

**Cause.** Days were closed, and movements dated, by the steady clock, which follows a setback after its probation (M3).

**Fix.** The archive keeps, for each shard, the highest steady time that its own clock bore out (`shards.passed`). Days close by that, and no
later movement, handover or gap is dated before it. It is raised block by block, so the dates do not depend on how the blocks were batched.

**Tests.** `archive/tests/archive/misdated.rs`: the three `a_closed_statement_…`, and `a_gap_under_clocks_that_stay_behind_…`.

**Cost.** A new column, so the archive's format is 2. No day closes while a shard's steady clock is in the archive's future. An archive that lags by
more than a shard's clocks were ahead cannot see that they were, and dates that shard's movements at the time that they showed until the true time gets there.
What remains is [clocks-x3](../clocks/clocks-x3-movements-on-another-day.md). [clocks-x4](../clocks/clocks-x4-the-archives-own-clock.md) has the case in which the archive's own clock goes back too.
