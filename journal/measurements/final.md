# `abb4ee88` beside `6ab2237` and CometBFT

[The benchmarks](../../docs/benchmarks.md) have the method, the commands and the scorecard's rows.

- Roomy waits and healthy rush hour are as they were at [`c3ab1202`](after-pacing.md). The worst packed run came in the round with the most steal.
- **Not played, for want of time:** any packed fault, so the latest timeout rules are untimed on a full machine; `6ab2237` packed or with faults; the guided build;
  CometBFT's highest rate; and the scorecard's other cases. The fixed spacing had 24 shards, where the scorecard has 48.

Each cell is a whole run: p50/p99/longest in ms, and the validators' µs a receipt. Every run of the lab passed the checker. Views changed only in `leaders`, 25 times a run.
Only `lone-shard`, which is offered up to 100,000 a second, left fares unpaid: 116,515 of 549,562.

| In this order | Seed 61 | 62 | 63 |
|---|---|---|---|
| `6ab2237`, roomy `healthy` | 50.4/58.8/65.4, 967 | 50.5/58.4/64.8, 976 | 51/60/68.7, 992 |
| `6ab2237`, fixed spacing | 72.5/104/158, 670 | 72.6/133/174, 682 | 73.5/109/147, 653 |
| fixed spacing | 52.9/69.9/95.2, 371 | 54.8/71.8/104, 395 | 53.8/70.7/104, 371 |
| CometBFT at 1,250, unseeded, 4 s after 1 of warm-up | 30.1/45.3/49.4, 6478 | 28.3/39.7/42.6, 6673 | 26.4/37/39.2, 6537 |
| one shard at 1,250 | 5/7.7/10.5, 1056 | 5.1/7.6/11, 1056 | 4.9/7.6/11.3, 1037 |
| *steal during those, in core-seconds* | 7.0 in 74 s | 4.4 in 77 s | 2.3 in 75 s |
| packed `healthy` | 73.7/128/261, 384 | 76.6/145/260, 365 | 62.3/104/262, 386 |
| roomy `healthy` | 38.1/42.4/49.2, 913 | 37.5/41.4/45.7, 786 | 37.5/41.5/45.9, 830 |
| roomy `silent` | 42.4/58/71.1, 1126 | 41.5/55/72.3, 1045 | 41/58.1/67.9, 1027 |
| roomy `leaders` | 45.6/102/201, 1120 | 46.4/103/208, 1125 | 45.6/103/208, 1086 |
| `lone-shard` | | | 81.9/never/never, 171 |
| *steal during those* | 12.9 in 156 s | 34.7 in 150 s | 3.2 in 178 s |
