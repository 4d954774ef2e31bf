# `b925749` beside `6ab2237`, on both kinds of machine

[The benchmarks](../../docs/benchmarks.md) have the method and the tables. Below is every run as it was printed, and first what we make of them.

- **We expected IFMA to be the easy case, and it was the harder.** This Xeon is slower than the EPYC for both builds. The program that does only the unavoidable work takes about 285 µs a fare on it,
  so that work alone would take 17 of its 32 cores at rush hour. The new build's cost there ranged from 431 to 559 µs, and we do not know why.
- **Packed, a fare is hardly cheaper than at [`9f4af7d`](side-by-side.md):** about 400 µs. That build was overloaded, and so made larger blocks. The gain went into shorter waits, and left no slack.
- **More is written:** 5.3 KB a fare, against 4.0 to 4.5, probably for the same reason. With 24 small shards on the Xeon, the reported memory rose from 5.7 to 6.9 GB.
- **One roomy run took 373 ms with a paused leader,** on a calm host. It was not traced. Timeouts grow with a follower's own worst delay, so one slow sync may be enough.
- Up to two other processes ran beside the Xeon's first runs.

## The EPYC, in turn

`vcpu_wait_s` is how long our cores waited for the host's. A line with `>` has p50/p99/p99.9/longest, the validators' µs a receipt, view changes, fares final a second, and fares without a receipt.

    == wall_s 176.138 host_cpu_s 2621.59 vcpu_wait_s 24.52
    6ab2237 seed 11 AMD EPYC ifma=0
    # --headline --setup roomy rc=0 t=84
    healthy=58.5 healthy-unpaid=0 followers-silent=88.1 followers-flapping=82.5 reads=142 silent-unpaid=0 leader-killed=169 leader-paused=458 leader-cut-off=478 leader-and-successor=810 leaders-normal=85.8 leaders-unpaid=0 credits=188 credits-leader-lost=1662
    > roomy-healthy passed 50.4/58.5/62.2/66.6 us 981 vc 0 fin 4988 lost 0+0/75114 cores 5.2 warn 0
    > roomy-silent passed 55.9/83.7/92/101 us 1027 vc 0 fin 5008 lost 0+0/90375 cores 5.4 warn 0
    > roomy-leaders passed 68.5/615/782/810 us 994 vc 25 fin 4995 lost 0+0/107763 cores 5.3 warn 0
    # --setup packed --case healthy rc=0 t=158
    healthy=never healthy-unpaid=42167 busy-cores=28.4 view-changes=101 memory=27.3 written=UNPLAYED credits=3428
    > packed-healthy passed 504/never/never/never us 462 vc 101 fin 55012 lost 42167+0/898712 cores 28.4 warn 0
    # fixed rc=0 t=175
    > fixed passed 72.9/108/130/160 us 664 vc 0 fin 29803 lost 0+0/240510 cores 21.6 warn 0

    == wall_s 164.067 host_cpu_s 2271.05 vcpu_wait_s 3.73
    b925749 seed 11 AMD EPYC ifma=0
    # --headline --setup roomy rc=0 t=82
    healthy=42.2 healthy-unpaid=0 followers-silent=58 followers-flapping=56.8 reads=98.6 silent-unpaid=0 leader-killed=114 leader-paused=157 leader-cut-off=149 leader-and-successor=205 leaders-normal=54.2 leaders-unpaid=0 credits=194 credits-leader-lost=949
    > roomy-healthy passed 37.9/42.2/43.8/46.3 us 903 vc 0 fin 4993 lost 0+0/75114 cores 4.9 warn 0
    > roomy-silent passed 41.4/55.6/63.1/70.7 us 1037 vc 0 fin 5011 lost 0+0/90375 cores 5.6 warn 0
    > roomy-leaders passed 45.5/103/189/205 us 1060 vc 25 fin 4999 lost 0+0/107763 cores 5.7 warn 0
    # --setup packed --case healthy rc=0 t=147
    healthy=273 healthy-unpaid=0 busy-cores=26.5 view-changes=4 memory=23.7 written=5.3 credits=1107
    > packed-healthy passed 74.4/273/437/926 us 400 vc 4 fin 59555 lost 0+0/898712 cores 26.5 warn 0
    # fixed rc=0 t=164
    > fixed passed 52.5/70.4/77.8/93.9 us 379 vc 0 fin 29876 lost 0+0/240510 cores 12.6 warn 0

    == wall_s 171.888 host_cpu_s 2462.35 vcpu_wait_s 40.61
    6ab2237 seed 12 AMD EPYC ifma=0
    # --headline --setup roomy rc=0 t=83
    healthy=56.8 healthy-unpaid=0 followers-silent=84.3 followers-flapping=81.2 reads=124 silent-unpaid=0 leader-killed=163 leader-paused=462 leader-cut-off=454 leader-and-successor=815 leaders-normal=83.4 leaders-unpaid=0 credits=184 credits-leader-lost=1295
    > roomy-healthy passed 49.7/56.8/59.8/62.9 us 938 vc 0 fin 4972 lost 0+0/74804 cores 5 warn 0
    > roomy-silent passed 55.8/82/87.1/94.5 us 999 vc 0 fin 4974 lost 0+0/89764 cores 5.3 warn 0
    > roomy-leaders passed 67.5/618/783/815 us 980 vc 25 fin 4969 lost 0+0/107219 cores 5.1 warn 0
    # --setup packed --case healthy rc=0 t=154
    healthy=never healthy-unpaid=64790 busy-cores=28.6 view-changes=105 memory=27.3 written=UNPLAYED credits=3439
    > packed-healthy passed 584/never/never/never us 470 vc 105 fin 53158 lost 64790+0/900290 cores 28.6 warn 0
    # fixed rc=0 t=171
    > fixed passed 72.9/124/152/175 us 667 vc 0 fin 29762 lost 0+0/240122 cores 21.9 warn 0

    == wall_s 163.153 host_cpu_s 2218.6 vcpu_wait_s 2.88
    b925749 seed 12 AMD EPYC ifma=0
    # --headline --setup roomy rc=0 t=82
    healthy=43.1 healthy-unpaid=0 followers-silent=64.4 followers-flapping=57.1 reads=107 silent-unpaid=0 leader-killed=130 leader-paused=373 leader-cut-off=321 leader-and-successor=206 leaders-normal=115 leaders-unpaid=0 credits=194 credits-leader-lost=884
    > roomy-healthy passed 38/43.1/58.5/74.4 us 905 vc 0 fin 4975 lost 0+0/74804 cores 4.9 warn 0
    > roomy-silent passed 43.2/57.8/68.5/79.8 us 1043 vc 0 fin 4977 lost 0+0/89764 cores 5.6 warn 0
    > roomy-leaders passed 45.5/209/332/373 us 1017 vc 25 fin 4974 lost 0+0/107219 cores 5.5 warn 0
    # --setup packed --case healthy rc=0 t=145
    healthy=244 healthy-unpaid=0 busy-cores=26.4 view-changes=2 memory=23.7 written=5.4 credits=1057
    > packed-healthy passed 73.7/244/340/477 us 400 vc 2 fin 59720 lost 0+0/900290 cores 26.4 warn 0
    # fixed rc=0 t=162
    > fixed passed 53/70.2/78.6/123 us 378 vc 1 fin 29824 lost 0+0/240122 cores 12.4 warn 0

    == wall_s 167.256 host_cpu_s 2329.24 vcpu_wait_s 2.7
    6ab2237 seed 13 AMD EPYC ifma=0
    # --headline --setup roomy rc=0 t=83
    healthy=56.8 healthy-unpaid=0 followers-silent=88.1 followers-flapping=81.3 reads=120 silent-unpaid=0 leader-killed=160 leader-paused=460 leader-cut-off=457 leader-and-successor=793 leaders-normal=85.2 leaders-unpaid=0 credits=188 credits-leader-lost=1082
    > roomy-healthy passed 49.7/56.8/59.4/62.6 us 930 vc 0 fin 4996 lost 0+0/75202 cores 5 warn 0
    > roomy-silent passed 55.9/84.1/91.1/101 us 1000 vc 0 fin 4997 lost 0+0/90209 cores 5.3 warn 0
    > roomy-leaders passed 67.4/599/767/793 us 961 vc 25 fin 4986 lost 0+0/107578 cores 5.1 warn 0
    # --setup packed --case healthy rc=0 t=150
    healthy=never healthy-unpaid=19515 busy-cores=28 view-changes=101 memory=27.3 written=UNPLAYED credits=3123
    > packed-healthy passed 392/never/never/never us 451 vc 101 fin 57050 lost 19515+0/899585 cores 28 warn 0
    # fixed rc=0 t=167
    > fixed passed 70.3/110/136/158 us 642 vc 0 fin 29697 lost 0+0/239681 cores 20.4 warn 0

    == wall_s 163.884 host_cpu_s 2223.7 vcpu_wait_s 6.29
    b925749 seed 13 AMD EPYC ifma=0
    # --headline --setup roomy rc=0 t=82
    healthy=41.4 healthy-unpaid=0 followers-silent=60.6 followers-flapping=57.2 reads=102 silent-unpaid=0 leader-killed=113 leader-paused=159 leader-cut-off=145 leader-and-successor=203 leaders-normal=53.7 leaders-unpaid=0 credits=194 credits-leader-lost=654
    > roomy-healthy passed 37.5/41.4/42.6/44.9 us 837 vc 0 fin 5002 lost 0+0/75202 cores 4.5 warn 0
    > roomy-silent passed 41.5/56.9/64/69.1 us 1019 vc 0 fin 5001 lost 0+0/90209 cores 5.5 warn 0
    > roomy-leaders passed 45.6/101/187/203 us 1034 vc 25 fin 4992 lost 0+0/107578 cores 5.6 warn 0
    # --setup packed --case healthy rc=0 t=146
    healthy=236 healthy-unpaid=0 busy-cores=26.4 view-changes=0 memory=23.7 written=5.3 credits=1103
    > packed-healthy passed 75.9/236/335/445 us 397 vc 0 fin 59652 lost 0+0/899585 cores 26.4 warn 0
    # fixed rc=0 t=164
    > fixed passed 53.7/72.4/82.5/112 us 407 vc 0 fin 29743 lost 0+0/239681 cores 13.4 warn 0

