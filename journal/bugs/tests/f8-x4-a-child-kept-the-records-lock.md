# Archive tests failed when they shared a process (f8-archive-x4)

**Found by** plain `cargo test`. **Fixed.**

**How it showed.** A record that had just been closed was still locked.

**Cause.** A child that another thread starts has every descriptor until it executes, and a lock ends with the last of them.

**Fix.** The record, the index, its files and a migration's source unlock their files as they close them.

**Test.** `locked::tests::a_copy_of_its_descriptor_does_not_keep_the_lock`.

**Cost.** None.
