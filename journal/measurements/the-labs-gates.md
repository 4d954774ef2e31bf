# More gates in the lab, and what they cost

**The problem.** Packed rush hour had 12,000 gates, which carry 60,000 fares a second only while a fare takes 200 ms. 15,000 ran out of a process's 20,000 files.

**The cause.** Each of the lab's 13 threads of gates had a client of its own, which only warmed up. Riders read merchants of every shard, so each held 343 links to validators. Those threads now have no client.
The warm-up has each gateway read each shard, which also opens the links that a gateway dials at its first read. So 18,480 gates fit, and `lab.queued` says when they were too few.

Rush hour's 50,000 still need a higher `ulimit -Hn`, or several machines with `--via` and `--part`. Several processes under one `run` were not built.

`packed+short` of [the probe](../trials/whole_path.py), three runs each in turn, on 32 virtual EPYC cores. The build was `--profile measure`, in which validators took 300 to 332 µs a fare, and the machine is over its capacity. Steal was 0.1 to 0.7.

| Gates | p50 | p99 | Queued, of 733,000 | Given up as `busy` | The lab's µs a fare |
|---|---|---|---|---|---|
| 12,000 | 1,157; 828; 1,038 | 2,118; 1,290; 1,583 | 585,000 to 636,000 | 44; 28; 0 | 68 to 70 |
| 18,480 | 274; 731; 262 | 752; 1,167; 660 | 245,000 to 592,000 | 17; 111; 199 | 67 |
| 18,480, on a second machine | 957; 523; 822 | 1,394; 948; 1,247 | 529,000 to 576,000 | 0; 93; 0 | 67 to 70 |
| the same, with `--threads 8` for 13 | 306; 437; 630 | 730; 821; 969 | 315,000 to 714,000 | 160; 52; 103 | 62 to 63 |

Riders queued in every run, so these waits are still partly the lab's.

**The gates got hardly cheaper.** Reading with `httparse` into one buffer, and no longer copying each receipt, took 49.5 µs to 48.4: one run each, at 10,000 a second on a Xeon. The profile is flat.

| Kernel | tokio | JSON and base64 | Allocation | Signatures | The gates' own code | Copies |
|---|---|---|---|---|---|---|
| 30% | 12% | 8% | 7% | 5% | 5% | 4% |

Fuller threads are cheaper: one took 41 µs where two took 48. The default is unchanged, since the busiest of eight was runnable for two thirds of the time.
