# What a lost leader costs, trip by trip

**The problem.** With [the short timeout](failure-detector.md) the bounds on a leader's faults held on the virtual clock, just, and real processes missed each by 15 to 80 ms.

## Where the time went

From a trace: one shard, round trips of 20 ms, the leader paused at 0. The oldest fare that it catches was tapped at −15. In ms.

| Step | Ended at | In excess |
|---|---|---|
| the leader's last message arrives | 9 | |
| the timeout | 71 | 40 of its 60 waited for a heartbeat, though blocks had been 5 apart |
| `Suspect`, `Report`, `NewView`, `Open` | 81, 93, 104, 115 | |
| the first proposal is made, arrives and is executed | 134 | all of it: the new leader had the fares at 102 |
| `Vote`, `Commit` | 145, 156 | |

## What each change gained

On the virtual clock, one seed. Longest waits, unless it says p99. The first two rows were measured together on a paused leader, so its share of each is by the trace.

| Change | Case | Before | After |
|---|---|---|---|
| Proposals go behind the `NewView`, and are executed while the `Open`s travel | killed; paused | 106; 168 | 95; about 154 |
| A **brisk** leader, with blocks under 10 ms apart, sends a heartbeat within 15 ms and may be silent for 45 | paused; with its successor; 50 ms late | about 154; 213; 185 | 139; 188; 131 |
| It lets itself be timed every 40 ms, not every 200 | 30 and 40 ms late | 137, 166 | 117, 144 |
| A heartbeat says how slow its sender's disk is | p99 under a leader with syncs of 30 and 50 ms | 85, 128, for good | deposed; longest 90, 124 |
| At the first late vote, a brisk shard's votes go to all, for the blocks in flight too | p99 of 2 s in which a follower's disk turns slow | 59 | 53 |
| They do for 200 blocks after a seat is back | p99, two followers flap | 62 | 50 |
| A leader asks a silent shard's next seats for the proof of a later view | the slowest credit, four shards lose their leaders, two seeds | 860, 1,003 | 578, 593 |
| A new process stops assuming delays of 40 ms once it is brisk | `censor` and `busy`, real processes | 573, 558 | 282, 392 |
| Finality may take four times the delay of the second slowest follower | | | `no_leader_is_blamed_for_waiting_for_slow_followers` |

With round trips of 2 and 60 ms a lost leader costs 67 and 468, and with four uneven sites 167. One virtual row is missed, by under half a millisecond: p99 of the one second in which a follower is killed.
That is the slowest 10 ms of fares, and those of the first 15 take five trips whatever the leader does, since it learns of the loss only from their votes.

## Choices

- **All that costs packets or patience is for brisk shards only.** A loaded machine spaces its blocks, and so keeps the old timeouts and the old traffic.
  A heartbeat every 15 ms everywhere would have added two broadcasts to each of its blocks. The price: a brisk leader that stalls for 40 to 55 ms, while three followers have met no delay over 10, now loses the lead.
- **The followers judge the leader's disk.** A leader that compared itself with their last words, a second old, would step down whenever all disks turn slow at once.
- **The second slowest follower counts, and not the third.** If the leader lies, at most one follower does. If two followers lie, they only make the others patient with an honest leader.
  The delay is taken from round trips, since a leader could make votes late. Those are timed once a second, so the start of a flood may still cost a leader.
- **Another shard's view is taken only with its proof.** A hint would let a liar draw slices to itself, and three matching hints would cost six handshakes for each pair of shards.
- **R2 is now in the model** (`no_rival_proposals`). With the old R2 the proof fails, and a run of five steps has an honest leader sign two proposals.

## What failed

- Early proposals first gained nothing after a pause. A new view's empty block was due at once, four times over, and the fares came when no early block was left.
- Sending only *later* blocks' votes to all made the longest wait worse, 70 for 67. Their locks overtook those that the leader was handing out, so two blocks got no commits, and their clients waited for the whole receipt.

## Why real processes take longer

One shard and governance on four cores, logs in memory, on a host with about 20 other busy cores. Blocks were held 5 to 6 ms apart by a setting. One run each.
[A later trace on a quieter machine](roomy.md) has better figures, and corrects some of these causes.

| | Virtual | Real, before | Real, after | Why |
|---|---|---|---|---|
| killed | 94 | 259 | 130 | The kernel closes a killed process's sockets only after unmapping its memory: 13 ms for 100 MB and 42 for 400, in a test program. And the lab keeps what is on the wire inside the sender, so 10 ms of proposals die with it |
| paused; cut off; with its successor | 148; 137; 190 | 258; 202; 254 | 165; 169; 211 | Each trip ends in a wake-up, and a delay of over 7.5 ms lengthens the timeout for some seconds |
| 70 or 180 ms late | 138 | | 256 | Not traced. After a delay of 15 ms a silence of 75 is borne, and fares queue behind a full window until the leader is found |
| p99 with two followers silent; flapping | 50; 50 | | 67; 63 | The median is 51. All five are needed, so any one's stall is a fare's. Single seconds gave 55 to 77 |

**False view changes.** The builds from before and after ran side by side on the same four overloaded cores, for 15 s, twice. Three shards each changed views 6 and 4 times before, and 4 and 5 after.
Two shards each, with close blocks forced by a setting, changed none in either. The earlier build also lacks other work, so this shows no collapse, and nothing finer.

## An independent review

- **Mended: a pause of a needed follower deposed the leader.** With two seats dead, a third that paused for 380 ms woke to a view change (`a_proposal_that_the_shard_was_waiting_for…`).
  The delay that a new process assumed had hidden that. The first guess, that peers' votes slipped past `Waking`, was wrong. Only followers that were heard counted as slow;
  now one that is gone is the slowest, so finality may then take about 1 s. Beside two such followers, a faulty leader is a third fault.
- **Added: brisk storms.** A storm's taps are at least 25 ms apart on average, and a rush has no faults. One seed in 32 now plays its faults on a brisk shard too, and about two in three of those change a view there.
- **The model allows less than the code in one thing:** its proposals all wait for a sync. A restart reads only the view's mark, which the simulator checks. Its README now says so.
- **Read, and found sound:** one proposal for a height across restarts, musters and rejoins; no vote without the lock, the full check and L6's answers; S7;
  `ballot_ms`, which can harm only its sender; and another shard's view, which needs five signatures and can only rise.
