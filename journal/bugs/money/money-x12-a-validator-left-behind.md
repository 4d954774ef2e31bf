# Old keys misled a validator that was left behind (money-x12)

**How it showed.** As in [money-x9](money-x9-three-keys-and-a-dropped-block.md), but one of B's honest validators is cut off from the moment that it has voted for the block
that is dropped. Two seats are replaced, and the thief has four keys. It shows that validator the seven votes. The validator takes the block as final, and attests it.
With that fifth signature shard A, which was cut off too, takes a credit whose debit never happened. Three keys would need two such validators.

**Cause.** The validator has not heard that keys have left, so it believes their certificate. Five who have not moved on are a quorum of the old committee.

**Why every fix has a price.** Take the thief's keys and the validators that were left behind, five in all, and let A hear only them. In one world all five are honest, nobody
was replaced, and the other two of B and governance are down. B must then go on, and A must take its credits in the end: see [money-9](money-9-money-from-old-keys.md#why-it-has-a-price).
In the other, the thief plays its part of that world. A and the validators get the same bytes, so they do the same, while the true B has gone another way.

The block need not be one that was dropped, and the validators need not have voted for it. The five can make any valid block final among themselves.
So a key must not leave while A is out of touch, or else not while two of B are. The second would keep two dead validators from ever being replaced, so we chose the first.

**Fix** (X5, `governance/seats.rs`, `chain/execution.rs`, `validator/relay/attesting.rs`). Once the standby has caught up, governance has every ledger shard *set aside* the key
that is to leave. A slice then needs five attestations without it. The seat is given away only when all have confirmed that.

So every key that A counts still sits, and at most two of them lie. Five of the new committee have attested the change, so at most two honest ones have missed it. That makes four.
This replaces the rule of money-9 that no shard may fall three keys behind. The key must not help to seat a thief either: see [meet-x5](meet-x5-a-succession-by-a-key-set-aside.md).

Two faults in each shard must stop neither credits nor healing. If the key is one of the two, five others are left. If it is a sound one, only four may be:

- The key's own shard hears first, and leaves the key out of its slices.
- Governance counts the key until it orders the seat to change, since the shard's own confirmation may need it.
- A sender that has no five without the key after 250 ms also sends its slices with it. So governance can still tell those who have not heard, even of one of its own keys.
- A key that is set aside is sure to leave: the seating can no longer be called off, but by a rescue or a retirement ([meet-x3](meet-x3-a-key-that-stays-set-aside.md) has since added a way back). Nothing is set aside while another shard is marked stalled.

An independent review found two ways in which the first version waited for good. Both are fixed.

- Governance and a shard each replaced a sound validator, with two silent liars in each. The shard had set governance's key aside, and its confirmation was still on its way when its own seat
  was ordered. From then on each refused the other's slices. That order was made to wait for the confirmation. Now [the standbys attest](meet-x3-a-key-that-stays-set-aside.md#the-standby-attests-too) instead.
- A dead validator beside two silent liars was no longer replaced, since its shard could not confirm anything. Now a shard need not confirm for a dead key of its own.

Their tests are `sound_validators_of_governance_and_a_shard_…` and `a_validator_that_dies_beside_two_liars_is_replaced` in `attesting.rs`. Each waited in vain without its fix.

**Tests.** In `client/tests/governed/standstills.rs`, `nor_if_a_validator_that_voted_for_that_block_…` was the expected failure, and makes money without the wait. `nor_if_two_have_…`
makes money if a shard counts the key. `a_sound_validator_is_replaced_though_two_others_attest_nothing_…` stalls without the second sending.
Stories that replace a validator while a shard is down now say `go-on-without` first.

**Cost.** While one shard is stalled, cut off or switched off, no validator is replaced anywhere, where each committee could replace two. A dead one or a liar keeps its seat until that shard is back,
rescued or retired, or the operators go on without it. `status` names the shard. Each replacement takes two more exchanges with governance, one of them for every shard.

A standby that dies while the key is set aside is seated all the same, as one of the shard's faults. The rule also brought two stalls, which are fixed:
[meet-x2](meet-x2-governances-seat-waits-for-itself.md) and [meet-x3](meet-x3-a-key-that-stays-set-aside.md). There is a new order, a new confirmation, and new state roots.

**What remains.** A third honest validator can forget the change. So a ledger shard now takes nothing at all from one whose key it has set aside, and the count above serves only slices to and from governance: [money-x32](money-x32-an-emptied-validator-attests-a-false-branch.md). `admin go-on-without` takes the old risk. The validators that were left behind are still misled, as is any node that has not heard ([guarantees.md](../../../docs/guarantees.md)).
