# The whole path on many machines

**The question.** With gates on HTTPS, gateways, four sites and two archives, does the rate grow with the machines, and what does a lost site cost on real links and crowded hosts?
The targets are 100,000 fares a second at a p99 of 100 ms, and 200,000 at 200, with 200,000 gates connected and the archives keeping up. With a site lost, gateways and all, no fare may be given up or wait over 500 ms.

**Why one machine cannot answer it.** 32 cores are [full at 60,000 a second](the-whole-path-together.md) with 12,000 gates, and no archive. 200,000 gates with their spares are 400,000 connections.
And there a distance is a timer, so TCP never sees a round trip or a cut.

**The smallest fleet that can.** Four sites take seven servers, since no shard may have two seats on one. With eight shards, that is what [sizing](../../docs/sizing.md) advises for 30 million wallets.
A process may open 20,000 files, so 200,000 gates take 24 load hosts, each with one gateway. Two hosts run the archives, and one checks. Faults are first tried with a third of the load hosts.
Only if seven servers hold their rate are they doubled, and only if those hold do they get 300 million wallets.

## The answer

**The rate grows with the machines, and every target for waits is missed.** Seven servers carried about 100,000 fares a second, and 21 carried 200,000. But their hosts withheld up to six of a server's eight cores for seconds on end, and fares were given up as `busy`:
0.2 to 0.6% while all was well, and 2.4 to 4.0% around the loss of a site. So we did not go on to 300 million wallets. The three runs that were checked passed, with 36,800,000 fares.

All have 30,000,000 wallets, and `--profile measure` builds. Cells give p50 / p99 in ms, and the share of fares given up. "Never" is over 1% of those. Steal is the cores withheld from all servers, and in brackets from the worst.

| Run | Servers; shards | IFMA | Steal | Healthy | A site is lost for 20 s, and the 30 s after | A higher rate | Checker |
|---|---|---|---|---|---|---|---|
| 1 | 7; 8 | yes | 12 (4.3) | 60,000: 77 / never; 1.9% | the lab failed | 100,000: 64 / 138 | void |
| 2 | 7; 8 | no | 6 (2.0) | 100,000: 199 / never; 17% | the lab failed | 200,000: never; 48% | void |
| 3 | 7; 16 | no | 3 (1.0) | 60,000: 107 / 401; 0.2% | 1.3% | 100,000: 171 / never; 3.9% | passed |
| 4 | 21; 24 | no | 27 (4.4) | 100,000: 106 / never; 1.5% | 3.9% | 200,000: 217 / never; 3.9% | not checked |
| 5 | 21; 24 | yes | 31 (4.7) | 100,000: 92 / 546; 0.2% | 4.0% | 200,000: 117 / 1,062; 0.2% | passed |
| 6 | the same, with blocks at least 25 ms apart | yes | 40 (4.8) | 100,000: 93 / 613; 0.6% | 2.4% | 200,000: 104 / 506; 0.15% | passed |

Runs 1 and 2 count only the load hosts whose lab ended. In run 1 that is seven of twelve, and the other five's gates may have been offering less by its last step. Run 4's machines were given back before its check had ended, by our mistake.

| Run | Code |
|---|---|
| 1 | `155ed124`, with 100,000 gates on 12 load hosts. The others have 210,000 on 28 |
| 2, 3 | `122c9d9f`: hedges back off, the new index, and longer runs for archives |
| 4 | `11933542` |
| 5, 6 | `89dae6d1` with the gateway's new server: the pacer reads the run queue, starved leaders hand over, and the window bears starved followers |

    python3 -m fleet prepare run --shards 24 --wallets-per-shard 1250000
    python3 -m fleet play run 4167:80 8334:30 --start-in 65

Servers, archives and the checker have eight virtual EPYC cores, and load hosts six. Round trips are those of `four-sites.csv`. Traffic goes through a tunnel, whose one thread took 60 to 88% of a core on most servers.
Gates reach their own host's gateway over loopback, and their spare over the network. From 30 s to 50 s the first site's servers are cut off, and its gateways are stopped. All of it took about 250 core-hours.

**Ten minutes were not run.** A host has 24 GB of disk. 14 million fares left the checker with 11 GB, and an archive needs 800 bytes a fare, so 60 million fit neither.

## What each showed

| Seen | Cause | What was done |
|---|---|---|
| 1: a shard whose leader's host was starved made 20 blocks a second, and said `busy`, for 2 to 10 s | its own lateness looked like load | [it keeps its window, and hands over](../decisions/pacing-by-the-run-queue.md). `sim/timed/starved.rs` |
| 1: both archives stayed 2.1 s behind every shard | a client's run was cut at 256 KB, and an archive within 2 s asks only four times a second. One machine showed it too, at 10,000 a second | a run holds half a second's blocks. The record was then at most 1.1 s behind in healthy runs. `an_archive_that_asks_four_times_a_second_gains_on_a_busy_shard` |
| 1: gateways were full at 15,904 connections | they keep back 4,096 of 20,000 files | 7,500 gates a host |
| 1, 2: the lab ran out of ports | thousands of gates on one address dial a stopped gateway | `tcp_tw_reuse`, and more ports. It is the lab's, since real gates have an address each |
| 2: 17% were given up, and honest leaders were changed without end | a leader's one thread is full at about 12,500 a second, without IFMA and with 28 gateways. Clients then go round it | followers bear a leader longer while they are slow. That suspicion came 533 times in run 4, and 142 and 55 in runs 5 and 6. **A leader whose processor is full for over 10 s is still changed** |
| 4: windows fell to 128 while no process used half a core | starved followers made every round slow, and a lucky probe let the cut stand | [such rounds must stay slow for a second](../decisions/one-controller.md#followers-that-are-starved). Windows still fell to 128 in runs 5 and 6, with a site away |
| 3 to 6: the index fell 5 to 10 s behind in the last step | eight cores index about 100,000 a second. The gauge showed 40 s, which was its own fault | |

Runs 4 and 5 differ in their processors too, so they do not show what the mends gained by themselves.

## What binds

- **With a site away, every seat that is left is needed.** In run 5, the shards that gave most up had a seat on a host that got two of its eight cores, tunnel and all. They made 3 to 7 blocks a second. No rule of pacing mends that.
  These networks had no standbys, so nothing could take a slow seat's place.
- **Gates give up a second after `busy`.** A starved spell lasts longer than that, so it costs fares where it might have cost waits.
- **A gate whose gateway hangs loses 150 ms,** and then finds a shard that is changing its leader. The lost site's gates had medians of 240 to 470 ms for two or three seconds.
- **A site's return brings changes of view:** 136 to 270 views were entered, by seven validators each, within 11 s of it. The commonest reasons were a forwarded entry that stayed out, and no final block. [One cause is mended](../bugs/stops/stops-x42-two-seats-that-return.md).

**A wrong guess:** that our own packets and wake-ups caused the steal. Run 6 halved the packets, and the steal did not fall. Its waits are no worse than run 5's with a quarter less processor time, so `block_spacing_factor = 2` may buy nothing on such hosts. That is one run of each.
