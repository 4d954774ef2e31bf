# A sound key stays set aside while a third shard is down (meet-x3)

**Two forms are fixed, and [a third is open](#what-remains).** It came with the fix of [money-x12](money-x12-a-validator-left-behind.md), which was the worse bug.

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
The key still sits, so that is safe. The seating then waits as one that has not begun, and sets the key aside anew once the shard is back. A dead key stays set aside.

The key's own shard is not told. It goes on leaving the key out, and uses it only if it finds no five without it in 250 ms. An independent review found why:
the first version told that shard too. If governance went down before A had heard, A refused B's slices, though B had no fault.

Each order and confirmation names its attempt. Otherwise a late confirmation from the first would let the key leave while a shard counts it.

**Tests.** In `attesting.rs`, `a_shard_that_drops_out_as_a_sound_key_is_set_aside_…` was the expected failure. `a_confirmation_from_before_…` sees the key leave if attempts are not told apart.
`credits_flow_though_governance_goes_down_…` fails if the key's own shard is told.

**Cost.** There is an order `CountAgain`. The order and the confirmation `SetAside`, and each seating in governance's state, have one more number. Such a seating repeats its two exchanges.
Beside two faults, B's slices leave 250 ms late. If the seating is then called off, that holds until B's next replacement or rescue.

## What remains

A sound key of governance is not counted again: beside two faults, the shards that have set it aside would refuse the slice with that order.
So governance's orders wait until C or one of the two is back, or C's survivors have testified, or the operators [go on without C](../docs/runbooks.md#an-order-is-stuck).
That costs time, and no money. `a_shard_that_drops_out_as_a_sound_key_of_governance_…` is expected to fail.

A ledger shard's key also stays set aside while governance is down, or if C is never marked stalled though its slices do not arrive.
