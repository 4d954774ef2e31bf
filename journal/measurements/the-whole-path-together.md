# The whole path, with all of the changes together

**Neither set-up meets its target.** On a calm host, packed rush hour has a p99 of 510 to 550 ms, and about 215 once it has settled, against 100. Deployed, with a site and its gateway lost, has 147 ms and a longest wait of 341,
which is within its 500. A host that withholds two to four cores turns both into seconds.

"Old" is `86fa36b7`. "New" is a merge of `7c80e8e9` and `27bfe8a6`, which has the new archive. Both are plain `--release` builds, not guided, on 32 virtual EPYC cores without IFMA, with one virtual disk.
Every run that ended passed the checker. Shards had 100,000 wallets each, where the scorecard has 625,000, and no run was longer than 30 s.

    cargo build --release
    python3 journal/trials/whole_path.py target/release packed
    python3 journal/trials/whole_path.py target/release deployed+lost

[That probe](../trials/whole_path.py) runs the lab as below, and reads each thread's `schedstat`. A variant is a further part of the name, such as `packed+short+cores2`. Those that change priorities need root.

    ridgeline-lab run --out run --shards 48 --wallets 4800000 --rate 60000 --seconds 20 --rtt-ms 20 --gateways 12 --gates 1000
    ridgeline-lab run --out run --shards 16 --wallets 1600000 --rate 20000 --seconds 30 --sites benchmarks/scorecard/four-sites.csv \
        --gateways 4 --gates 2000 --https --spare-after-ms 150 --archives 2 --faults faults.csv

## The figures

Three runs each, in turn. Times are in ms. Steal is the cores that the host withheld, on average. **It decides more than the build does, so compare only rows with like steal.** The old lab does not time syncs.

| Packed, healthy | Steal | p50 | p99 | Longest | Given up, of 1,198,963 | µs a fare: validators; gateways; gates | Syncs, p50 / p99 |
|---|---|---|---|---|---|---|---|
| old 1 | 4.98 | 5,174 | never | never | 230,407 | 399; 105; 95 | |
| old 2 | 0.26 | 1,220 | 1,609 | 1,962 | 0 | 301; 90; 65 | |
| old 3 | 0.06 | 405 | 924 | 1,299 | 0 | 290; 89; 63 | |
| new 1 | 0.64 | 517 | 1,216 | 1,973 | 0 | 279; 102; 66 | 6 / 40 |
| new 2 | 1.64 | 1,643 | 2,357 | 2,914 | 0 | 298; 108; 70 | 8 / 71 |
| new 3 | 0.02 | 132 | 552 | 778 | 0 | 283; 108; 63 | 4 / 27 |

In the one calm pair, validators cost 0.98 of what they did, against an aim of 0.5. **Gateways cost 1.2 times as much,** against an aim of a half. We did not find why.

In the deployed runs, seats 0 and 4 and gateway 0 are cut off from 5.2 s to 15.2 s. No fare was given up in any. The old lab's gates dial a spare only when they need it, so the waits compare the gates too.

| Deployed | Steal | p50 | p99 | Longest | µs a fare: validators; gateways; archives; gates | Archives' p99: kept; searchable | Syncs |
|---|---|---|---|---|---|---|---|
| old 1 | 2.02 | 409 | 3,721 | 10,329 | 392; 189; 94; 199 | 55,737 for both | |
| old 2 | 2.86 | 392 | 4,379 | 10,315 | 377; 190; 91; 199 | 52,138 | |
| old 3 | 0.01 | 249 | 2,514 | 10,291 | 390; 181; 88; 188 | 42,563 | |
| new 1 | 3.72 | 90 | 1,080 | 1,621 | 521; 166; 104; 159 | 431; 473 | 2 / 11 |
| new 2 | 0.03 | 59 | 147 | 341 | 648; 148; 101; 103 | 429; 456 | 2 / 6 |
| new 3 | 3.72 | 116 | 1,570 | 2,241 | 488; 189; 111; 211 | 428; 471 | 3 / 12 |
| new, `cores4` | 0.06 | 58 | 124 | 366 | 655; 223; 102; 110 | 430; 458 | 2 / 6 |
| new, `cores4` | 0.19 | 60 | 148 | 411 | 644; 229; 105; 113 | 433; 467 | 2 / 7 |

- **The archives meet their 1 s and 2 s** in every new run. These indexes are small.
- Validators cost more in calm runs since their blocks are 18 ms apart, where the old runs' were 37 to 52.
- In calm runs a second's p99 is 80 to 95 while all is well, and about 111 while the site is away. It is 258 to 289 in the second of the loss, and 303 to 350 in that of the return. So 75 is missed before any fault.

## What binds packed

