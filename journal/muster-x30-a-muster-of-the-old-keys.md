# A muster of the old keys cleared an old disk for the new ones (muster-x30)

**Fixed if the validator remembers the change of keys. Open otherwise.**

**How it showed.** In an independent review of [money-x38](money-x38-a-rejoin-on-another-branch.md). Two honest validators of B miss a replacement. Two others sign on under the new keys. Then their machines reboot, with `data/` from before the change.
The key that has left and two liars answer their muster, as if the change had never come. Then the liars give a true snapshot, from a few seconds ago, to one of the two and to both that missed the change.

Those five fork the true log under the true keys. The shards held 64,000,001 of a supply of 64,000,000. That happened even though both still had the newest `acquaintances.json`.

**Cause.** The new committee has two liars and two old disks, which R4 allows. But the muster asks the old committee, where the key that has left is a fifth fault. The validator stayed cleared in every later epoch.

**Fix** (R6, `consensus/voting.rs`). A validator that has heard of later keys than its log has is cleared by a muster for that epoch only. It is in doubt again once its log is in a later epoch, or in one that began with another block.
It does not refuse to muster: after a power cut, the certificate of the change may be on nobody's disk, and the shard must make it again.

**Test.** `a_muster_of_the_old_keys_clears_no_old_disk_for_the_new_ones`, in `client/tests/governed/standstills.rs`, makes money without the fix.

**Cost.** One byte in the voting state, so the log's format changes. In an honest shard such a muster adopts the end of the epoch, and so the doubt returned already.

## What remains

A validator that has lost the news too cannot tell this muster from a true one. The expected failure `nor_if_the_news_of_the_new_keys_has_gone_with_that_disk` makes money that way.

It would not be enough to doubt again after a snapshot. By our reading, liars can also hand over the true blocks one by one, as far as they like.

**Left to try.** Let no muster clear a validator beyond the next change of keys, and have it ask for a rejoin meanwhile, whose token then shows the branch. That costs seven rejoins after each power cut.
A replacement that comes before them would put the whole shard in doubt again.
