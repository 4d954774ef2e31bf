# An archive on a slow link never catches up (links-4)

**Found by** an independent tester of the links, on `4eb78bfe`.

**How it showed.** Eight shards behind one link of 4 Mbit/s: after 100 s and 51 MB, the archive still lacked 6 MB of blocks.

**Cause.** Each run had a fixed 3 s, and eight at once took longer. The late answer was dropped, and the next seat was asked while it filled the link.

**Fix.** The wait is a `flow::Patience`. Earlier questions for the same height stay open for a minute, and the first good answer counts. The client, which asked
the same seat again every 5 s, doubles that too. The tester's run now catches up in 57 s, with 28 MB. So it still fetches several copies while it learns the link's pace.

**Cost.** After every seat has long been silent, a silent one may hold the archive for a minute.

**Test.** `an_archive_catches_up_though_every_answer_takes_longer_than_its_first_patience`.

**Later, salvage.** The questions for a base, and for a retired shard's last blocks, still had a fixed 3 s, so an archive on a slow link never went on. A seat's wait now doubles whenever its answer comes late (`follow/canvass.rs`). A liar can thus hold each question for a minute.
The first version doubled it on every silence. Dead seats then slowed each round fivefold, and kept a stopping archive from its last checkpoint, which tests caught.
Its tests are `a_base_is_used_though_every_offer_…` and `a_retired_shards_base_is_proven_though_every_run_…`.

**Seen to fail** with a fixed 3 s: all three tests.
