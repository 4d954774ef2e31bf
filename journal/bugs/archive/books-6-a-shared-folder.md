# Two archives shared a folder (books-6)

**Found by** an independent tester of the archive. A second archive without a key took the first one's folder, and set its files aside.

**Cause.** `owner` called both "without a key". A lead of the same tester had the same effect: an archive that is restored from another and started without `--files` went on reading
the other's folder, and signing, until that one merged the files away.

**Fix.** An archive without a key keeps a name in its table `signers`, which its dumps carry along. An `owner` without such a name is good for a database that has had a folder.
An archive with a key and no `--files` stops if its listed files are in a folder of another key. It allows 10 s for another of its processes to bring its own.

**Not chosen.** The database's inode or cluster, as for signing, would refuse every restore.

**Cost.** The last release refuses the new `owner` of an archive without a key, until that file is deleted.

**Tests.** `archives_without_keys_do_not_share_a_folder`, `an_archive_does_not_count_the_files_in_anothers_folder_as_its_own`.
