# An added or rescued shard took a thief for governance (money-x30)

**How it showed.** In an independent review of [meet-x3](meet-x3-a-key-that-stays-set-aside.md). Three keys have left governance, and the founders of a new shard know it. They restart, and a liar is the first to answer.
Its bulletin is true, but for its successions. Those take a **detour**: five first keys hand over to seven of the thief's, and these to the keys that sit.
The new shard took the thief's seven for governance, and passed on their credit. The shards then held 1,064,000,000 of a supply of 64,000,000.
A rescued shard did the same, once the two liars had each ended an epoch of governance.

**Cause.** Such a shard took governance's committee from its warrant: the last that a succession dated before the charter had introduced. Only old keys vouched for those successions, and for their dates.

**Fix** (X5, `protocol/charter.rs`). The charter itself names governance's committee, as its `author`. Five of governance bear out a charter ([money-x27](money-x27-the-warrant-of-a-dropped-block.md)), and no state depends on a warrant's successions any more.

**Tests.** In `client/tests/governed/detours.rs`, `an_added_shard_obeys_no_committee_…` and `nor_does_a_rescued_one` made money before. The fix of [money-x31](money-x31-a-detour-spoilt-every-snapshot.md) stops their liar too.
So `the_first_state_of_an_added_shard_…` founds a shard by such a warrant directly.

**Cost.** A new format of charters, and so of warrants and directories. Each charter takes 0.5 KB more, and `nothing_grows_with_age` allows for that.
