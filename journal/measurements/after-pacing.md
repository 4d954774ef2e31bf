# `c3ab1202` beside `4980a43c`: rush hour after the new pacing

**The question.** [The new pacing](../decisions/packed.md) had only single runs, on hosts that differed. What does it gain on one host, in turn with the code before it?

**Method.** 32 virtual EPYC cores without IFMA, on 2027-01-08, with no warm-up. `4980a43c` has the code of [`b925749`](both-machines.md). Each commit played its own scorecard.
Both were built with `CARGO_INCREMENTAL=0 cargo build --workspace --profile measure`, since there was no time for release builds, nor for the older one's roomy runs.

    make scorecard SCORECARD="--setup packed --case healthy --seed 31 --bin target/measure"

- **Packed, no fare went unpaid in nine runs.** The older build left 2,751 unpaid, in five of its nine.
- **Every packed wait is shorter, and all still miss their targets.** In each row of waits, the new build's worst run beats the older one's best.
- **A fare is only 4% cheaper,** and the machine is as full as it was.
- **The host shows.** Each build's worst healthy run came in the round in which its cores waited longest. The older build's was also the machine's first run.
- **Roomy waits are as they were.** The paused leader's 373 ms did not come again. Credits with a leader lost once took 1,516 ms, which was not traced.

## In turn

