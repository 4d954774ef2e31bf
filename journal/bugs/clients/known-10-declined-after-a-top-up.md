# Declined with a top-up's receipt in hand (known-10)

**How it showed.** A top-up is final in its payer's shard. The rider taps before the credit has reached the rider's shard, and is
declined for good. With no fault at all, up to 38 of 40 such taps were declined, though each carried the top-up's read token: the
gateway demanded the token, and ignored it.

**The wrong guess.** This page used to say that nothing could be done, since a card has no token. That is true of cards only. An app,
the command and the SDK all have one.

| Option | Verdict |
|---|---|
| The shard hears from every other shard before it declines | any stalled shard would hold up every decline |
| Every fare waits until its shard covers the whole token | a gate's token has credits from all shards, so one stalled shard would stop every rider |
| The fare carries a floor to the validators | saves one round trip after a top-up, for a new queue on the path of every fare. It would also need Q3's visits after a move |
| **The token remembers its latest credits by payee, and such a payer's balance is read first** | chosen (Q6). A read already follows a credit through moves, and other fares pay a scan of at most 16 entries |

Three details came out of building it:

- A credit that has landed is marked, not removed. The command merges tokens into a file, and a removed credit would come back.
- A payee has at most 4 of the 16 places. Otherwise a kiosk's fares to one merchant, from 48 shards, would push out a top-up.
- A transfer that has expired does not wait. It cannot be declined, and its shard soon forgets it, after which a gate bars the card.

**After.** None of 40 such taps was declined. Through the SDK, on a development build and an overloaded machine, the median of 60 fares
right after a top-up was 72 ms, and of 60 plain ones between them 61 ms.

**What stays.** A card's fare, at a gate that has not seen the top-up, can still be declined.

**Tests.** `top_ups.rs` in `crates/cli/tests/processes/`, `crates/client/tests/session/` and `crates/client/tests/governed/`; the SDK's
`pay.test.ts` and `network.test.ts`.

**An independent review** found nothing wrong, and no test of the wait across a move. There is one now, in `governed/top_ups.rs`: the rider
moves while the credit is on its way, each of the credit's two legs is held up in turn, and the old shard then retires. The two tests that
the fix changed are as strict: an expected failure became an assertion, and a token's length is still pinned exactly.

## An attempt for cards

An independent tester showed the rest on real processes: 45 of 60 taps right after the top-up's receipt were declined.

We had every validator's pool hold back a transfer whose payer cannot pay, for one second. That is one line at the end of `Mempool::next_turn`:

    if payer.is_none() { Turn::At(turn + Duration::from_secs(1)) } else if is_rider { Turn::Rider } else { Turn::At(turn) }

None of the tester's 60 taps was declined then. We did not keep it:

- 3 of the 207 stories and sieges of the validator failed: `a_fare_survives_a_power_cut_with_four_old_disks`, and two of `straggling`. We did not trace why.
- Every decline and denial takes a second more, of a gate's two.
- A flood of unfunded fares would stay in the pool for that second, in the room of busy payers. That was not measured.
- A credit that is later than a second is still missed, so the expected failure below still failed.

## The fix for cards

Q9. A leader holds a fare that cannot be paid, and asks the other leaders whether they have a credit for its payer. Most say no, so a plain decline costs a round trip, and not a second.
If one says yes, its slice is fetched as for a read. Followers hold such a fare too: a client turns to them long before half a second is over, and a leader must take what they forward.

| Weighed on paper | Why not |
|---|---|
| Only wait, for a whole turn of the streams | That is 700 ms and more. A gate waits a second, so an empty card would hear "tap again" for ever |
| Fetch every shard's slice before a decline | At rush hour declines never stop, so slices would go seven times as often, each with its signatures |
| The gate signs anew after a decline | The card may have left the reader, and the gate cannot tell how long to wait |

**A first version** waited the whole 500 ms at every decline while any one leader did not answer. The simulator's `a_new_owner_whose_leader_takes_no_slices…` then took 7.4 s under seed 2, where it may take 7.
Over 64 seeds the mean was 4.3 s with and without the wait, and the longest 7.5 s and 6.4 s. With it, 7 of 320 seeds were over 7 s; without it, that run broke off at a seed that does not meet the story's premise. So we do not know whether the tail was chance.
A shard that has let the time run out is now not waited for until it answers again, and the story passes.

**Tests.** `a_cards_fare_waits_for_a_top_up_that_its_gate_has_not_seen` in `crates/client/tests/governed/top_ups.rs`, and the two after it. It fails without the wait. None of the tester's 60 taps is declined now.

**Cost.** A fare that can be paid passes one more branch. While fares are being declined, a leader of 48 shards sends up to 500 small questions a second, and answers as many. A decline there waits up to 94 ms for its round.

## A change of leader, and two fares at once

Only the other shard's leader was asked, and only once. If it was lost just then, the fare was declined after 500 ms. Now the question is repeated every 120 ms, to all seats of a shard that is late.
On the word of three, so of an honest one, the wait goes on while their stream brings nothing, up to 5 s. The leader tells its followers, which would otherwise forward the fare.

In simulated time:

| | Before | Now |
|---|---|---|
| The top-up's leader is cut off | declined | paid within 1 s |
| An empty card, while another shard's leader is cut off | declined after 500 ms | declined within 200 ms |
| The credit is lost for 3 s | declined | paid within 3.2 s |
| An empty card, while two liars promise a credit | declined after 500 ms | the same |

On real processes, with two shards, the top-up's leader was paused at its receipt 12 times. Neither build declined a tap: the earlier one paid after 509 to 542 ms, as its wait ran out, and this one after 32 to 447 ms.
So that run does not show the decline, which takes a credit that is later still.

Two fares that need the top-up only together each looked funded when they came. The leader now looks again as it puts each into a block.
That costs it one look-up in a warm table for each transfer, and a second judgement of each operation. Neither was timed.

The tests are in `governed/top_ups.rs`.

**What stays.** The fare is still declined if fewer than three seats of the top-up's shard answer, or its credit takes over 5 s, or its leader lies, or 256 fares wait already.
So is the second of two at once, if a follower forwards it before it has seen the first in a block.

A review proposed to decline nobody while any shard is silent. That was weighed, and not built. It saves the riders whose top-ups were final in the last 0.7 s before their shard went down, and only from a decline: they still cannot ride.
For the whole outage, in all 47 other shards, each empty card would be told to tap again, and no gate's probe would get a receipt. So no refused gate could return to service, and no till could give back.
The expected failure is `top_ups::a_cards_fare_is_not_declined_while_the_shard_of_its_final_top_up_is_down`.

## Ending

The fault was in calling a top-up done too early. [`top-up`](../../decisions/paying-by-keys.md#top-ups) succeeds only once the rider's shard shows the credit, so no later fault of another shard can have the card declined.
A plain transfer's credit can still be late, and the manual says not to use one as a top-up. Q9 stays for programs that do.
The tests are `top_ups::a_top_up_is_unknown_while_its_credit_is_stuck_…` on real processes, and `a_top_up_that_has_landed_is_spent_under_a_new_leader_…` in `governed/top_ups.rs`. They replace the two expected failures.
