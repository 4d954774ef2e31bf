# Fast tests

**Problem.** `make test` took 30 minutes on 32 cores, and a release build 5.5 minutes after any change. Each of 45 test programs waited
for the slowest test of the one before. The lab's 40 runs queued on one lock, and the proof, the deploy checks and the web tests took turns.

## Where the time goes

Each test ran as its own process under `time`, on 12 cores of a machine whose load was between 30 and 170. So the wall times are too
long, and the CPU times somewhat so. The campaigns were not played out: their figure is 5,250 seeds at the rate of a sample.

| Tests | Count | Sum of wall times | CPU |
|---|---|---|---|
| The simulator's campaigns | 6 | | about 7,000 s, estimated. Seeds 0..100 took 184 s |
| Its crash sweeps | | | 1,600 s, from [crash-points.md](crash-points.md) |
| `governed`, `misled`, `unnoticed`, `deceits` | 431 | 4,076 s | 2,008 s |
| The lab's `runs` | 40 | 637 s | 803 s |
| The command's `processes` and `security` | 204 | 1,851 s | 834 s |
| The validator's `sieges` | 68 | | 281 s |
| `archive` | 159 | 1,074 s | 185 s |
| Building them, with the dependencies built | | | 1,370 s |
| Building nextest, unoptimized | | | 457 s |

So there are about 13,000 CPU-seconds of tests, or 7 minutes of 32 cores, and two thirds are the simulator's. The tests of real
processes mostly wait.

## Options

| Option | Result |
|---|---|
| Optimize the tests' build further | A wrong guess. Seeds 0..16 took 39.9 CPU-seconds in the tests' profile, 35.7 in `measure` and 33.5 in `release`. Hashes and signatures are in dependencies, which are optimized already |
| mimalloc in the simulator's tests, as in the lab's program | Taken. The C library's allocator was a seventh of a campaign's samples. The gain was not timed |
| Campaigns first, with four slots each, at the usual priority | Tried first. Three of them filled the 12 cores, and 8 tests ended in the first two minutes. Later, tests that wait would hold slots while cores idle |
| Campaigns first, at `nice` 19, with more threads than slots | Taken. No verdict of theirs depends on time, so they can take whatever the others leave |
| Two slots for every run of the lab | All passed under that load but `all_343_processes…`, where 1,185 of 32,569 fares were refused. It sizes its network to the machine, so it and its twin now run alone, last. That costs about 80 s |
| Each suite builds what it needs | Building one package picks other features, and would replace `ridgeline` under the running tests. One build serves all |
| Clippy in the tests' folder | Cargo locks the folder, so one would wait for the other. It has its own |

`make check` leaves the simulator's own tests out, and plays 100 seeds. On the same crowded 12 cores its 388 tests took 73 s, beside the seeds' 124 s.

## Can a seed be several times cheaper?

We guessed that a seed verifies and signs the same bytes many times over, or that its invariants scan everything at each step.
A profile of seeds 0..24 shows no such peak. They are 4.7 million steps of about 10 µs, and half of that is the validators' own code.

| With all that it calls (3,759 samples; the rows overlap) | Share |
|---|---|
| The validators' `poll` and `handle` | 46% |
| All invariants | 11% |
| Signing, half of it votes | 7.5% |
| Copying memory, no caller above 0.7% | 7% |
| Verifying, which is already remembered for each seed | about 8% |
| SHA-256 | 6% |
| Saving snapshots | 4% |
| Planning events | 2% |

So free signatures and free invariants together would save about a quarter. Each pair below played those seeds side by side, once,
on a shared machine. All had the same fingerprint.

| Option | CPU-seconds | Result |
|---|---|---|
| The agenda as a binary heap of small keys, not a tree of events | 59.5 to 57.5 | Taken. The gain is close to the noise, but agrees with the profile |
| Tests at `opt-level` 2, with the heap | 57.8 to 50.8 | Not taken. Less the heap it is about 9%. The lab's program alone then took 576 CPU-seconds to build, and we did not time the build of all 53 test programs |
| The tests' profile against `measure` | 68.0 against 48.6 | The gap has grown since the table above. Play long campaigns with `make campaign` |

## What takes the time at 2,934 tests

CI had gone from 20 minutes to 26, of which the Rust tests took 21. We read the times of a run of `17486efb` on a machine with a load of 150 to 235. It was stopped after 44 minutes, so use only the proportions.

| Tests | Time |
|---|---|
| The two `the_first_seeds_…` campaigns | over 2,900 CPU-seconds each, or 2 s a seed. Seeds 0..100 took 184 s in the table above, so a seed costs about the same |
| `while_a_bucket_moves_between_snapshots` | over 1,600 CPU-seconds |
| All 2,911 that are no campaign, sweep or `full_size` | 24,400 s of slots, of which `processes` has 6,700. They had ended at 2,186 s |

With `while_a_bucket_moves`, those three held all places of their group until 2,245 s. So 17 other campaigns and sweeps had not begun when all other tests had ended, and they make the run's end.
They are bound by the processor, so another order would gain little. **Nothing was changed.** What is left is the tests' `opt-level`, with the 9% above, or playing the campaigns from a release build, which lacks the debug assertions.

## The profile `measure`

It is `release` without link-time optimization, with 16 code units, and incremental. With six jobs on the crowded machine, the first build
of both programs took 283 s. After a constant of `protocol` had changed, on which every crate depends, it took 31 s. The simulator is 7% slower than in `release`
(one run each), and the folder takes 3 GB.

## Two tests that failed now and then

- **`forgeries_on_many_connections…` failed in two of three runs beside the other suites,** with 31 of 160 and 65 of 149 riders served in time, where half must be. Followers deposed one honest leader after another.
  Started apart from the suites, it passed twice. We gave the test the machine to itself, and took that back when an independent review found it weaker.
  We suspected the quicker detector. The cause was that each of the thief's 64 connections had an allowance of its own, and was charged only once a block took its forgeries: so each block had hundreds checked one by one.
  Now a key's forgers share one allowance (M7). Beside other work, the old code served 63 of 146 and 90 of 152 in time, and the new code all, in three runs. Charging the whole key was simpler, but one false card would then have stopped all its gates.
- **`one_flipped_bit_in_the_newest_vote…` failed in one of those three runs.** A validator took its disk for lost though the copy was unharmed, which errs on the safe side. We guessed that the kill came after the next batch's copy
  was written and before the batch itself. That was wrong: [disks-x31](../bugs/disks/disks-x31-a-copy-that-was-not-used.md) has the causes, which are mended.
