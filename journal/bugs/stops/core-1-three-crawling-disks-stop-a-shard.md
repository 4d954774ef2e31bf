# Three disks that take 4 s a sync stop a shard (core-1)

**Found by** an independent tester of the core, on `4eb78bfe`.

**How it showed.** No block became final in 75 s, and the view changed 13 times, though all seven ran.

**Cause.** The timeout stopped doubling at 3.84 s, and one final block forgave it all. By reading, the proposals that go ahead of a view's first lock were also over 5 s old
when that lock came, so that nobody voted for them (L6). That would explain why a longer `leader_timeout_ms` did not help.

**Fix.** A validator whose last two syncs took 750 ms says so in its heartbeats, with a value that no earlier build sends. While three do, finality gets 15 s, service is not judged,
and no proposal goes ahead of the lock. In the tester's run blocks now become final. Its fare was paid after 24 s once; in a second run `pay` exited with 4 after 40 s.

**Not chosen.** Doubling without a limit. It takes a dozen failed views of 4 s or more to get there, and after an hour of wrong clocks the shard would wait minutes on a dead leader.

**A mistake on the way.** With all seven slow, each leader was still deposed for its disk. Those who crawl themselves now bear with it.

**Limits.** With syncs of over about 5 s, proposals are too old when they are read. On the virtual clock, with three disks at 4 s, fares take 8 s. Governance then marks the shard as stalled
between blocks, and gates gave up 15 of 18 early; with `stalled_after_ms=60000` they gave up one.

**Cost.** Two liars and one honest disk that crawls can give a leader 30 s for each block.

**Test.** `fares_are_paid_while_every_quorum_has_a_disk_that_takes_seconds`. The simulator has the fault `crawl`.

**Seen to fail** with no disk counted as crawling: all 18 fares were given up. In a later run of the tester's case the fare was paid after 20 s.