All are the new build, for 12 s. "Settled" is of the taps from the fifth second on. Those marked * ran on the same machine as the figures above, and the rest on a second one.

| Variant | Steal | All: p99 | Settled: p50 / p99 | First second's p50 | Blocks, ms apart |
|---|---|---|---|---|---|
| none | 0.06 | 509 | 115 / 208 | 336 | 50 |
| none | 6.78 | never; 50,677 given up | 5,129 / never | 991 | 58 |
| `direct`: no gateways * | 0.51 | 106 | 66 / 99 | 80 | 40 |
| `warm`: first 5 s at a quarter of the rate | 0.02; 0.35 | 247; 291 | 121 / 251; 137 / 296, with the step | 157; 187, after the step | 50; 56 |
| `cores2`: two cores a gateway * | 0.83 | 2,762 | 2,316 / 2,802 | 841 | 61 |
| `first`: gateways at nice −10 * | 1.34 | 2,889; 2,192 given up | 2,088 / 2,901 | 834 | 70 |
| `four` gateways of four cores | 0.05; 0.02 | 493; 543 | 111 / 202; 113 / 199 | 390; 449 | 50; 52 |
| `parted`: cores 0-4 for the lab, 5-11 for gateways, the rest for validators | 0.03; 0.01 | 824; 556, and 252; 168 given up | 107 / 176; 100 / 163 | 256; 290 | 53; 51 |
| `own`: cores 0-4 for the lab alone | 0.04; 2.88 | 465; 1,876 | 132 / 331; 1,274 / 1,907 | 325; 509 | 46; 59 |
| `warm+own` | 0.02 | 363 | 133 / 368 | 135, after the step | 47 |
| `level`: the lab has no precedence | 0.25; 1.60 | 1,643; 3,187 | 572 / 1,716; 1,607 / 3,233 | 356; 525 | 45; 46 |
| `apart`: blocks set to 60 ms | 0.08; 0.77 * | 441; 374 | 114 / 191; 155 / 320 | 332; 272 | 60; 81 |
| `memory`: logs in `/dev/shm` * | 0.03 | 1,646; 25 given up | 632 / 1,681 | 408 | 33 |
| `memory+apart` | 0.22 | 268 | 118 / 209 | 199 | 60 |
| `less`: 50,000 a second | 0.08; 0.31 | 333; 407 | 97 / 169; 108 / 195 | 237; 301 | 41; 49 |
| `gates`: 1,250 a gateway | | both ran out of the 20,000 files | | | |

Where the time went in the calm run with no variant, from its fifth second on:

| | Threads | Cores running | Threads waiting for a core | Wait for each turn, ms |
|---|---|---|---|---|
| validators' main threads | 344 | 16.4 | 65.4 | 1.0 |
| gateways | 12 | 6.5 | 4.8 | 0.25 |
| the lab's gates | 13 | 3.6 | 1.9 | 0.08 |

A fare waited 32 / 106 ms (p50 / p99) until its block's last tap, 71 / 122 from there to the block's first receipt, and 6 / 56 from there to its own. Without gateways those are 19 / 48, 46 / 63 and 0 / 1.

1. **The machine is full at 27 busy cores.** Some 70 threads wait for a core while 4.3 cores are idle or in iowait. No variant on that disk passed 28 cores but by steal. Whether that is bursts or the kernel's balancing was not traced. Gateways and their gates take 8 cores more than direct gates do.
2. **Above 200 ms, the figure is probably the lab's.** 12,000 gates that serve one rider each can carry 60,000 a second only while a fare takes 200 ms. Beyond that riders queue, and the median climbs or falls steadily for many seconds, as it did in most bad runs.
   Rush hour has 50,000 gates, which would bear 830 ms. This is arithmetic: the runs with more gates failed.
3. **A cold start sets a calm run's p99.** It lasts three seconds, and a warm-up halves the figure. Four gateways, with a third of the tables to learn, started no quicker, and logs in memory with fixed spacing did. So the tables are not shown to be the cause.
4. **The pacer is steered by the disk, and not by the processors.** With logs in memory it put blocks 33 ms apart, and the settled p99 was 1,681, with 32 changes of view. With the same logs and 60 ms it was 209. A quicker disk makes a full machine worse. That is one run of each.
   It also spends what slack there is: a sixth fewer fares left 27 cores busy.
5. **A gateway's thread is always runnable** (54% running, 41% waiting), but that is a symptom. Cores of their own took the last part of the wait from 56 ms to 16 or 19, and the settled p99 only to about 170. Their start then cost 12 to 22 changes of view, and some fares.

**Wrong guesses.** More threads or priority for gateways did not rescue them, though `cores2` and `first` ran under steal and show little. The disk does not bind: 209 in memory, and 191 on disk. Fencing the lab's gates in, or taking their precedence away, made it worse.

