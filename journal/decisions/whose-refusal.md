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

## What is left

- A liar can hold a busy payer to the least honest rate, and stay. It can also fill its blocks with declines, and then serve fares that cannot be paid only through its followers.
- Within one token, a rider whom a liar censors shares the budget for hedges with a flood from empty accounts.
- Reads are not told apart by caller. They have a connection of their own, and all seven validators.
