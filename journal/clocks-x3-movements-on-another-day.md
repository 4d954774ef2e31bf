# Wrong clocks put a movement on another open day (clocks-x3)

Open. A network starts late, and five minutes later a shard's clocks go back by two days. A movement under those clocks is dated two days early. The same goes for clocks that go back
after an outage, or stay wrong for over 15 minutes. The movement is listed once, in order, and [no closed day changes](money-11-a-closed-statement-changed.md).

**Why no rule removes it.** The same blocks are written by a network that starts two days late with clocks that are two days ahead, and has them put right after five minutes. There the
earlier date is the true one. An archive that reads the log later has nothing else to go by, so any rule misdates one of the two.
That proves it only for an archive that lags. One that follows closely could hold each block against its own clock. That was not tried: two archives would then date one movement differently.

An earlier rule believed a first block's time after a few minutes, and a test held it to that. When that rule stopped fares under clocks that were ahead from the start, the probation was made
15 minutes and the test was changed to match (`b48570e`). Its strict form is back.

**Test,** expected to fail: `clocks_that_go_back_soon_after_a_late_start_put_no_movement_on_an_earlier_day` in `archive/tests/archive/misdated.rs`.
