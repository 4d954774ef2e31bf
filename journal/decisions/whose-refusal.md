# A refusal says whose it is

**The problem.** Every refusal was `Busy`, and every allowance was a connection's, which all of a gateway's callers share. A gateway took a stream of `Busy` for an overload, and shed every payer of the shard.
The fares that waited went to the followers, who took them for censorship. So at a tenth of a shard's rate, one token got 23 to 54% of other riders refused, and honest leaders changed.

## The rule

| Whose | Said as | When | Who else notices |
|---|---|---|---|
| the fare's | `Limited(Backlog(shard))` | the stream to its payee is full (X4) | nobody |
| the payer's | `Limited(Moving)`, `Limited(Payer)` | its bucket is held back (G2); it is 2 s over its rate | nobody |
| the caller's | `Limited(Caller)` | its resends, its fares that cannot be paid, its refused fares or its forgeries | nobody |
| the shard's | `Busy` | riders' queue stands, the pool is full, or the disk is low | the gateway sheds, first the callers over their share |

All four are `unknown`, and `busy` over HTTP, so no caller changes. None proves anything.

**Turns.** A gateway names each fare's token by a keyed hash. The leader's queue has a third level of turns, under access keys and connections. A connection has three allowances, for resends, for fares that cannot be paid, and for the rest.
Each has a second burst in reserve, of which a caller gets less the more it has used lately. So a token that uses under a sixteenth is served while another floods, and a client that invents callers gains one burst and no more.
One caller holds at most 224 of the 256 places in which fares wait for a top-up (Q9). In the gateway, the fares of a caller with over 256 open are resent and shown to the followers last.

**A liar gains nothing over `Busy`.** The client resends a `Limited` fare, and shows it to the followers, exactly as after `Busy`. The word neither ends it nor puts it behind others.
It ends after a second only if three validators name the backlog to its payee, or its payer's own receipts show its rate.

**Followers go by what is final, and by nobody's word.** They forward every fare, and hold the leader to its deadline, as before. They count no detour for:

- a payer that final blocks show at the least rate that an honest leader gives, a sixteenth of `payer_rate`. All who cannot pay count as one payer, at an eighth of that.
- a resend of what was final before its client began. The client says how long it has tried, and the follower goes by its own stopwatch, since a liar sets the time of its blocks.

**A flood is no evidence for a leader either.** Its fares do not count among those that the leader has served without a detour. While riders are being paid, its receipts do not show a client an overload or the usual wait, and earn no more hedges.

**The roll.** The last release has the same link version. A session sends a status request with a special ticket before its first fare on a link. Only a validator that answers with a greeting is told of callers, and only a client that has greeted is told `Limited`.

## What lost, and wrong guesses

| | |
|---|---|
| The gateway rations each token by its outcomes, and validators stay as they are | not built. It cannot tell a resend or an empty account before it asks, so it would hold back all of that token's riders |
| Unfunded fares are declined as fast as they come | not built. Keys are free, so they would take riders' turns |
| A client believes `Limited`, and does not hedge | not built. It is a licence to censor |
| A client marks a hedge as "refused as a resend" | not built. A liar that executes fares and keeps their receipts would say that of all |
| Wait for rules 9 in place of a greeting | a client does not know the rules |
| "Followers blame the leader for copies that cross their receipts" | they could, and now do not, but the leader still fell at the same moment. A hedge that jumps its payer's queue looked like a rescue, and earned two more, until all of that payer's fares went to all seven |

## Figures

On the virtual clock, once each: one shard, one gateway, round trips of 20 ms, 500 riders a second, and one account that pays twice its `payer_rate` for 18 s. The leader and a follower lie.

| Riders' longest wait in ms, and changes of leader | `32b0f75c` | Only `Limited`, turns and excused detours | All of the rule |
|---|---|---|---|
| no liar | the leader is changed after 12 s | 38; 0 | 38; 0 |
| `busy` | 1,074 fares given up; 4 | 1,075 given up; 1 | 298; 1 |
| `starve` | 1,409; 2 | 1,648; 1 | 363; 1 |
| `censor` | 312; 10 | 288; 2 | 277; 2 |
| `limited` | | 2,253; 1 | 292; 1 |

### On full processors

Going after the riders is not enough there, since each of a flood's transfers slows every round. So while a leader's turns wait over 400 µs for a processor, and it has over 100 new payers a second, a payer gets the least rate, 625 a second, for all its connections together.

[The trial](../trials/busy_payer.py) has four shards, 5,000 riders a second, and one merchant who pays 6,000 a second for 14 s, beside two busy loops for each of 32 EPYC cores. The builds ran in turn, three times, with `--profile measure`. No rider went unpaid in any run.
The two later builds also have that day's changes to the failure detector. The throttle that was timed fell to the least rate over 13 blocks, and slowed declines and payers with few fares too.

| Riders' p99, ms (changes of leader) | `32b0f75c` | The rule | And the throttle |
|---|---|---|---|
| no merchant | 130, 136, 220 (0, 0, 3) | 132, 129, 133 (0) | |
| the merchant | 1,591; 795; 453 (3, 2, 4) | 217, 167, 186 (0) | 137, 135, 132 (0) |
| and each shard's leader and a follower say `busy` | 3,043; 2,230; 517 (5, 4, 4) | 597, 526, 747 (4) | 568, 524, 537 (4) |
| the merchant's payments that were made in 5 s, with no liar, of 84,000 | 54,044; 34,875; 84,000 | 49,061; 35,594; 78,736 | 10,139; 10,143; 10,158 |

**The price is the merchant's rate,** on a crowded host with riders. The throttle takes about half a second to begin. On the virtual clock, where the flood itself fills two processors, that start sets the p99: the median fell from 111 to 58, and p99 only from 153 to 149.

| Tried, on the virtual clock | |
|---|---|
| Count crowding as congestion, on each connection | no effect: twelve connections each stayed under the least rate |
| Give the rate back as soon as the queue is short | the load swung, since 2 s of turns were given out already: a median of 85 |
| Begin at 200 µs | it throttled a machine that had room, and p99 rose from 63 to 183 |

## What is left

- A liar can hold a busy payer to the least honest rate, and stay. It can also fill its blocks with declines, and then serve fares that cannot be paid only through its followers.
- Within one token, a rider whom a liar censors shares the budget for hedges with a flood from empty accounts.
- An operation that is denied, such as the repeat of a key, counts among its token's fares that cannot be paid. So a flood from empty accounts slows those of the same token.
- Reads are not told apart by caller. They have a connection of their own, and all seven validators.