## Deployed, under noise

`deployed+short+noise`, with no fault, once each. Steal was under 0.2. Gates give up after 8 s.

| Variant | p50 | p99 | Given up, of 240,081 | Changes of view |
|---|---|---|---|---|
| none * | never | never | 128,563 | 30 |
| `first` * | 6,903 | never | 100,785 | 72 |
| `cores4` | 5,600 | never | 68,496 | 32 |
| `unhedged`: no gate asks a spare | 1,281 | 4,011 | 0 | 0 |
| `cores4+unhedged` | 192 | 726 | 0 | 0 |
| `direct` | 89 | 176 | 0 | 0 |

**The hedges lose the fares, and the one thread makes the seconds.** With hedges, the gateways' threads for accepting and for handshakes were runnable nearly all the time, and ran more than those that serve fares: 0.9 cores against 0.7.
So slow gates dial anew, though each keeps a spare. The likely place is `Line::take` in the lab's `front.rs`, which drops a connection whose last answer has not yet come. Those threads were busy in the two deployed runs under steal as well. Without hedges, a gateway's one thread gets 0.37 of a core and wants more.
These are the lab's gates. The real ones are meant to hedge alike, and were not run.

## What would reach the targets

Best first. Each gain is an estimate from the variant named, and none was built.

| | Change | Likely gain |
|---|---|---|
| 1 | **Give hedges a budget, and let no hedge dial.** A gate that finds both gateways slow should wait | under noise, from half of the fares lost to none (`unhedged`). Probably much of the seconds under steal too |
| 2 | **Measure what is shipped:** gateways with their default of four cores in the deployed set-up; for packed, a warm-up, and enough gates, from several of the lab's processes | under noise and with 1, p99 from 4,011 to 726. Packed from 510 to about 270. No rider gains by this |
| 3 | **Let the pacer read the wait for a processor itself,** from `schedstat` or pressure, and start wide | it ends the collapse on quick disks (1,681 to 209), and halves a cold start at best. A tenth of the settled p99 (`apart`) |
| 4 | **Keep gateways off the validators' cores,** and gates off both. Packed cannot, with 32 such cores | the only way seen to 100: `direct` has 99. `parted` on one machine gives 170. Under noise, `direct` has 176, so 120 needs more than gateways |
| 5 | **Cheaper fares:** the [guided build](../decisions/cheap-blocks.md#all-together), and gateways back at 89 µs | about 3 of the 8 cores that packed lacks. By `less`, a settled p99 of 170 to 195. It will not reach 100 alone |
| 6 | **For deployed: the leader's place and the direct ballots,** and then the site's return | 75 needs 15 ms off a healthy p99 and 35 off that with a site away. No variant here gave any of it, and four cores a gateway did not. The return sets the longest wait |

## Again, on `798a0902`

That has the pacer's change in `95d20e76`. The build is plain `--release`, on 32 virtual EPYC cores without IFMA. The two set-ups took turns, and no older build ran beside them. Every run passed the checker, and gave no fare up.

    python3 journal/trials/whole_path.py target/release packed+short+small
    python3 journal/trials/whole_path.py target/release deployed+lost+cores4

| | Steal | p50 | p99 | Longest | Settled: p99 | Blocks, ms apart | Changes of view | µs a fare: validators; gateways | Syncs, p50 / p99 |
|---|---|---|---|---|---|---|---|---|---|
| packed 1 | 2.03 | 215 | 658 | 1,717 | 513 | 62 | 2 | 284; 85 | 7 / 45 |
| packed 2 | 1.80 | 199 | 702 | 1,211 | 739 | 64 | 0 | 292; 86 | 8 / 67 |
| packed 3 | 0.59 | 138 | 507 | 946 | 245 | 55 | 4 | 293; 88 | 5 / 33 |
| deployed 1 | 2.69 | 58 | 124 | 352 | 132 | 19 | 17 | 627; 230 | 3 / 10 |
| deployed 2 | 1.31 | 56 | 121 | 329 | 127 | 16 | 17 | 667; 233 | 3 / 8 |
| deployed 3 | 0.32 | 54 | 118 | 292 | 123 | 15 | 17 | 692; 236 | 3 / 8 |

**These do not show that packed on a disk is mended.** [Before the pacer read the run queue](../decisions/pacing-by-the-run-queue.md#whole-runs) its p99 was 259 to 325, and after it 416 to 547, with steal under 0.3.
The blocks are as far apart again as they were, but every run here had more steal, so neither gain nor loss follows.

Deployed held 118 to 124 under as much as 2.7 cores of steal. Its archives' p99 was at most 442 ms for kept, and 476 for searchable.
