# The manual's queries counted merged rows twice (K26)

**Found by** a review. A merged file lies beside its sources until they have moved, and the manual's `*.parquet` read both. After a restore, the newer files even stayed for good.

**Fix.** The archive now [sets unlisted files aside](books-1-old-files-over-new-ones.md). For the moment of a merge, and a kill in it, the manual's queries leave out files that another covers.

**Not chosen.** Seventeen files cannot change places at once. Moving the sources first would count too few. Exchanging whole folders does not work on network mounts, and would hide files from a backup under way.

**Test.** `interruptions.rs` runs the manual's own function after each kill, and checks that no partition is chosen twice or left out.
