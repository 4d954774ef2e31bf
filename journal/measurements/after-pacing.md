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
