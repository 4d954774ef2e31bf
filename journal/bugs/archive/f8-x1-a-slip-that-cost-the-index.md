# `--reindex` without `--record` deleted the index, and a mistyped `--store` was remembered (f8-archive-x1)

**Found by** a review. **Fixed.**

**How it showed.** `--reindex` made an empty record, deleted the working index, and exited with 0. A mistyped store replaced the address in the record's folder.

**Cause.** Neither was checked before it took effect.

**Fix.** `--reindex` gives up an index only if the record has history, its first snapshots and every segment. A new store is refused unless it has the last segment that left the folder. The empty record that such a slip leaves is begun again from the right store.

**Test.** `stores::an_index_is_given_up_only_for_a_record_that_can_make_it_again` and `record::a_store_takes_the_sealed_files_and_outlasts_the_folder`.

**Cost.** `--reindex` first lists the record's segments.
