# A node that has not heard that keys have left believes them (money-x26)

**Open.** It is for nodes what [clients-17](clients-17-a-new-client-and-old-keys.md) is for clients.

**How it shows.** Three keys have left governance. A new standby has only the genesis, and a liar is the first to answer it. Those keys and two liars show it a directory in which it is dismissed, and it erases its key.

**Why no rule can mend that.** It gets the same bytes as if those keys still sat, had dismissed it, and nobody else could be reached. It could refuse them only by never believing a governance of which it has heard just five.
The same goes for an archive without a checkpoint, and for any node that was out of touch while the keys left. Three keys are enough to show what a dropped block held.

**A part that could be mended.** A spare at its start, or a validator on an empty disk, goes by a ledger shard's bulletin until it has heard governance ([money-x20](money-x20-a-bulletin-by-a-retired-shard.md)).
Five old keys of any shard can so leave it deaf until it restarts, or have it follow their shard. If they then give it a snapshot in whose directory it is dismissed, it erases its key.
To refuse that bulletin would keep it from finding its shard while governance is down. That was not tried.

**What to do.** Destroy replaced keys. Replace a validator that was misled.

**Test.** `nor_to_one_that_knows_only_the_genesis`, in `client/tests/governed/stolen_keys.rs`, is an expected failure. So is `nor_on_the_word_of_a_snapshot_…` in `hearsay.rs`, for the part that could be mended.
