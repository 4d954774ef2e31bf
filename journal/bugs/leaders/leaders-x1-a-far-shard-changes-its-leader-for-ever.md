# A far shard changes its honest leader for ever (leaders-x1)

**How it showed.** An independent review of the fix of [known-1](known-1-a-leader-that-serves-only-its-followers.md) put seven honest validators
45 ms apart, or 30 ms apart with one dead. With one gate and five fares a second, the view changed three times in a minute. All 300 fares were hedged.

**Cause.** Followers now hold each hedged fare against their leader. A client hedged after 120 ms until it had learnt better, and learnt only
from fares that it had not hedged. Where every fare takes longer, a quiet gate never learnt. A busy one learnt a wait with no margin, and hedged over a quarter of its fares.

**Fix** (`client/src/session/pacing.rs`). A hedged fare's wait counts when no other fare has had a receipt for a second. The usual wait is
at least a quarter above the mean. Followers could instead excuse a fare that is in a proposed block already, but a liar would then propose just the fares that are hedged next.

**Tests.** `a_quiet_gate_learns_that_a_far_shard_is_not_failing_it`, `a_busy_gate_does_not_hedge_fares_that_take_as_long_as_all_the_others`.

**Cost.** A censor can teach a gate whose every fare it ignores to wait 500 ms before it hedges, as a slow leader always could.
A new client still hedges its first fare to a far shard, and every client hedges fares that take over 500 ms. More than two such fares a second change the view as an overload does.
