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
- A fare is late after the shard's usual wait (mean plus four deviations), kept between 120 and 500 ms. The upper bound
  stops a slow leader from teaching its clients patience.
- Extra copies come from two budgets a shard, oldest fare first. Hedges, to all six followers: 10 a second, plus one for
  every 20 receipts. Resends, to the leader: 100 a second, plus one for every 4 receipts. A shard that answers nothing
  earns nothing. One censored fare is enough to depose a censor, so a small budget does that job.
- A change of leader is free: all that is pending goes to the new one at once. It takes a certificate or three seats'
  word, so liars cannot cause it at will.
- While the leader's link is down, fares go to the next seat in line, which will lead if the leader is really dead.
- `Busy` is believed twice, and then the fare is hedged, since a censor can say it too. A fare that is refused as busy
  and that nobody holds ends as unknown after a second, so that retries do not outlive an overload. But while at most 256
  fares are open at that shard, it first waits for its hedge: a censor's victims can come faster than the budget.

**Wrong guesses.** We let every resend that worked pay for two more, so that a backlog would drain quickly. In a full
shard a resend works only by taking a new fare's place, and that fare is then resent too: the second row. We also capped
what was earned at the bucket's size before spending it, which limited a drain to 256 fares a block: of 5,000 lost
fares, 75 were still waiting after a second.

**What it does not do.** A leader that ignores a large share of the fares sent to it, but includes every one that a
follower forwards, is not deposed, and its victims get through only as fast as the hedge budget and the followers'
quotas allow.

A hedge that gets in a fare which the leader ignored, or refused for another reason than `Busy`, pays for two more. Only the
leader's `Busy` stops that, since one lying follower could otherwise stop it too. So a leader that refuses all clients of a full
shard multiplies their copies. At twice the shard's capacity we counted 7.84 copies a fare, against 1.39 with a leader that says
`Busy`. There are never more than two such hedges for each receipt, so a shard that pays less also gets fewer.

**Cost.** Without sockets, in a portable release build on a busy machine (one run of 30,000 fares), a session spends
10 µs a fare when a block settles 25 of its fares, 34 µs when it settles 6, and 187 µs with `verify_each`. Nearly all
of that is the certificate. A process with several sessions should therefore divide shards among them, not riders.
