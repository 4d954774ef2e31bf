# An archive on a slow link never catches up (links-4)

**Found by** an independent tester of the links, on `4eb78bfe`.

**How it showed.** Eight shards behind one link of 4 Mbit/s: after 100 s and 51 MB, the archive still lacked 6 MB of blocks.

**Cause.** Each run had a fixed 3 s, and eight at once took longer. The late answer was dropped, and the next seat was asked while it filled the link.

**Fix.** The wait is a `flow::Patience`. Earlier questions for the same height stay open for a minute, and the first good answer counts. The client, which asked
the same seat again every 5 s, doubles that too. The tester's run now catches up in 57 s, with 28 MB. So it still fetches several copies while it learns the link's pace.

**Cost.** After every seat has long been silent, a silent one may hold the archive for a minute.

**Test.** `an_archive_catches_up_though_every_answer_takes_longer_than_its_first_patience`.
