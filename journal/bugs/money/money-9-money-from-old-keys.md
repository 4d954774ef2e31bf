# A shard that was switched off made money from old keys (money-9)

**How it showed.** Shard A is drained and switched off. Three seats of B are replaced, and A is switched on. A slice that is signed by
the three old keys and B's two liars reaches it before the directory does. A forwards the credit under its own true certificate. The
shards then held 1,064,000,000 of a supply of 64,000,000.

**Cause.** A shard judged slices by the committees in its own log, however old.

**Fix** (X5, `chain/standstill.rs`). A step of block time of over 20 s (15 since [stops-x3](../stops/stops-x3-a-leader-hid-a-standstill.md)), or any step back, makes a ledger shard append `Resumed` to its
stream to governance. It takes no slice or page of a ledger shard until a slice of governance acknowledges that entry, and it has applied
all that governance had sent by then. The acknowledgement cannot be older than the standstill, so the rule trusts no date.

**Tests.** `client/tests/governed/standstills.rs`, and `a_shard_that_stood_still_takes_credits_only_once_…` in `chain/tests/chain/handovers.rs`.

**Cost.** A new kind of stream entry, and new state roots. After such a standstill, and at a start that long after the genesis, a shard's
incoming credits wait for one exchange with governance. If governance is down, they wait until it is back, and for good if it is lost.
Fares flow meanwhile, until the backlog is full (X4).

## A shard that is cut off, or stands still briefly

Three cases were left, and were said to have no fix: a shard that ran on while it was cut off, a standstill of under 20 s, and governance's own old keys.
The argument was that such a shard gets the same bytes as when governance is merely down. That is true, and shows only that the *shard* cannot help it.
Governance can, by not letting the keys leave.

**Fix** (X5, `governance/seats.rs`). Governance notes the version of the directory in each shard's slices. It orders no seat to change hands while another
ledger shard has not heard of the last two keys that left that committee. So replacements leave no shard more than two keys behind, and those with two liars
are four. It trusts no clock, and neither credits nor fares wait.

**Tests.** The three expected failures in `standstills.rs` are plain tests now, and fail without the rule. They order the third replacement
without awaiting it, forge with every key that has left and two more, and see the replacement end once the shard is back. `nor_by_keys_that_have_left_in_a_rescue`
now shows the need for the rule on standstills. `a_seat_waits_for_a_shard_that_is_down_…` is about the wait.

**Cost.** While one shard is stalled, cut off or switched off, every other committee can replace only two validators. The third waits, and `status` says for whom.
A drained shard that is switched off counts too, so retire it. The standby is not dismissed meanwhile, even if it dies, but is once the wait ends. A shard that is lost for good would stop all healing, so the operators can say `admin go-on-without`,
which lasts until that shard is heard again, and takes the old risk. The tests in which a shard misses a whole new governance now give that command.
Governance's state has three more fields for each shard.

Two keys proved too many. Every replacement waits now, by the rule of [money-x12](money-x12-a-validator-left-behind.md), which has taken this one's place.

## A rescue

A rescue (G5) changes three or four keys at once, and waited for no other shard. With two liars, the lost keys made money through a shard that was cut off meanwhile.

**Fix** (X5, `governance/rescue.rs`, `chain/standstill.rs`). No shard takes anything from one that its directory lists as halted. The charter, with which the keys leave,
waits until every other ledger shard's slices show the directory with that halt.

Two stalled shards would wait for each other. So a shard is not awaited once its own survivors have halted and testified. It can finalize nothing before its own charter, and
its first block then counts as a standstill, however short that was. It says so after it confirms its new committee. So by the time that governance
acknowledges the standstill, it awaits that shard again.

**Tests.** In `standstills.rs`, `a_shard_that_was_cut_off_during_anothers_rescue_…` was the expected failure, and fails without the wait. `nor_does_one_that_has_heard_of_the_halt_…`
fails without the refusal. `two_rescues_do_not_wait_for_each_other_…` fails without the exception, and makes money without the standstill.
`nor_by_keys_that_have_left_in_a_rescue` now goes on without the shard, so that it still shows the rule on standstills. `a_rescue_that_waits_for_another_shard_…` in `cli/tests/processes/admin.rs` is about what operators see.

**Cost.** A rescue takes one more exchange with every shard, and the rescued shard one with governance before it takes credits. While another shard is stalled, cut off or switched off,
the riders of the shard that needs the rescue cannot pay. That lasts until the other is back or is rescued too, or the operators go on without it. The dry run warns of it, and `status` names the shard.

## Why it has a price

No rule gives all three of these:

1. A takes no credit that the lost keys of B and two liars have signed.
2. B's riders can pay A's accounts for however long governance and the other shards are down.
3. B can be rescued while A is out of touch.

Let A run, and hear only five keys of the committee of B that it knows. In one world they are B, and all else is down. Memory is finite, so by 2 A must
take their credits in the end (X4). In the other, A is cut off, B has been rescued by 3, and they are the thief's. A gets the same bytes, and takes the credits, against 1.

We give up 3, and operators who say `admin go-on-without` give up 1. A shard that has stood still for over 20 s is safe even then, unless the keys are governance's.
That counts from its last vote: see [stops-x4](../stops/stops-x4-votes-without-a-quorum.md). `nor_if_it_ran_on_while_it_was_cut_off_…`, in `standstills.rs`, plays the second world, and is expected to fail.
No wait helps against a thief who has the keys as soon as their machines are lost. They still sit then, so the shard has more than two liars.

A retirement let all seven keys leave, and waited for nobody either. It waits now: [money-x10](money-x10-a-retired-shards-keys.md).

Fewer than five keys cannot invent a block, but three can certify one that was dropped. So slices are attested: [money-x9](money-x9-three-keys-and-a-dropped-block.md).
