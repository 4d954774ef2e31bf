# `9f4af7d` beside `6ab2237`

[The benchmarks](../../docs/benchmarks.md) list each run's figures and the commands. This page has the rest of every run, and what may mislead in them.
The builds took turns, the older first. Each turn played packed rush hour, then 24 shards at a fixed spacing, then the roomy headline.

| | Old 1 | New 1 | Old 2 | New 2 | Old 3 | New 3 |
|---|---|---|---|---|---|---|
| seconds that the processors waited for the host, over the whole turn | 613 | 188 | 56 | 82 | 100 | 3 |
| packed: p50 | 2,976 | 402 | 721 | 260 | 894 | 122 |
| p99 | never | never | never | 1,459 | never | 381 |
| p99.9; longest | never | never | never | never | never | 526; 826 |
| without a receipt | 390,299 | 35,149 | 111,023 | 6,601 | 170,177 | 0 |
| fixed spacing: p50 | 125 | 67 | 70 | 57 | 97 | 55 |
| p99.9; longest | 369; 445 | 128; 155 | 127; 154 | 89; 119 | 215; 249 | 81; 108 |
| busy cores | 24.2 | 23.1 | 20.5 | 19.8 | 24.2 | 15.1 |
| µs a fare | 630 | 531 | 642 | 534 | 681 | 459 |
| roomy and healthy: p99.9; longest | 64; 70 | 49; 55 | 122; 133 | 49; 52 | 60; 65 | 45; 49 |
| busy cores | 5.2 | 4.8 | 4.9 | 5.0 | 4.9 | 4.5 |
| µs a fare | 993 | 905 | 936 | 918 | 936 | 849 |

- **The host favoured the new build,** in the first pair and the third. The second pair is the fairest: 0.83 of the CPU at a fixed spacing, and 6,601 fares without a receipt against 111,023.
  The old build lost only 20,124 [on another day](scorecard.md).
- **The aim was half the CPU, and the gain is about a sixth.** Trials on a Xeon with IFMA had reached 0.60, but not all of them were kept, and this machine has no IFMA.
- **Packed, the new build changed views 96 to 98 times,** about twice a shard, even in the run that paid every fare. So load alone still deposes leaders.
- **The roomy waits hardly depend on the host,** since round trips and timers decide them. Most miss their targets by 2 to 17%; a killed leader misses by up to 36%.
- **Not played:** faults when packed, gateways when packed, overload, uneven load, moves, late or throttled followers, slow disks, ten of the lies, other round trips, and any run of minutes.
