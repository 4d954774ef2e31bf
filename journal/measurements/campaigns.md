# The simulator's campaigns

From 100000 on the seeds were new ones, with crowded machines. The first 50,000 found [four more bugs](../bugs/bugs.md#new-seeds), all mended:

| Commit | Seeds | Failed |
|---|---|---|
| `2932a92` | 100000..140000 | 3 |
| `0be1af5` | 100000..150000 | 1 |
| `f8c1b45` | 150000..170000, and those four | none |
| `630f920` | 170000..200000 | none |
| `0006685`; `c5b36a5` | 200000..203000; 203000..208000 | none |
| `32613eb` | 210000..235000, and about 26,900 of 235000..275000, until it was stopped | none |
| `b3e9e1e` | 310000..345000 | 1: the simulator had run out of machines |
| `524a0e4` | 1500..31500 | 1: a rescue that could not end |
| `841e0cb` | 31500..56500, 350000..365000, and those two | none |
| `62c0f0b`, with the random liar, `own_log`, `locks` and `service` | about 4,300 of 400000..410000, until it was stopped | none |
| `efff197` | 410000..414200 | none |
| `19fb38a` | 500000..540800 | 4: [two bugs](../bugs/bugs.md#what-the-stricter-simulator-found), mended |
| `41c03ce` | 600000..700000 | 2: two bugs of wrong clocks, mended |
| `b48570e` | 700000..800000 | 3: needless wake-ups, and one wrong check, both mended |
| `25f6c64` | 800000..900000 | none |
| `03cbd2a` | 900000..1000000 | 13: [three bugs in governance](../bugs/bugs.md#what-the-last-check-found), one wrong check, and one order that its operators never gave; all mended |
| `63b9990` | 1100000..1200000 | 1: a timeout that doubled without cause, mended |
| `f36b369` | 1200000..1300000 | none |
| `2f478bc` | 5200000..5235000, every fourth thousand with `--disks many-old` | none |
| `eebf5d6` | 5400000..5450000, likewise | 3: seeds 5406911, 5441461 and 5445139 are [meet-x3](../bugs/money/meet-x3-a-key-that-stays-set-aside.md), and pass since the fix of that form |
| `e97fa0d` | 5700000..5750000, likewise | none |
| `e35f06f` | 5820000..5849000, likewise | none |
| `346ba74` | 5950000..5955000, likewise | none |
| `bc2693a` | 6310000..6318000, likewise | 1: seed 6315336 is [leaders-x15](../bugs/leaders/leaders-x15-blamed-for-a-final-report.md), and passes since its fix |
| `d4fdb04`; `d4be950` | 6320000..6324000; 6500000..6532000, likewise | none |
| `d2aec63`, since which only the archive's code has changed | 6600000..6658000, likewise | none |
| just before `480328ab`; that commit. Both with operations | 7000000..7000300; 7000300..7000500 | none |

Seeds 0..100000 were last played in full at commit `8ee68df`. There, **all passed.** Of the 76,000 in 1500..30000 and
52500..100000, so many reached these marks:

| Seeds | Mark |
|---|---|
| 45,980 | a start was chosen from tails (18,726: that kept a block which was already final) |
| 14,863 | a view began during an epoch's end |
| 22,122 | a validator asked to rejoin while its view was still opening |
| 11,146 | an old owner sent a credit on (484: and a second one did too) |
| 2,492 | a resend was answered by a new owner |
| 12,909 and 5,738 | a standby took a seat in a ledger shard, and in governance |
| 1,103 and 1,610 | a shard was added, and one was retired |
| 3,209 | a rescue (1,638: that kept a fare whose fast certificate only its client had seen) |

Earlier commits with governance played over 30,000 more, and [found bugs](../bugs/bugs.md#the-simulator) as rare as
one seed in 15,000. So a longer campaign may well find more. A seed takes about 0.6 CPU-seconds on a busy machine, in a release build without link-time optimization.

At `68d7ec1c`, with operations and short musters, the 13,000 new seeds 9600000..9613000 passed, in eleven minutes on 32 cores.

## Known bugs, put back

`model/rediscover.py` copies the sources, takes one fix out, and plays the ordinary seeds from 0:

| With this bug put back | First failing seed at `62c0f0b` | At `41c03ce` |
|---|---|---|
| a restart after a snapshot's install goes back to an old view | 2085, by `locks` | 31, by `restarts` |
| a snapshot's install drops the blocks that were locked or voted for above it | 980, by `locks` | 980, by `locks` |
| block time never goes back, so clocks that were ahead freeze a shard | | 4, by `recovery` |

Rushes find four more:

| With this bug put back | First failing seed, by `share` |
|---|---|
| a leader that serves only its followers is kept | 63 |
| a leader may trickle credits | 319 |
| the highest final certificate is dropped | 575 |
| a leader that keeps the receipts is kept | 1025 |

Their tricks were written after those bugs were known, and seeds draw only the numbers. So this shows that the bugs cannot come back unseen, and
not that a new trick would be found.

The simulator sees the first wrong step of the bug of the old view, and no seed has gone on to the fork. A change of the code can make a
seed another run, so expect other numbers of about this size.
[The journal](../decisions/simulator.md#why-it-missed-two-critical-bugs) says what it took.

## Crash points

Counted before the log had an end mark, which adds changes to every write.

| Scenario | Crash points | Runs |
|---|---|---|
| a snapshot is installed | 122 | 266 |
| a rejoin ends the epoch | 146 | 328 |
| a replacement ends the epoch | 228 | 530 |
| a bucket moves | 225 | 553 |
| a rescue | 665 | 1,499 |

## On `bbca3211`

Seeds 210001000..210021000 all passed, in 14 minutes on 32 cores. They have narrow links, crawling disks, moves in batches, and validators that fall back to old folders.

## With rules 7

These seeds also send orders that run once.

| Commit | Seeds | Verdict |
|---|---|---|
| `fb95a772` | 250000000..250007000 | passed |
| `314c475f` | 251000000..251003000 | 251000321 failed, on `fb95a772` too. The simulator's check was wrong (tests-x8) |
| `e5c76a5a` | 252000000..252023000 | passed. The slowest recovery took 42.9 s |

**The aim on `e5c76a5a` was 100,000 seeds, and only 23,000 were played.** They shared 32 cores with the other closing checks for 47 minutes. Go on from 252023000.

On that commit each of the eleven fuzz targets ran for 60 s, and found nothing. `liars`, `government` and `signatures` made only 311, 349 and 752 runs, since the machine was full. The gateway's fuzzer passed 4,166 cases.

## With rules 8

These seeds also send keys and refunds ([how they are checked](../decisions/checking-keys.md)).

| Commit | Seeds | Verdict |
|---|---|---|
| `201dfbf4` | 300000000..300001700; the first 500 just before it | 300000787 failed: a fare was refunded twice. The ledger was mended |
| `50662c95` | 8,722 from 301000000 | passed. They were stopped, since the rules had changed |
| `461adb01` | 4,343 from 303000000 | 29 failed, such as 303000043: a key that was paid under rules 7 succeeded again. The ledger was mended |
| `2bab294b`, the final rules | 303000000..303020000 | **19,998 passed, and 2 failed `recovery`.** None broke an invariant of safety |

The last took 38 minutes on 24 threads of a busy machine, at 1.7 CPU-seconds a seed in the `measure` profile. It had 466,300 faults and 15.6 million transfers.
2,136 seeds repeated a key at a new owner, 370 after a rescue, and 1,622 repeated an order across the upgrade. 2,888 paid a lapsed key again.

**The two failures are open.** In both, the account with over 1,024 rows was still moving 60 s after the storm, in steps of 700 bytes. That is 7 rows a batch, and two batches wait for an acknowledgement.

| Seed | Beside it | Parcels of rows, to the end | The same seed on `054f3004`, which sends no keys |
|---|---|---|---|
| 303006184 | 40 ms one way, and a rescue, a drain and a refill first | 3.6 a second | passed, in 33 s |
| 303010753 | twins lead the old owner | 1 a second | passed, in 3 s |

Neither move was stuck, but we did not play them on until they ended. In the second, the pace is near that of slices, which is 700 ms. So we think that the acknowledgements set it, and have not shown that.
The default step is 400,000 bytes, or 4,444 rows a batch. At that seed's pace a million rows would take four minutes, during which the old owner serves the account.

Either rows should go ahead in a wider window, or the mix should give such seeds a larger step, as it does those with large bursts. The seeds, the mix and the limit are unchanged.

**Later,** small batches got [a wider window](../decisions/crowded-buckets.md#small-batches), and both seeds became a test.

## With changes of control, saved changes and the one controller

Seeds 401000000..401002000 on `1be4802c`: 1 of 2,000 failed. In seed 401001746 a hold closed with more to give back than its card had used (P11).
Block time had left the card's day and come back. [The ledger was mended](../bugs/clocks/clocks-x10-a-hold-from-another-count.md).
Seeds 411000000..411000300 then passed, with the seal that names a freeze. 213 of them denied a frozen account.

**Two changed tests, read by someone who did not change them.**

| Commit | Verdict |
|---|---|
| `665326df`, which lets a start pass over damaged files of changes | Looser than it had to be. Its count never fell, so a disk that was wiped or pruned kept its excuse. A file is now excused only while its flipped page is on the disk. Seed 1259 passes |
| `142a3593`, which hires an added shard's rescuers early | As strict for crashes: the points begin at the rescue's order either way, with the same victims and the same end. There are 372 without reboots, and all pass. Hiring late took 9.1 to 10.5 s over 13 seeds, so its storm of 10 s passed by chance. It now takes 8.9 s. `rescues.rs` still hires late, without crashes |

## On `07e5b833`

    cargo build --release
    ridgeline-lab sim --seeds 420000000..420001000
    ridgeline-lab sim --seeds 420001000..420010000

**All 10,000 passed,** in 681 s on 32 virtual EPYC cores without IFMA, or 2.1 CPU-seconds a seed. They had 231,913 faults and 7.4 million transfers. The slowest recovery took 41.9 s (seed 420004606).

**The aim was 20,000, and only half were played.** Go on from 420010000. They came before the pacer's change in `95d20e76`.

## Up to `510c8395`

    cargo build --profile measure
    ridgeline-lab sim --seeds 420011500..420030000

**All 18,500 passed,** on the spare time of a busy Xeon. They were played as the last mends came in.

| Code | Seeds | |
|---|---|---|
| `46ac63ea` | 10,000 | 420011500..420021500 |
| `17486efb` | 2,500 | 420021500..420024000 |
| `510c8395`, which has the last change of consensus | 6,000 | 420024000..420030000 |

With those of `07e5b833`, 28,500 new seeds have sent keys and refunds under today's ledger rules. **The aim of 100,000 on the final code is missed:** it takes about 60 core-hours. Go on from 420030000.
By mistake, 420010000..420011000 were played on `e2cee67a`. They passed too.