## Another EPYC, the new build alone

The last four cases were not played, for want of time.

    == wall_s 332.459 host_cpu_s 6664.78 vcpu_wait_s 183.51
    # packed silent seed 11 rc=0 t=81
    followers-silent=never followers-flapping=never reads=849 silent-unpaid=21980
    > packed-silent passed 233/never/never/never us 377 vc 53 fin 57716 lost 21980+0/1078918 cores 26.6 warn 0
    # packed leaders seed 11 rc=0 t=160
    leader-killed=never leader-paused=never leader-cut-off=never leader-and-successor=never leaders-normal=never leaders-unpaid=15703 credits-leader-lost=5299
    > packed-leaders passed 294/never/never/never us 398 vc 278 fin 58187 lost 15703+0/1289151 cores 26 warn 0
    # packed gateways seed 11 rc=0 t=301
    healthy=841 gateways-rate=38277 gateways-wait=7320 gateways-cpu=111
    > packed-healthy passed 108/841/never/never us 403 vc 19 fin 59104 lost 1173+0/898712 cores 26.5 warn 0
    > packed-gateways passed 4670/8161/8368/8932 us 449 vc 40 fin 38277 lost 0+0/898712 cores 26.4 warn 0
    # packed lone-shard seed 11 rc=0 t=332
    lone-shard=50000
    > packed-lone-shard passed 84.9/never/never/never us 181 vc 0 fin 42653 lost 117126+0/549539 cores 8.9 warn 0

    == wall_s 160.351 host_cpu_s 1102.29 vcpu_wait_s 0.78
    # roomy day seed 11 rc=0 t=50
    day=52.5 day-unpaid=0
    > roomy-day passed 37.9/52.5/98.4/283 us 1346 vc 3 fin 3286 lost 0+0/131489 cores 4.8 warn 0
    # roomy restarts seed 11 rc=0 t=85
    restart-intact=397 restart-rebooted=599 restart-empty=1248 followers-restarting=63.6 restarts-unpaid=0
    > roomy-restarts passed 38.5/53.9/69.4/83.3 us 1037 vc 0 fin 5003 lost 0+0/125282 cores 5.6 warn 0
    # roomy slow-leaders seed 11 rc=0 t=119
    leader-stuttering=149 leader-late=145 leader-wrong-clock=108 slow-leaders-normal=59.2 slow-leaders-unpaid=0
    > roomy-slow-leaders passed 40.8/78.3/138/149 us 1138 vc 23 fin 5002 lost 0+0/122712 cores 6.1 warn 0
    # roomy moves seed 11 rc=0 t=160
    moving=176 not-moving=54.2 replacement=42.9 drain=23 moves-unpaid=0
    > roomy-moves passed 38.3/54.3/69.7/176 us 860 vc 0 fin 5009 lost 0+0/135409 cores 4.7 warn 0

    == wall_s 0.777 host_cpu_s 0.69 vcpu_wait_s 0.0 (rc=99: not started, the time was up)
    # roomy uneven seed 11 rc=99 t=0
    # roomy shard-overload seed 11 rc=99 t=0
    # roomy leaders seed 12 rc=99 t=0
    # roomy leaders seed 14 rc=99 t=0

