# A client waited out a pause for a receipt that it could have had (money-x62)

**How it showed.** `while_governance_is_down_a_checkpoint_pays_in_a_shard_that_was_added_since` allows its first fare 4 s. It failed when another fix moved its start by a moment.
The run is deterministic, but the fare's id depends on the time. Sixteen fares took from 3.0 to 4.1 s, rising with the first byte of their ids.

**Cause.** The new shard's warrant is signed by keys of governance of which one has left, says a ledger shard's copy of the directory. So the client refuses the warrant, and drops the receipt.
After 2 s without a word from governance it does without the copy, and takes the warrant. But nothing asked for the receipt again before the fare's next resend.
That was the third, after pauses of 0.5, 0.5 and 1 s, each up to half as long again by the id.

**Fix** (`client/session/trust.rs`). A client that has dropped a shard's receipt for want of its committee sends its open fares to that shard's leader again, once it has proved a new committee there.

**Tests.** In `client/tests/governed/old_keys.rs`, that test is as it was, and took 4.07 s without the fix. `that_fare_takes_as_long_whatever_its_id` tries the two extreme ids against 2.5 s. It took 4.2 s without the fix.
`a_liar_has_a_fare_sent_again_only_once_…`, in `client/tests/session/noise.rs`, holds the cost below.

**Cost.** A liar can make a client send each open fare once more for each true change of committee.
