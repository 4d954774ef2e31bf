# Copies of credits choke a slow link between two shards (vaults-2)

**Found by** an independent tester of the fix of [links-2](links-2-a-move-floods-a-slow-link.md). `4eb78bfe` has it too.

**How it shows.** 4,500 credits take a link of 200 kbit/s 16 s. After 93 to 127 s and 2 to 3 MB, about 4,000 were still unacknowledged. None is lost.

**Cause,** by reading. Each of seven senders sends a whole slice again while the first copy is still on its way.

**What was tried.** [Followers that send only a slice's first 8 KiB](vaults-2-attempt.patch), as they do for a move. The tester's case still had 2,953 unacknowledged after 85 s, so it was not kept.
That run made 211 new connections. Probably links are closed as silent (N2) while a slice is still crossing them, and it then starts again. Start there.

**Test.** `a_backlog_of_credits_crosses_a_slow_link` is an expected failure. The simulator shows the copies, and closes no links.