## The Xeon, in turn

`steal` counts hundredths of a second since boot.

    == 6ab2237 fixed 21 18:35:37
    Pays      239,836 offered: 239,836 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     29,681 a second; 100.0% fast, 95.8% between shards; 0 view changes
    Waits     p50 81.9 ms, p99 179 ms, p99.9 213 ms, max 249 ms; worst shard's p99 in 5 s 219 ms
    Credits   p50 313 ms, p99 661 ms, p99.9 776 ms, max 975 ms
    Cost      clients 53 µs a transfer; validators 705 µs, and 5.7 GB at their peaks
    Checked   239,836 receipts, 4,739 reads, 6,956 blocks, 229,719 credits, 245,915 closing balances
    PASSED: all five promises held
    == b925749 fixed 21 18:35:58
    Pays      239,836 offered: 239,836 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     29,806 a second; 100.0% fast, 95.8% between shards; 0 view changes
    Waits     p50 59.6 ms, p99 85.3 ms, p99.9 95.8 ms, max 110 ms; worst shard's p99 in 5 s 89.6 ms
    Credits   p50 303 ms, p99 622 ms, p99.9 677 ms, max 769 ms
    Cost      clients 53 µs a transfer; validators 518 µs, and 6.9 GB at their peaks
    Checked   239,836 receipts, 4,739 reads, 7,112 blocks, 229,719 credits, 245,915 closing balances
    PASSED: all five promises held
    == floor
    24 shards 30000/s 30 ms Collector Fast Direct Simd: p50 17.75 p99 32.81 ms, 29930 final/s, 796 blocks/s, 8.5 cores (machine 9.2), 285 us/transfer
    == 6ab2237 packed 21 18:36:24 steal 543171
    Pays      898,693 offered: 774,793 paid, 0 declined, 0 invalid, 0 expired, 123,900 unknown
    Final     48,663 a second; 88.6% fast, 97.9% between shards; 103 view changes
    Waits     p50 756 ms, p99 never, p99.9 never, max never; worst shard's p99 in 5 s never
    Credits   p50 1320 ms, p99 3913 ms, p99.9 5197 ms, max 6215 ms
    Cost      clients 53 µs a transfer; validators 489 µs, and 27.5 GB at their peaks
    Checked   898,693 receipts, 17,806 reads, 15,347 blocks, 880,054 credits, 903,782 closing balances
    PASSED: all five promises held
    == b925749 packed 21 18:37:52 steal 546920
    Pays      898,693 offered: 898,512 paid, 0 declined, 0 invalid, 0 expired, 181 unknown
    Final     59,523 a second; 93.8% fast, 97.9% between shards; 1 view changes
    Waits     p50 132 ms, p99 627 ms, p99.9 1061 ms, max never; worst shard's p99 in 5 s never
    Credits   p50 790 ms, p99 1926 ms, p99.9 2499 ms, max 3589 ms
    Cost      clients 44 µs a transfer; validators 381 µs, and 25.1 GB at their peaks
    Checked   898,693 receipts, 17,806 reads, 15,122 blocks, 880,054 credits, 903,782 closing balances
    PASSED: all five promises held
    == 6ab2237 fixed 22 18:39:13
    Pays      239,800 offered: 239,800 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     29,674 a second; 100.0% fast, 95.8% between shards; 0 view changes
    Waits     p50 79.8 ms, p99 176 ms, p99.9 219 ms, max 255 ms; worst shard's p99 in 5 s 224 ms
    Credits   p50 309 ms, p99 648 ms, p99.9 739 ms, max 984 ms
    Cost      clients 54 µs a transfer; validators 720 µs, and 5.7 GB at their peaks
    Checked   239,800 receipts, 4,774 reads, 7,034 blocks, 229,799 credits, 246,122 closing balances
    PASSED: all five promises held
    == b925749 fixed 22 18:39:32
    Pays      239,800 offered: 239,800 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     29,774 a second; 100.0% fast, 95.8% between shards; 0 view changes
    Waits     p50 54.3 ms, p99 73.4 ms, p99.9 78.9 ms, max 85.6 ms; worst shard's p99 in 5 s 76.7 ms
    Credits   p50 292 ms, p99 590 ms, p99.9 624 ms, max 682 ms
    Cost      clients 46 µs a transfer; validators 431 µs, and 6.9 GB at their peaks
    Checked   239,800 receipts, 4,774 reads, 7,158 blocks, 229,799 credits, 246,122 closing balances
    PASSED: all five promises held
    == floor
    24 shards 30000/s 30 ms Collector Fast Direct Simd: p50 17.94 p99 33.03 ms, 29961 final/s, 796 blocks/s, 8.8 cores (machine 8.5), 294 us/transfer
    == 6ab2237 packed 22 18:39:57 steal 548575
    Pays      900,986 offered: 792,041 paid, 0 declined, 0 invalid, 0 expired, 108,945 unknown
    Final     49,585 a second; 89.2% fast, 97.9% between shards; 103 view changes
    Waits     p50 743 ms, p99 never, p99.9 never, max never; worst shard's p99 in 5 s never
    Credits   p50 1291 ms, p99 3677 ms, p99.9 4801 ms, max 5837 ms
    Cost      clients 55 µs a transfer; validators 496 µs, and 27.5 GB at their peaks
    Checked   900,986 receipts, 18,073 reads, 13,075 blocks, 882,351 credits, 906,172 closing balances
    PASSED: all five promises held
    == b925749 packed 22 18:41:21 steal 552288
    Pays      900,986 offered: 891,319 paid, 0 declined, 0 invalid, 0 expired, 9,667 unknown
    Final     58,321 a second; 80.5% fast, 97.9% between shards; 30 view changes
    Waits     p50 209 ms, p99 never, p99.9 never, max never; worst shard's p99 in 5 s never
    Credits   p50 937 ms, p99 2848 ms, p99.9 4293 ms, max 5586 ms
    Cost      clients 48 µs a transfer; validators 422 µs, and 25.9 GB at their peaks
    Checked   900,986 receipts, 18,073 reads, 14,405 blocks, 882,351 credits, 906,172 closing balances
    PASSED: all five promises held
    == 6ab2237 fixed 23 18:42:37
    Pays      239,953 offered: 239,953 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     29,756 a second; 100.0% fast, 95.8% between shards; 0 view changes
    Waits     p50 70.6 ms, p99 104 ms, p99.9 128 ms, max 162 ms; worst shard's p99 in 5 s 125 ms
    Credits   p50 293 ms, p99 618 ms, p99.9 694 ms, max 864 ms
    Cost      clients 46 µs a transfer; validators 650 µs, and 5.7 GB at their peaks
    Checked   239,953 receipts, 4,756 reads, 7,075 blocks, 229,923 credits, 246,290 closing balances
    PASSED: all five promises held
    == b925749 fixed 23 18:42:55
    Pays      239,953 offered: 239,953 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     29,783 a second; 100.0% fast, 95.8% between shards; 0 view changes
    Waits     p50 55.8 ms, p99 74.9 ms, p99.9 80.4 ms, max 89.7 ms; worst shard's p99 in 5 s 77.7 ms
    Credits   p50 291 ms, p99 591 ms, p99.9 632 ms, max 782 ms
    Cost      clients 63 µs a transfer; validators 559 µs, and 6.9 GB at their peaks
    Checked   239,953 receipts, 4,756 reads, 7,168 blocks, 229,923 credits, 246,290 closing balances
    PASSED: all five promises held
    == floor
    24 shards 30000/s 30 ms Collector Fast Direct Simd: p50 17.83 p99 32.88 ms, 29944 final/s, 796 blocks/s, 8.6 cores (machine 8.3), 288 us/transfer
    == 6ab2237 packed 23 18:43:21 steal 553282
    Pays      899,494 offered: 823,813 paid, 0 declined, 0 invalid, 0 expired, 75,681 unknown
    Final     52,882 a second; 90.0% fast, 97.9% between shards; 97 view changes
    Waits     p50 649 ms, p99 never, p99.9 never, max never; worst shard's p99 in 5 s never
    Credits   p50 1229 ms, p99 3649 ms, p99.9 4744 ms, max 6073 ms
    Cost      clients 53 µs a transfer; validators 498 µs, and 27.5 GB at their peaks
    Checked   899,494 receipts, 17,842 reads, 10,520 blocks, 880,513 credits, 904,665 closing balances
    PASSED: all five promises held
    == b925749 packed 23 18:44:43 steal 554035
    Pays      899,494 offered: 899,494 paid, 0 declined, 0 invalid, 0 expired, 0 unknown
    Final     59,264 a second; 95.2% fast, 97.9% between shards; 2 view changes
    Waits     p50 134 ms, p99 496 ms, p99.9 699 ms, max 823 ms; worst shard's p99 in 5 s 778 ms
    Credits   p50 806 ms, p99 1718 ms, p99.9 2005 ms, max 2788 ms
    Cost      clients 47 µs a transfer; validators 402 µs, and 25.0 GB at their peaks
    Checked   899,494 receipts, 17,842 reads, 14,746 blocks, 880,513 credits, 904,665 closing balances
    PASSED: all five promises held
    done 18:46:00 steal 556430
