# Governance's dead seat waited for slices that only that seat could attest (meet-x2)

**How it showed.** Two liars in governance vote, but attest and relay nothing, and an honest one dies for good. The dead seat waited for every ledger shard, though all were well.
One that had stood still took no credits either. An independent review found it. It takes one more fault than progress is promised for.

**Cause.** A seat changes hands only once every shard has set its key aside ([money-x12](money-x12-a-validator-left-behind.md)). A shard could hear of that only
in a slice of governance. That needs five attestations ([money-x9](money-x9-three-keys-and-a-dropped-block.md)), and the fifth would come from the seat that waits.

**What we did not do.** To fill the seat regardless brings money-x12 back for governance's keys. To apply a slice with four attestations lets four old keys give orders to a shard that the operators have gone on without.

**Fix** (X5, `chain/execution.rs`, `validator/relay/attesting.rs`). To set a key aside only ever makes a shard believe less. So that one order needs no five.
If governance finds only four attestations in 250 ms, it sends the slice as a **preview**. The shard sets the key aside and confirms that. It applies nothing else, and its cursor stays.

- The key stays set aside until the stream brings that very order. No other order takes its place.
- A confirmation now names the key and its standby. So one for a false preview lets no other key leave.
- A shard heeds no preview by a committee of which it has set a key aside. That key may have left, and with two liars it could mislead two more.
- Nor does it heed one that would put it three keys behind. Those and two liars could sign a succession. Two are needed if a validator dies during another's replacement.
- Two keys behind, a shard was easier to show a false succession. An independent review found that: see [meet-x5](meet-x5-a-succession-by-a-key-set-aside.md).

**Tests.** In `client/tests/governed/attesting.rs`, `a_dead_seat_of_governance_beside_two_liars_…` was the expected failure. It and `so_is_one_that_falls_empty_…` wait in vain without previews.
In `setting_aside.rs`, `a_preview_sets_its_key_aside_…`, `a_confirmation_for_other_keys_…` and `no_preview_counts_…` show false previews to a shard. Each fails without its rule above.

**Cost.** There is a new entry and a new message, a confirmation is longer, and a shard has new state roots. Four keys can make a shard set a sound key of governance aside, for as long as it sits.
After `admin go-on-without`, two liars and two keys that have left are four. So are two liars and two validators that five old keys have misled (money-x24).
For that shard the key is then one of governance's two faults, and no preview counts there until it has left.