`vcpu_wait_s` is how long our cores waited for the host's. A line with `>` has p50/p99/longest, the validators' µs a receipt, view changes, fares without a receipt, busy cores,
the validators' GB (the sum of their peaks; and at the end, with shared pages counted once), KB written a fare, credits' p99, and the lab's warnings.

    == wall_s 220.368 host_cpu_s 4740.66 vcpu_wait_s 17.68
    4980a43c seed 31 21:10:29
    # --setup packed --case healthy rc=0 t=72
    healthy=1046 healthy-unpaid=671 busy-cores=26.8 view-changes=31 memory=25.1 written=4.9 credits=2345
    > packed-healthy passed 103/1046/never us 415 vc 31 lost 671+0/899785 cores 26.8 rss 25.1 pss - kb 4.9 cr 2345 warn 0
    # --setup packed --case silent rc=0 t=142
    followers-silent=959 followers-flapping=2011 reads=311 silent-unpaid=425
    > packed-silent passed 106/733/never us 400 vc 14 lost 425+0/1080410 cores 26.4 rss 25.7 pss - kb 5.01 cr 1902 warn 0
    # --setup packed --case leaders rc=0 t=220
    leader-killed=1434 leader-paused=1733 leader-cut-off=never leader-and-successor=never leaders-normal=813 leaders-unpaid=36 credits-leader-lost=2636
    > packed-leaders passed 130/869/never us 400 vc 261 lost 36+0/1290111 cores 26.3 rss 27 pss - kb 4.93 cr 2399 warn 0

    == wall_s 290.978 host_cpu_s 5165.12 vcpu_wait_s 7.89
    c3ab1202 seed 31 21:14:10
    # --setup packed --case healthy rc=0 t=63
    healthy=113 healthy-unpaid=0 busy-cores=26.2 view-changes=0 memory=24.4 memory-proportional=19.4 written=5.29 credits=859
    > packed-healthy passed 67.2/113/233 us 392 vc 0 lost 0+0/899785 cores 26.2 rss 24.5 pss 19.4 kb 5.29 cr 859 warn 0
    # --setup packed --case silent rc=0 t=131
    followers-silent=194 followers-flapping=186 reads=229 silent-unpaid=0
    > packed-silent passed 81.3/181/314 us 387 vc 0 lost 0+0/1080410 cores 25.9 rss 25.4 pss 20.3 kb 5.36 cr 895 warn 0
    # --setup packed --case leaders rc=0 t=207
    leader-killed=635 leader-paused=683 leader-cut-off=666 leader-and-successor=948 leaders-normal=152 leaders-unpaid=0 credits-leader-lost=1978
    > packed-leaders passed 86.4/443/947 us 385 vc 250 lost 0+0/1290111 cores 25.6 rss 26.1 pss 18.1 kb 5.18 cr 1855 warn 0
    # --headline --setup roomy rc=0 t=290
    healthy=42 healthy-unpaid=0 followers-silent=61.3 followers-flapping=57.2 reads=108 silent-unpaid=0 leader-killed=115 leader-paused=159 leader-cut-off=146 leader-and-successor=207 leaders-normal=56.8 leaders-unpaid=0 credits=194 credits-leader-lost=625
    > roomy-healthy passed 37.9/42/47.1 us 919 vc 0 lost 0+0/75109 cores 4.97 rss 2.24 pss 1.73 kb 13.8 cr 194 warn 0
    > roomy-leaders passed 45.5/103/207 us 1152 vc 25 lost 0+0/107592 cores 6.17 rss 2.37 pss 1.6 kb 18.4 cr 442 warn 0
    > roomy-silent passed 41.3/56.6/72.6 us 1054 vc 0 lost 0+0/89970 cores 5.67 rss 2.31 pss 1.8 kb 17.7 cr 218 warn 0

    == wall_s 213.697 host_cpu_s 4628.01 vcpu_wait_s 11.15
    4980a43c seed 32 21:19:02
    # --setup packed --case healthy rc=0 t=64
    healthy=257 healthy-unpaid=0 busy-cores=26.7 view-changes=0 memory=24.2 written=5.08 credits=1189
    > packed-healthy passed 84.5/257/533 us 401 vc 0 lost 0+0/899520 cores 26.7 rss 24.3 pss - kb 5.08 cr 1189 warn 0
    # --setup packed --case silent rc=0 t=134
    followers-silent=894 followers-flapping=352 reads=290 silent-unpaid=0
    > packed-silent passed 96.4/476/1561 us 399 vc 4 lost 0+0/1079486 cores 26.5 rss 25.6 pss - kb 5.2 cr 1455 warn 0
    # --setup packed --case leaders rc=0 t=213
    leader-killed=never leader-paused=never leader-cut-off=1744 leader-and-successor=never leaders-normal=1159 leaders-unpaid=872 credits-leader-lost=3331
    > packed-leaders passed 152/1056/never us 406 vc 271 lost 872+0/1289130 cores 26.5 rss 27.3 pss - kb 4.79 cr 2590 warn 0

    == wall_s 294.285 host_cpu_s 5153.36 vcpu_wait_s 20.94
    c3ab1202 seed 32 21:22:36
    # --setup packed --case healthy rc=0 t=65
    healthy=177 healthy-unpaid=0 busy-cores=26.1 view-changes=0 memory=24.6 memory-proportional=19.6 written=5.12 credits=866
    > packed-healthy passed 73.2/177/337 us 389 vc 0 lost 0+0/899520 cores 26.1 rss 24.6 pss 19.6 kb 5.12 cr 866 warn 0
    # --setup packed --case silent rc=0 t=135
    followers-silent=269 followers-flapping=209 reads=231 silent-unpaid=0
    > packed-silent passed 88.4/205/568 us 381 vc 0 lost 0+0/1079486 cores 25.8 rss 25.2 pss 20.2 kb 5.12 cr 928 warn 0
    # --setup packed --case leaders rc=0 t=210
    leader-killed=533 leader-paused=983 leader-cut-off=793 leader-and-successor=905 leaders-normal=297 leaders-unpaid=0 credits-leader-lost=2281
    > packed-leaders passed 96.9/589/983 us 381 vc 243 lost 0+0/1289130 cores 25.4 rss 26.1 pss 18.1 kb 4.88 cr 2046 warn 0
    # --headline --setup roomy rc=0 t=294
    healthy=41.7 healthy-unpaid=0 followers-silent=57.2 followers-flapping=58.4 reads=108 silent-unpaid=0 leader-killed=117 leader-paused=155 leader-cut-off=152 leader-and-successor=204 leaders-normal=54.5 leaders-unpaid=0 credits=195 credits-leader-lost=713
    > roomy-healthy passed 37.7/41.7/45.5 us 866 vc 0 lost 0+0/75172 cores 4.7 rss 2.24 pss 1.74 kb 13.7 cr 195 warn 0
    > roomy-leaders passed 45.6/104/204 us 1105 vc 25 lost 0+0/107141 cores 5.9 rss 2.37 pss 1.59 kb 18.6 cr 472 warn 0
    > roomy-silent passed 41.3/55.3/69.9 us 1070 vc 0 lost 0+0/89951 cores 5.78 rss 2.31 pss 1.8 kb 17.9 cr 272 warn 0

    == wall_s 209.886 host_cpu_s 4561.81 vcpu_wait_s 5.33
    4980a43c seed 33 21:27:31
    # --setup packed --case healthy rc=0 t=63
    healthy=232 healthy-unpaid=0 busy-cores=26.7 view-changes=0 memory=24.2 written=5.22 credits=1104
    > packed-healthy passed 78/232/484 us 405 vc 0 lost 0+0/900842 cores 26.7 rss 24.2 pss - kb 5.22 cr 1104 warn 0
    # --setup packed --case silent rc=0 t=132
    followers-silent=352 followers-flapping=254 reads=263 silent-unpaid=0
    > packed-silent passed 91.4/275/538 us 404 vc 0 lost 0+0/1080802 cores 26.8 rss 25.5 pss - kb 5.35 cr 1261 warn 0
    # --setup packed --case leaders rc=0 t=209
    leader-killed=never leader-paused=never leader-cut-off=1378 leader-and-successor=1253 leaders-normal=1103 leaders-unpaid=747 credits-leader-lost=3016
    > packed-leaders passed 127/922/never us 405 vc 272 lost 747+0/1290763 cores 26.4 rss 27.1 pss - kb 4.95 cr 2402 warn 0

    == wall_s 289.874 host_cpu_s 5083.29 vcpu_wait_s 13.98
    c3ab1202 seed 33 21:31:01
    # --setup packed --case healthy rc=0 t=63
    healthy=120 healthy-unpaid=0 busy-cores=25.9 view-changes=0 memory=24.5 memory-proportional=19.6 written=5.22 credits=860
    > packed-healthy passed 69.2/120/260 us 384 vc 0 lost 0+0/900842 cores 25.9 rss 24.5 pss 19.6 kb 5.22 cr 860 warn 0
    # --setup packed --case silent rc=0 t=131
    followers-silent=208 followers-flapping=160 reads=219 silent-unpaid=0
    > packed-silent passed 81.3/181/309 us 385 vc 0 lost 0+0/1080802 cores 25.7 rss 25.4 pss 20.3 kb 5.36 cr 896 warn 0
    # --setup packed --case leaders rc=0 t=207
    leader-killed=650 leader-paused=691 leader-cut-off=760 leader-and-successor=873 leaders-normal=181 leaders-unpaid=0 credits-leader-lost=2076
    > packed-leaders passed 90/518/873 us 383 vc 247 lost 0+0/1290763 cores 25.5 rss 26.3 pss 18.3 kb 5.07 cr 1934 warn 0
    # --headline --setup roomy rc=0 t=289
    healthy=41.6 healthy-unpaid=0 followers-silent=56.5 followers-flapping=56.2 reads=107 silent-unpaid=0 leader-killed=116 leader-paused=160 leader-cut-off=149 leader-and-successor=200 leaders-normal=54.7 leaders-unpaid=0 credits=196 credits-leader-lost=1516
    > roomy-healthy passed 37.6/41.6/44.6 us 859 vc 0 lost 0+0/75271 cores 4.64 rss 2.24 pss 1.73 kb 13.7 cr 196 warn 0
    > roomy-leaders passed 45.6/106/200 us 1118 vc 25 lost 0+0/108006 cores 6.03 rss 2.36 pss 1.59 kb 18.5 cr 508 warn 0
    > roomy-silent passed 40.6/54.7/68.8 us 1017 vc 0 lost 0+0/90418 cores 5.57 rss 2.3 pss 1.79 kb 17.8 cr 312 warn 0

