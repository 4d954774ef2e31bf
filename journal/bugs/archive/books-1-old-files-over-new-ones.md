# After a restore, old history files were renamed over new ones (books-1)

**Found by** an independent tester of the archive. After a restore by the manual, 2,778 of 4,071 paid fares could no longer be read, and no backup had them.

**Cause.** A restored archive closes its partitions at other heights, and so uses a name again for other rows. Twice a second it moved every file in `superseded/` whose
name the database listed back, with a `rename` that replaced the true file. The rows had been dropped by then.

**Fix.** A file is known by its checksums (`files/places.rs`). Readers and the archive look among all files of that name for the one that ends as listed. One function moves files, and it sets
aside whatever is in the way. Whenever the catalog changes, the folder is arranged as it says, and unlisted files are set aside for good. Files in `superseded/` are deleted only under
a listed volume that covers them, once every byte of that has been checked, and no sooner than `--sign-after`. That was a lead of the same tester.

**Not chosen.** A hash in each name would end the reuse. But stored folders and users' scripts have the old names, so both kinds would have to be read for ever.

**Cost.** One more read of 16 KiB as a file is opened, and of each merged volume before its sources go. Files that are set aside take room until an operator deletes them.

**Tests.** `folders.rs`, and `interruptions.rs`, which kills, fails over or restores at each moment of a move and a merge. On the old code its kills pass, and the rest fail.
At first all six failed there, but only on a step's return value, which showed nothing. Then two hung, since the old code waited for blocks that the test did not fetch again. The test now refuses such waits.
