# Wrong clocks put a movement on another open day (clocks-x3)

Open: no fix is possible. A network starts late, and five minutes later a shard's clocks go back by two days. A movement under those clocks is dated two days early. The same goes for clocks that go back
after an outage, or stay wrong for over 15 minutes. The movement is listed once, in order, and [no closed day changes](../money/money-11-a-closed-statement-changed.md).

**Why no rule removes it.** The same blocks are written by a network that starts two days late with clocks that are two days ahead, and has them put right after five minutes. There the
earlier date is the true one. An archive that reads the log later has nothing else to go by, so any rule misdates one of the two.
The fix must hold for such an archive, since any may be down for days.

**Nor can the archive's own clock date a movement.** It tells when a block was read, not when it was made. A block of Monday that first arrives on Tuesday may come from clocks that are behind.
Or it was held up, or the archive's clock is ahead. To go by that clock would misdate movements under one wrong clock, where it now takes three.

**Nor can it refuse just the doubtful statements.** A network is down from 23:00 to 1:00, and comes back with clocks that show 23:30. It takes a fare, and ten minutes later its clocks are put right.
Another has right clocks, and is down from 23:00 to 23:30, and from 23:40 to 1:10. Both write the same log, in which time never goes back, and the fare is on another day in each.
If the first has its clocks behind from the genesis on, and never put right, its log is that of a network with no fault at all. So an archive that reads the log later, and is never wrong, gives no statement of any network.

An earlier rule believed a first block's time after a few minutes, and a test held it to that. When that rule stopped fares under clocks that were ahead from the start, the probation was made
15 minutes and the test was changed to match (`b48570e`). Its strict form is back.

**Test,** expected to fail: `clocks_that_go_back_soon_after_a_late_start_put_no_movement_on_an_earlier_day` in `archive/tests/archive/misdated.rs`.