## Another EPYC, `7bd72277` alone

It was built in the same way. For want of time, the national run held 25,000 a second for 480 s where the scorecard has 600, and `cards-cpu`, `cards-gateways-cpu` and `gateways-wait` were not played.

**The national run gave up 5,436 fares as `busy`, on a calm host.** The one span in which over 1% went unpaid is 40 s into the burst.
[Two such shards](large-shards.md#stalls) also gave fares up in their burst, which we had laid to a shared machine. That now looks a wrong guess.
Disks and memory peak in the burst, so we suspect the snapshots. It was [traced later](../decisions/national-stalls.md).

    == wall_s 62.642 host_cpu_s 693.54 vcpu_wait_s 2.12
    # --case busy-shards --seed 31 rc=0 t=22
    busy-shards=98.5
    > packed-busy-shards passed 52.7/98.6/151 us 174 vc 0 lost 0+0/504611 cores 17.1 rss 2.83 pss 2.34 kb 3.21 cr 221 warn 0
    # --case busy-shards --seed 32 rc=0 t=42
    busy-shards=107
    > packed-busy-shards passed 52.2/107/150 us 170 vc 0 lost 0+0/503877 cores 16.6 rss 2.87 pss 2.37 kb 3.15 cr 216 warn 0
    # --case busy-shards --seed 33 rc=0 t=63
    busy-shards=86.7
    > packed-busy-shards passed 49.1/86.7/157 us 172 vc 0 lost 0+0/502592 cores 17 rss 2.84 pss 2.35 kb 3.28 cr 212 warn 0

    == wall_s 701.077 host_cpu_s 10288.3 vcpu_wait_s 12.09
    # national rc=0 t=698
    > national passed 46.5/180/never us 370 vc 7 lost 5436+0/15003765 cores 11.9 rss 43.6 pss 42.2 kb 12.8 cr 421 warn 0
    {"validators":43582939136,"largest_validator":532086784,"lab":12204969984}

    == wall_s 108.802 host_cpu_s 2224.39 vcpu_wait_s 2.05
    # --row gateways-rate --row gateways-cpu rc=0 t=64
    gateways-rate=56333 gateways-cpu=99.6
    > packed-gateways passed 749/1252/1463 us 308 vc 0 lost 0+0/899785 cores 27.1 rss 24.1 pss 19.1 kb 4.7 cr 895 warn 0
    # --case operations rc=0 t=108
    cards-wait=1 cards-unpaid=0
    > packed-operations passed 67.6/117/189 us 400 vc 0 lost 0+0/705402 cores 26.2 rss 43.7 pss 24.3 kb 5.94 cr 864 warn 0

The national run's p99 in each 5 s, of all shards together. The last line is the burst.

    60,57,56,55,55,56,56,56,59,59,57,57,58,61,62,65,60,59,57,56,56,57,88,59,54,55,55,54,63,56,53,64,
    58,67,64,74,84,70,74,69,71,81,75,74,75,72,67,63,55,54,64,59,62,59,55,68,62,77,68,71,64,71,66,65,
    125,70,62,63,66,64,54,66,66,62,54,55,67,62,76,65,68,84,66,65,77,98,101,73,61,70,68,60,65,59,53,80,
    161,187,106,134,170,203,238,302,never,124,171,151

| Its peaks, MB | Up to 160 s | 320 | 480 | In the burst |
|---|---|---|---|---|
| the largest validator | 442 | 448 | 457 | 532 |
| all validators' memory | 36,511 | 37,487 | 37,932 | 43,563 |
| all validators' disks | 30,801 | 33,046 | 33,356 | 42,971 |

## The Xeon, in turn

Release builds, on a calm host: `steal` is its running total, in hundredths of a second. The same `b925749` had [p99 of 496 and more](both-machines.md) on this kind of machine some hours before, so compare only runs in turn.
The sum of the validators' peaks rose by 1.7 GB here, and we did not look for the cause.

    ridgeline-lab run --out /tmp/rush --shards 48 --wallets 30000000 --seconds 15 --seed 41 --rtt-ms 20

    == b925749 41 21:46:12 steal 646566
    Pays      899,820 offered: 899,820 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     59,664 a second; 99.6% fast, 97.9% between shards; 0 view changes
    Waits     p50 70.7 ms, p99 162 ms, p99.9 230 ms, max 321 ms; worst shard's p99 in 5 s 280 ms
    Credits   p50 470 ms, p99 996 ms, p99.9 1090 ms, max 1275 ms
    Cost      clients 39 µs a transfer; validators 388 µs, and 24.7 GB at their peaks
    PASSED: all five promises held
    == 68d7ec1c 41 21:47:18 steal 647151
    Pays      899,820 offered: 899,820 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     59,714 a second; 100.0% fast, 97.9% between shards; 0 view changes
    Waits     p50 62.8 ms, p99 108 ms, p99.9 140 ms, max 180 ms; worst shard's p99 in 5 s 153 ms
    Credits   p50 419 ms, p99 857 ms, p99.9 910 ms, max 1063 ms
    Cost      clients 40 µs a transfer; validators 372 µs, and 26.4 GB at their peaks
    PASSED: all five promises held
    == b925749 42 21:48:23 steal 647787
    Pays      899,639 offered: 899,639 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     59,694 a second; 99.7% fast, 97.9% between shards; 2 view changes
    Waits     p50 69.5 ms, p99 148 ms, p99.9 233 ms, max 428 ms; worst shard's p99 in 5 s 385 ms
    Credits   p50 462 ms, p99 988 ms, p99.9 1134 ms, max 1797 ms
    Cost      clients 39 µs a transfer; validators 391 µs, and 24.7 GB at their peaks
    PASSED: all five promises held
    == 68d7ec1c 42 21:49:26 steal 648315
    Pays      899,639 offered: 899,639 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     59,721 a second; 100.0% fast, 97.9% between shards; 0 view changes
    Waits     p50 61.5 ms, p99 94.5 ms, p99.9 110 ms, max 151 ms; worst shard's p99 in 5 s 128 ms
    Credits   p50 426 ms, p99 888 ms, p99.9 963 ms, max 1110 ms
    Cost      clients 39 µs a transfer; validators 365 µs, and 26.4 GB at their peaks
    PASSED: all five promises held
    == b925749 43 21:50:26 steal 648716
    Pays      902,055 offered: 902,055 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     59,858 a second; 99.8% fast, 97.9% between shards; 0 view changes
    Waits     p50 69.7 ms, p99 155 ms, p99.9 216 ms, max 290 ms; worst shard's p99 in 5 s 263 ms
    Credits   p50 466 ms, p99 998 ms, p99.9 1124 ms, max 1479 ms
    Cost      clients 40 µs a transfer; validators 388 µs, and 24.7 GB at their peaks
    PASSED: all five promises held
    == 68d7ec1c 43 21:51:29 steal 649219
    Pays      902,055 offered: 902,055 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     59,856 a second; 100.0% fast, 97.9% between shards; 0 view changes
    Waits     p50 69.4 ms, p99 124 ms, p99.9 156 ms, max 207 ms; worst shard's p99 in 5 s 172 ms
    Credits   p50 423 ms, p99 865 ms, p99.9 918 ms, max 1040 ms
    Cost      clients 40 µs a transfer; validators 361 µs, and 26.4 GB at their peaks
    PASSED: all five promises held
