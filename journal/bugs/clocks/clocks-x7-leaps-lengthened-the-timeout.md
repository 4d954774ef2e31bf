# Leaps of the clocks gave governance's liars the longest timeout (clocks-x7)

**How it showed.** At `5b63712`, simulator seed 1472 took 49.5 s to recover, of the 60 s that are allowed. The calendar had hurried in steps of 4 s. Then two liars
led governance in turn, and it took 15 s and 30 s to depose them.

**Cause.** Governance's followers suspect a leader [under which block time leaps](../money/money-8-governances-leader-stopped-the-timers.md). That counted as finding it slow, which doubles the timeout,
since the timeout is the measure of slowness. It is not the measure of a leap. So clocks that stepped together deposed seven leaders in a row, and left 32 times the usual timeout.

[Asking the time anew](clocks-x1-expired-and-run-once.md) was suspected, since the seed recovered in 6.6 s without it. But the leaders were deposed then too. The storm only ended in a view that an honest validator led.

**Fix** (L3, `validator/src/forwarder.rs`). A leap is a reason of its own, `Reason::Leaps`, which doubles no timeout. The seed then recovered in 5.2 s.

**Test.** `leaps_of_block_time_do_not_lengthen_the_timeout` in `client/tests/misled/carried_blocks.rs`. The timeout ends at 0.4 s, and at 6.7 s without the fix.

**Cost.** None.
