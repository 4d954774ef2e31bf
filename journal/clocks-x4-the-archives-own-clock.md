# A closed day can change if the archive's own clock goes back by days too (clocks-x4)

Open. The archive [never dates a movement before the time that a shard has passed](money-11-a-closed-statement-changed.md). It gives that time up if it lies over a day ahead of its own clock.
So if its clock and a shard's all go back by more than a day, and stay there until the steady clock has followed, a closed day can gain movements.

**Why no rule that goes on answering removes it.** The archive sees the same when all those clocks were ahead and are put right. It has then closed days that have not happened yet. If it kept them closed, every
movement would be on the wrong day until the true time got there, for a year if they were a year ahead. One of the two answers must be wrong. A day is the choice: it covers a clock that is set to local time.
The archive could instead refuse statements until an operator says which case it is. That would give no wrong answer, and was not tried.

**Test,** expected to fail: `closed_days_stay_closed_though_the_archives_clock_goes_back_by_days_too` in `archive/src/scribe/rows.rs`. It tests the rule alone, since the archive reads the machine's clock.
