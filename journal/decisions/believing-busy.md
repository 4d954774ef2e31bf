# When a client believes `busy`

**The problem.** With a lying leader in every shard, rush hour [left 0.2 to 2% of its fares unpaid](packed.md#whole-runs-checked). The national run [gave up 5,436](../measurements/after-pacing.md) with no fault at all.
A client with over 256 fares open gave up any refused fare that was a second old, on the leader's word.

**How we knew.** On the virtual clock, slow syncs and jitter stand for a full machine. They showed three causes, where we had expected one:

1. A leader that says `busy` to all is deposed after more than a second.
2. A censor that says `busy` to its victims, and serves the rest in large blocks, looks like a mild overload.
3. **An honest leader says `busy` while it catches up** after a stall or a liar. Those fares are a second old already, so its first refusal ended them. This hit even `starve`, which never says `busy`.

## The rule

A refused fare stays, and its copies keep within [the budgets](hedging.md) that they always had. It is given up only on evidence:

- **Three followers** have said `busy` within a second, so one of them is honest. Or its payer gets receipt after receipt, and so is over its rate. It then ends once it is a second old.
- **Receipts show an overload.** For a second without a break, one leader has made large blocks, turned a crowd away, and served no more than the client offered. All refused fares then end at once.
  If it has served over two thirds, that takes two seconds, in which its followers depose a censor.

Fares without a receipt, on one shard, with round trips of 20 ms, once each. The liars are the leader and a follower, at 1,250 fares a second for 8 s.

| Syncs; jitter, ms; clients | Fault | Before | Any three validators | Three followers |
|---|---|---|---|---|
| 20; 10; 1 | `busy`, `censor`, `starve` | 145, 5, 0 | 0, 0, 0 | 0, 0, 0 |
| 40; 20; 1 | the same | 3,022; 87; 0 | 22, 0, 0 | 0, 0, 0 |
| 40; 20; 12 | the same | 1,598; 2; 1,274 | 443, 0, 0 | 0, 0, 0 |
| 1; 0; 1 | three paused for 1.5 s, at 4,200 a second | 1,445 | 0 | 0 |
| 1; 0; 1 | every sync takes 400 ms for 1.5 s, at 4,200 | 110 | 0 | 0 |

The last two rows stand for the national run, which was not played again for this. Under `busy`, packets from clients fell from 1.08, 1.58 and 2.80 a fare to 1.06, 1.14 and 2.49.

**The price.** The saved fares wait, and so do those behind them. The shard with syncs of 40 ms has next to no slack: its longest wait rose from 1.5 s to 4.7, and it took five seconds to be normal.
At five times a shard's rate, with the default patience, the first second's fares are told later: p99 1,000 ms for 835. Those served wait as before, 405 for 406, and all is normal as soon.
The scorecard's overload, which has no patience, is unchanged: 98% of the rate, 145 ms, and `busy` after 26.

## Rush hour

On 32 calm EPYC cores without IFMA, `--profile measure`, with seeds 51 and 53. Both runs passed the checker. The earlier build was not run beside them.

    make scorecard SCORECARD="--setup packed --case lies --seed 51 --bin target/measure"

**No fare went unpaid. The waits miss by far:** the longest were 4,335 and 2,643 ms (980), and p99 from a second after the lies began was 2,634 and 1,316 (119).
We did not trace which lie costs that. The virtual clock points to the time that it takes to depose a leader that says `busy`, and then to catch up without slack.

## What lost

| | |
|---|---|
| Only ever three validators' word | not built. Followers cannot see the leader's queue, and asking them about each fare is the flood that hedging must avoid |
| A longer patience | not built. It moves the cliff, and tells a true overload later |
| Counting the leader among the three (`client: end no fare on the leader's busy alone`) | the table's middle column. The deposed liar, its accomplice and their honest successor made three |
| Ending only the fares that waited for the budget, once `busy` is believed | those in a pause came back for up to 2 s. At five times the rate, those served had a p99 of 982 |

## What is left

- A liar that fills large blocks, serves some fares and says `busy` to all the others is believed, [for 10 s](hedging.md#load-is-no-failure). So is a censor that lasts over two seconds.
- With syncs of 40 ms, a leader that says `busy` to all costs about 3 s. Blocks are nearly 100 ms apart there, so probably only the slow rule on detours applies.

## M4 in detail

[The manual](../../docs/system.md) states the rule. These are its steps and constants, under rules 8.

A leader's `busy` ends no fare by itself: the client keeps trying, within its budgets. It passes `busy` on after a second if three followers say it too under that leader, and no receipt has come for 2 s; or if the payer is over its rate.
It does so at once when receipts have shown an overload for a second: one leader makes large blocks, turns a crowd away, and serves clearly less than the client offers, whose backlog is at its peak. If it serves over two thirds, that takes two seconds.
Small blocks will do if three followers say `busy` too, as they do once the shard runs at its rate (M8). An overload that is back within 3 s of a change of leader need not be shown again.
A lying leader can feign that. At a gateway, a refused fare that stays counts toward [its token's share](../../docs/gateway.md#running-one).

A gateway sheds load sooner: as soon as the leader serves it at least three quarters as fast as usual, and refuses twice as many new fares. It then keeps only as many fares open as the leader takes, and answers the rest `busy` at once.
Riders go first. A resend, or a second open fare of one signer, is refused until no rider has been for 250 ms. A copy of an open fare is never sent again, and a leader that refuses riders leaves reads to its followers.
