# A fare is refunded after a gate has given it back

**Who found it.** A review.

**How it showed.** A till gave back 200 of a fare of 250, and `refund` would still pay all 250.

**Cause.** A refund counted only the merchant's own payments with the fare's id as their reference. A till may be any account, and its reference is `unused/` and half of that id.

**First fix.** Both libraries also searched the rider's credits for that reference. An independent tester then had a return missed, since the archive lacked the till's shard (wages-2), so a refund waited for all shards.
That broke P39 (wages-x1). And a return after the refund, or one that TypeScript's token could not list, was still paid as well.

**The real cause.** Two accounts paid, perhaps in two shards, so nothing ordered them.

| Option | Verdict |
|---|---|
| The till looks for refunds first | a gate's token may list nothing, the list has no proof, and the two can still cross |
| The till asks the ledger for the refund's fingerprint | a stranger is told only of a series under one authorization, whose id the gate cannot know |
| A lock in an account whose key follows from the fare | anybody can take its money, or set it |
| A refund waits only for the shards that answer | wages-2 again, whenever the till's shard is cut off from the office alone |
| Tills with a card, beside tills with an account | a refund cannot know which the gates have, so it must still wait for all shards |
| **A return is refund number 0, under a card or a hold of the merchant's** | built. It needs no new rule |

**Fix.** The ledger denies a return if the fare has had a refund, and a refund that has not counted the return. Any till may now sign a doubted return anew.
A gate cannot learn a refund's amount, so after that denial the card keeps its ride.
At first it took the denial for the payment of an earlier return that was in doubt. An independent tester of the tills then had a rider lose the ride after a refund of 50, and `give-back` say that it had paid 250 (booths-3).
Now that takes a proof. Without one the operator loses the ride, and not the rider. The proof gets one try, so a link that drops just then is enough (booths-7), which is open: `a_doubted_return_that_was_paid_leaves_no_ride_…`. The cases are "a doubted return that…".

A series names its start in whole hours, so a thousand returns after one outage would have the rest denied as forgotten. For ten minutes after its fare, a first return therefore names none.

A refund still counts earlier tills' transfers. It reads the rider's balance first, so the archive must have every credit that this shows. It waits for no other shard.
Another tester had TypeScript skip that search, since it took a spare gateway's 401 for a token of one account (counters-3). Only a 403 says so now.

A tester of the gates had a doubted return paid again: for a smaller amount, after its fingerprint was dropped, and after a probe that expired (the second turnstiles-1 to -3).
A series does not depend on the amount, a return that is signed anew names its start, and only a denied probe counts.
The probe is now on the merchant's account, so no return is begun while its shard is down, and the card keeps its ride (the second turnstiles-4).

| The second | Its test |
|---|---|
| turnstiles-1 | `cases.json`: "a doubted return that was paid is not made again for the change of a cheaper ride" |
| turnstiles-2 | `doubted_returns::a_doubted_return_is_not_paid_again_once_the_ledger_has_forgotten_it` |
| turnstiles-3 | `doubted_returns::a_doubted_return_is_not_paid_again_after_a_probe_that_expired` |
| turnstiles-4 | `doubted_returns::no_return_is_begun_while_only_the_merchants_account_cannot_be_reached` |

The table of cases has no step for a flood, a wrong clock or a second shard, so the last three hold only the Rust gate.

**Cost.** An account has 16 records, so gates share tills, and a theft means a new key for all that share one. Returns count among the 2,048 refunds that the ledger remembers.
A till's type has changed in both libraries. A refund to a rider whose shard is down takes half of its timeout.

**What stays** (refunds-x1). A refund with no number is unknown to a till. A gate that is not upgraded still pays from its own account, and a refund misses that while the credit has not reached the rider and the archive lacks it.

**Tests.** In `tills.rs`: `a_fare_is_refunded_or_given_back_whichever_comes_first`, and `a_refund_within_one_shard_is_paid_while_another_is_down`, which was an expected failure. In `cases.json`: "a fare that has been refunded is not given back…".
The expected failure is `a_fare_that_was_refunded_by_hand_is_not_given_back`.

## The ending

The ledger keeps a fare's refunds within it, and [a gate owes no ride](../../decisions/open-or-reverse.md). So booths-7 is mended, and refunds-x1 for whatever is sent with `refund`.
Their tests are `a_refund_whose_answers_are_lost_is_paid_once_and_leaves_no_ride` and `an_office_and_a_gate_refund_a_fare_once_between_them`, in `unused_fares.rs`. `stored_gates.rs` has the folders of earlier gates.

What stays is a rule of the manual: a plain transfer is not a refund, whatever its reference says. Only for what an earlier release owed are such transfers looked up in the archive.
