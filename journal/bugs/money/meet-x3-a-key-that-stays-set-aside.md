# A sound key stayed set aside while a third shard was down (meet-x3)

It took three fixes. The bug came with the fix of [money-x12](money-x12-a-validator-left-behind.md), which was the worse bug.

**How it showed.** A sound validator of B is to be replaced. Shard C stalls before it has confirmed that the key is set aside, and before it is marked.
Two others of B then attest nothing. B still confirmed fares, but its credits to A waited for C, though B had only two faults and A had none.

If the key is governance's, no shard that has set it aside hears governance any more. So A could not hear that C was halted. C's rescue waited for A, and the seat for C,
until the operators went on without C. The simulator found that by itself: `ridgeline-lab sim --seeds 5406911`.

**Cause.** A has set the key aside, so only four attestations count there. The fifth would come from the standby, whose seat waited for C. The seating could not be called off.

## A seat does not wait for a shard that awaits its charter

**Fix** (X5, `governance/rescue.rs`, `chain/execution.rs`). Once C's survivors have halted and testified, C finalizes nothing before its charter. So no seating waits for it until then.
The rescue must make up for what C has not heard:

- Its warrant shows governance's last change of keys before the charter. C's first block takes that committee as governance's, as a new shard does. Slices by earlier ones are stale.
  Since [money-x30](money-x30-a-detour-in-governances-successions.md) the charter itself names that committee.
- That block counts as a standstill, as it did before. So C has applied the order to set aside a ledger shard's key before it takes that shard's slices.
- The warrant cannot show a change after the charter. So from then on C is awaited again. It can answer by then without the seat.

**Tests.** `that_key_leaves_once_the_shard_is_rescued` in `client/tests/governed/attesting.rs` waits in vain without the fix. In `standstills.rs`, the two tests `a_rescued_shard_takes_no_credit_by_a_key_that_left_…`
show the rescued shard a false slice by the key that left, two liars and two others. One makes money without the warrant's committee, and the other without the standstill.
`a_rescued_shard_is_awaited_again_…` fails if the exception outlasts the charter, and `no_key_leaves_governance_in_the_block_…` if a block's seatings come before its charters. Seed 5406911 passes.

**Cost.** The first block of a rescued shard can have another state root than before.

## A ledger shard's key is counted again

**Fix** (X5, `governance/seats.rs`). If an awaited shard has been marked stalled for as long as it takes to call a validator dead (10 s by default), governance tells the other shards to count the key again.
The key still sits, so that is safe. The seating then waits as one that has not begun, and sets the key aside anew once the shard is back.

At first a dead key stayed set aside, and the key's own shard was not told. Since [money-x32](money-x32-an-emptied-validator-attests-a-false-branch.md#a-shard-that-has-not-heard-of-the-change) A takes nothing from B while the key is set aside.
So every key of a ledger shard is counted again, and every shard is told.

Each order and confirmation names its attempt. Otherwise a late confirmation from the first would let the key leave while a shard counts it.

**Tests.** In `attesting.rs`, `a_shard_that_drops_out_as_a_sound_key_is_set_aside_…` was the expected failure. `a_confirmation_from_before_…` sees the key leave if attempts are not told apart.

**Cost.** There is an order `CountAgain`. The order and the confirmation `SetAside`, and each seating in governance's state, have one more number. Such a seating repeats its two exchanges.

## The standby attests too

Two forms were left. Nobody can have a ledger shard's key counted again while governance is down. And governance's own key cannot be: the order would need that key's attestation.
A would get the same bytes from a thief who has the key after it has left, with two liars and two validators that were left behind.

**Fix** (X5, `chain/execution.rs`, `validator/relay/attesting.rs`). The order that sets a key aside names its standby, which has caught up by then. The key counts if the standby has attested the same header.
A sender that finds no five without the key in 250 ms asks the standby.

Such a slice has five attestations of the committee before the change, and five of the one after it. Until the key has left, the first five are proof. From then on the second five are:
at most two of that committee lie, and at most two have missed the change, the standby included. The standby is never one of the first five, so a lying one adds nothing before it sits.

Governance's and a shard's sound validators can now be replaced at once, beside two faults in each. So the rule of money-x12 that made one wait for the other is gone.

**Tests.** In `attesting.rs`, `a_shard_that_drops_out_as_a_sound_key_of_governance_…` was the expected failure. It waits in vain without the standby's attestation.
In `setting_aside.rs`, `a_key_that_is_set_aside_counts_only_beside_…` fails if any other standby will do. `a_standby_that_has_left_in_its_turn_…` fails if one will do that is set aside itself.

**Cost.** A slice has one more byte, or 97 with a standby's attestation. The order names one more key. Beside two faults, slices leave 250 ms late, and wait for the standby to have their block.
A standby that dies meanwhile is one of its committee's faults.
Since money-x32 this serves only slices to and from governance. Credits between ledger shards wait for governance instead.
