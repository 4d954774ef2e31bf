# A follower that is behind ends a fare's wait for its top-up (porters-3)

**Found by** an independent tester, on real processes. **Open,** as a case of [known-10](known-10-declined-after-a-top-up.md). `fb95a772` has it too.

**How it shows.** One follower of the riders' shard is paused for 0.7 s, while the top-up's shard stalls for 1 s. In 9 of at most 28 such stalls, waiting taps were declined 4 to 15 ms after it resumed. If it resumed after the stall, none of 21 had a decline.

**Cause.** By its stale tip, which lacks the card's last fare, the follower takes the new fare for funded. So it forwards that, and a forward ends the leader's wait (Q9).
[The fix for a deposed leader](signals-4-a-deposed-leader-ends-the-wait.md) does not cover it. No fix has been tried.

**Test.** The expected failure is `a_follower_that_is_behind_does_not_end_a_fares_wait`, in `governed/top_ups.rs`.

**Ending.** A [top-up](known-10-declined-after-a-top-up.md#ending) is done only once it has landed, and its fare then has nothing to wait for. A follower that is behind still ends Q9's wait for a plain transfer's credit.
The tests are `a_follower_that_is_behind_has_no_fare_declined_…` there, and `top_ups::a_card_can_spend_a_top_up_at_once_…` on real processes.
