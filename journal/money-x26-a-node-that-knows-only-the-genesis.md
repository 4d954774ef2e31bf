# A node that has not heard that keys have left believes them (money-x26)

**Open, but for a ledger shard's bulletins.** It is for nodes what [clients-17](clients-17-a-new-client-and-old-keys.md) is for clients.

**How it shows.** Three keys have left governance. A new standby has only the genesis, and a liar is the first to answer it. Those keys and two liars show it a directory in which it is dismissed, and it erases its key.

**Why no rule can mend that.** It gets the same bytes as if those keys still sat, had dismissed it, and nobody else could be reached. It could refuse them only by never believing a governance of which it has heard just five.
The same goes for an archive without a checkpoint, which believes the first governance that it hears ([archive-x30](archive-x30-a-new-archive-did-not-wait-for-governance.md)), and for any node that was out of touch while the keys left. Three keys are enough to show what a dropped block held.
A whole shard that was down can lose all seven keys this way. The thief needs one key that the shard knows, and [a fix that took that need away](rescue-x1-only-strangers-are-left.md#the-fix-that-was-undone) was undone.

**A part that is mended** (G1, `validator/oversight/bulletins.rs`). A spare at its start, or a validator on an empty disk, went by a ledger shard's bulletin until it had heard governance
([money-x20](money-x20-a-bulletin-by-a-retired-shard.md)). So five old keys of any shard could leave it deaf until it restarted, or have it follow a shard to which it was not assigned. A false snapshot could then have it erase its key.
Now nobody takes more from such a bulletin than whom to ask. The tests are `a_standby_is_neither_deafened_…` and `nor_on_the_word_of_a_snapshot_…`, in `client/tests/governed/hearsay.rs`.

That has two costs. While governance is down, a validator without a log learns neither its shard nor that shard's new members, unless the genesis or its own files name them. It waits, and is one of its shard's faults meanwhile.
And a true copy from a ledger shard no longer warns it of governance's old keys.

**What to do.** Destroy replaced keys. Replace a validator that was misled.

**Test.** `nor_to_one_that_knows_only_the_genesis`, in `client/tests/governed/stolen_keys.rs`, is an expected failure.
