# Hedging: reaching the followers without flooding them

**The problem.** A fare goes to the leader alone. If no receipt comes, the leader may be censoring it, and then three
honest followers must see the fare before they can depose the leader (L2, L3). But the same silence comes from a dead
leader or an overloaded machine. There it hits every fare at once, and six more copies of each are the last thing that
the shard needs. From one fare, a client cannot tell these cases apart.

**What we tried.** Three tests in `crates/client/tests/session/hedging.rs` offer one session 1,250 fares a second for two
seconds, against scripted validators, and count the copies sent per fare:

| | leader frozen | leader's link down | shard at twice its capacity |
|---|---|---|---|
| timers alone: hedge when late, resend with backoff | 13.38 | 12.46 | 7.15 |
| budgets, where any resend that works earns two more | 1.22 | 1.23 | 2.12 |
| budgets, where it earns them only if no `Busy` came in the last 100 ms | 1.22 | 1.23 | 1.39 |

The first row is the present code with its budgets made boundless. These are counts, not waits: they say nothing of
latency on a real network.

**What we chose.**
- A fare is late after the shard's usual wait (the mean, plus four deviations or a quarter if that is more), kept between 120 and 500 ms. The upper bound
  stops a slow leader from teaching its clients patience. A hedged fare's wait counts only if no other fare has had a receipt for a second.
- Extra copies come from two budgets a shard, oldest fare first. Hedges, to all six followers: 10 a second, plus one for
  every 20 receipts. Resends, to the leader: 100 a second, plus one for every 4 receipts. A shard that answers nothing
  earns nothing. One censored fare is enough to depose a censor, so a small budget does that job.
- A change of leader is free: all that is pending goes to the new one at once. It takes a certificate or three seats'
  word, so liars cannot cause it at will.
- While the leader's link is down, fares go to the next seat in line, which will lead if the leader is really dead.
- `Busy` is believed twice, and then the fare is hedged, since a censor can say it too. A fare that is refused as busy
  and that nobody holds ends as unknown after a second, so that retries do not outlive an overload. But while at most 256
  fares are open at that shard, it first waits for its hedge: a censor's victims can come faster than the budget. [Later](believing-busy.md) that came to need evidence.

**Wrong guesses.** We let every resend that worked pay for two more, so that a backlog would drain quickly. In a full
shard a resend works only by taking a new fare's place, and that fare is then resent too: the second row. We also capped
what was earned at the bucket's size before spending it, which limited a drain to 256 fares a block: of 5,000 lost
fares, 75 were still waiting after a second.

**What it does not do.** The victims of a leader that ignores them get through only as fast as the hedge budget and the followers'
quotas allow. It is the followers who [depose such a leader](../bugs/leaders/known-1-a-leader-that-serves-only-its-followers.md).

**A leader that takes only what followers forward.** Each fare then needs a hedge, so the budget has to grow with the hedges
that work.

- If the leader ignored the fare for 300 ms, and the hedge got it in at once, that hedge pays for two more.
- If the leader refused the fare, for another reason than `Busy`, the hedge is refunded. So hedges that bring a receipt are
  free, and all others stay within the usual budget. Such a fare is hedged at most once in 500 ms, however often it is refused.

Only the leader's `Busy` stops either rule, since one lying follower could otherwise stop it too. At first a refused fare's hedge
also paid for two more, and its receipt for two resends. That multiplied the copies in a full shard. These are copies a fare,
with 25 offered in each 20 ms and a leader that refuses them all:

| The shard has room for | Two more for each | A refund |
|---|---|---|
| 6 of the 25 | 4.56 | 2.80 |
| 12 | 7.84 | 4.31 |
| 20 | 12.04 | 6.15 |

A fare that gets in this way takes seven copies in any case. The price of the refund is a slower start, as the hedges under way
grow by only 5% a round trip. When receipts take 80 ms and there is room for 20, 703 of 2,500 fares are paid in the first two
seconds, against 1,712 before. If receipts take over 500 ms, a fare may be hedged twice for one refund, and the rate can fall to the usual budget.

**Cost.** Without sockets, in a portable release build on a busy machine (one run of 30,000 fares), a session spends
10 µs a fare when a block settles 25 of its fares, 34 µs when it settles 6, and 187 µs with `verify_each`. Nearly all
of that is the certificate. A process with several sessions should therefore divide shards among them, not riders.

## Load is no failure

**The problem.** On a full machine every leader was deposed about twice, at any load near the limit. In a run of 6 shards on 4 cores, all 81 suspicions that were
not joined ones said "its clients keep turning to its followers".

**The cause.** The usual wait was averaged over fares, with a memory of eight. A block's receipts come oldest first, so after each block the client knew only the waits
of its youngest fares, and hardly any deviation. The oldest of the next block were then "late". Their copies cost processor time, and counted against the leader.

**Now** (`flow/service.rs`):
- One sample a block, of its oldest fare. A fare is late after at least twice the mean.
- A receipt that took a hedge is no sign that the leader serves us. It used to be, so a starving leader put off each hedge by serving the last.
- `Busy` is believed of a leader that refuses 50 fares a second and serves others in blocks of 64. A payer that gets 50 receipts a second is not taken for a victim.
  A liar can act both, so they hold for 10 s at a stretch. An overload that lasts longer still changes leaders.

| Each once | Before | After |
|---|---|---|
| this change alone: 6 shards on 4 cores of a busy Xeon, 7,500 a second. View changes; p50; p99; unpaid | 6; 184; 501; 0 | 1; 144; 630; 3 |
| the same at 9,500 a second | 12; 538; never; 4,851 | 0; 187; 611; 115 |
| with the new pacer, on the virtual clock: longest wait under `censor`, `starve`, `junk`, `busy` | [about 500 to 650](failure-detector.md), on one shard | 329, 316, 335, 282, on two |

Not built: followers that count no detours while the shard is at its rate. A liar that pays itself at that rate could then serve nobody.

## An independent review

**The excuse could last for ever.** Each was charged as 80 ms at most, but put a fare off for the usual wait, which a liar can teach up to 500 ms. From 320 ms on, one censored
transfer of a busy payer was never hedged. Each is now charged for up to the usual wait. The guarantees also lacked the 10 s that a liar gains. No older test of hedging was changed.
