# A closed day could change if the archive's own clock went back by days too (clocks-x4)

**How it showed.** The archive's clock and a shard's all went back by more than a day, and stayed there until the steady clock had followed. A statement that had said `closing` could then gain lines.

**Cause.** The archive [never dates a movement before the time that a shard has passed](../money/money-11-a-closed-statement-changed.md). But it gave that time up if it lay over a day ahead of its own clock.
It sees the same when all those clocks were ahead and are put right. If it kept those days closed, every movement would be on the wrong day until the true time got there.

**Fix** (`archive/src/progress.rs`). It does not guess. While a shard has passed a time that is over a day ahead of the machine's clock, nothing is written and no question is answered. The error names both times.
Either the clock is put right, or an operator says that it had been ahead, with `ridgeline archive --reopen-days`. That command ends at once, so it cannot stay in a service's options by mistake.

**Tests.** The two `closed_days_stay_closed_though_the_archives_clock_goes_back_…` in `archive/tests/archive/misdated.rs`. They cannot set the machine's clock, so they write the one column that it would have changed.
The one of days runs on SQLite and on PostgreSQL. `blocks_that_are_days_ahead_of_the_archives_clock_do_not_stop_it` shows that no block's time alone can stop an archive.

**Cost.** Such an archive is down until somebody acts, and validators keep blocks for it meanwhile. A gateway or command whose own clock is over a day behind gets no answer from the archive either.
