# An archive's old word could be replayed (K16)

**Found by** a review of [R7](../../decisions/floors.md).

**How it showed.** A shard's disks are all put back, and only an archive has seen more. Anybody with an access key sends a word that the archive signed earlier. The validators stop waiting for it, and go on.

**Cause.** The word named a height and no asker.

**Fix.** The archive asks each validator of a still shard for its status. If it takes no part, the archive reads its own height again, and signs that with the id of the validator's process.
Only such a word ends the wait. A plain one still counts against a chain, since it stays true. The message is the same, with another domain under its signature.

**Cost.** A request a second to each validator of a shard that gives no blocks. With an archive of `4eb78bfe`, a muster waits the whole 10 s.

**Test.** `old_words_of_an_archive_do_not_cut_short_the_wait_for_it`, in `client/tests/governed/rollbacks.rs`. The test before it now answers the newest disks with the new word.
