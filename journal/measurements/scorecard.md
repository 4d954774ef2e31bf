# One scorecard, and where 6ab2237 stands

**The problem.** The main job had some eighty targets, and each figure came from its own command, read by eye. A change that
helped one case could harm another unseen, and the lab could not play slow disks, throttled links, uneven sites, leaders that
only serve badly, or faults behind gateways. `make scorecard` ([the manual](../../docs/benchmarks.md#the-scorecard)) now plays them all.

## Choices, and what failed

- **Several faults share a run,** and waits are cut by phase from `requests.csv`. A packed run costs about 45 s before and after
  its load, so a run for each row would take hours. The price is that a network which has not recovered spoils the later rows of
  its run, as it does in most packed cases below.
- **A phase begins 200 ms before its fault.** The fares that wait longest were tapped just before it, and would count in the phase before.
- **All lies in one run failed.** Each lie deposes its leader, so the next lie needs new liars. On real processes every seat had soon
  lied, and the checker had no witness: void. On the virtual clock the check for forks fired in governance. It counts whoever has ever lied
  as having signed everything. An independent review rotated nine lies again: where it counted, six seats had lied when the check fired. Counting only
  ballots that were really sent, those runs pass, and so do six in which the same two seats tell all nine. So each lie has its own run, and the
  packed run deals them round its 48 shards.
- **`junk` broke a promise of the checker's at first:** no client had sent its transfers. The liar is their client. They now come from
  accounts that the checker knows, and it excuses those alone, and only if they were declined.
- **A slow disk stalls the validator,** because the node's loop waits for its syncs. Holding back only the news of the sync would be
  kinder than a real disk. If syncs leave the loop, this model becomes the harsher one.
- **A wrapper knows a gate's site by its access key.** By the connection's number, one gate would stand in another site for each validator.
- **A day's faults come in bouts,** with a rest between them. Independent faults could not keep to two a shard, since a validator that is
  catching up still counts, and `faulted` would restore the wrong one.

## The scorecard of 6ab2237

One run of each case, seed 1, so these are leads and not medians. Roomy and packed are of a quiet AMD EPYC with 32 cores and no IFMA,
where the packed waits' targets are 1.4 times those with it. No quiet Xeon was to be had. A dagger marks a figure of `9450c3d`, which has the new lab and no change
for speed; the virtual column is of that commit too. Its healthy packed run had 28.2 busy cores and 100 view changes, against 28.1 and 97.
[`rows.toml`](../../benchmarks/scorecard/rows.toml) says what each row is; most are in ms. No run that ended failed the checker.
`machine-overload` was stopped after 69 s and packed `moves` never began, when the time on that machine ran out. `national` was not tried.

| Row | Virtual | Roomy | Target | Packed | Target |
|---|---|---|---|---|---|
| `healthy` | 55 | 57 | 45 | never | 98 |
| `healthy-unpaid` | 0 | 0 | 0 | 20124 | 0 |
| `followers-silent` | 78 | 86 | 58 | never | 119 |
| `followers-flapping` | 74 | 82 | 58 | never | 119 |
| `reads` | 106 | 128 | 150 | 162 | 210 |
| `silent-unpaid` | 0 | 0 | 0 | 8816 | 0 |
| `followers-late` | 77 | 87 | 58 | never | 119 |
| `late-followers-unpaid` | 0 | 0 | 0 | 29223 | 0 |
| `followers-throttled` | 74 | 93† | 58 | never† | 119 |
| `followers-slow-disk` | 102 | 90† | 58 | 1632† | 119 |
| `leader-slow-disk` | 235 | 276† | 170 | never† | 350 |
| `grey-normal` | 232 | 242† | 58 | 658† | 119 |
| `grey-unpaid` | 0 | 0† | 0 | 10451† | 0 |
| `leader-killed` | 129 | 160 | 110 | never | 224 |
| `leader-paused` | 432 | 460 | 170 | never | 350 |
| `leader-cut-off` | 425 | 471 | 170 | never | 350 |
| `leader-and-successor` | 737 | 788 | 220 | never | 420 |
| `leaders-normal` | 89 | 84 | 58 | never | 119 |
| `leaders-unpaid` | 0 | 0 | 0 | 41500 | 0 |
| `leader-stuttering` | 555 | 528 | 170 | never | 350 |
| `leader-late` | 923 | 1130 | 170 | never | 350 |
| `leader-wrong-clock` | 144 | 148 | 170 | never | 350 |
| `slow-leaders-normal` | 817 | 1022 | 58 | never | 119 |
| `slow-leaders-unpaid` | 0 | 0 | 0 | 53143 | 0 |
| `lie-slander` | 57 | 69† | 550 |  |  |
| `lie-censor` | 1972 | 1140† | 550 |  |  |
| `lie-stale-read` | 57 | 471† | 550 |  |  |
| `lie-withhold` | 1775 | 771† | 550 |  |  |
| `lie-bad-state` | 188 | 316† | 550 |  |  |
| `lie-equivocate` | 217 | 213† | 550 |  |  |
| `lie-forge-credit` | 140 | 124† | 550 |  |  |
| `lie-forge-payment` | 205 | 130† | 550 |  |  |
| `lie-random` | 940 | 724† | 550 |  |  |
| `lie-hold-slices` | 57 | 63† | 550 |  |  |
| `lie-mute` | 1311 | 873† | 550 |  |  |
| `lie-starve` | 2918 | 2320† | 550 |  |  |
| `lie-busy` | never | never† | 550 |  |  |
| `lie-junk` | 2948 | 2515† | 550 |  |  |
| `lies` |  |  |  | never† | 980 |
| `lies-normal` | never | never† | 58 | never† | 119 |
| `lies-unpaid` | 419 | 8359† | 0 | 30111† | 0 |
| `restart-intact` | 137 | 602† | 1000 | 6208† | 2800 |
| `restart-rebooted` | 134 | 755† | 1000 | 5964† | 2800 |
| `restart-empty` | 950 | 1449† | 2000 | 11637† | 7000 |
| `followers-restarting` | 78 | 87† | 58 | never† | 119 |
| `restarts-unpaid` | 0 | 0† | 0 | 40720† | 0 |
| `day` | 72 | 110† | 100 | 2373† | 140 |
| `day-unpaid` | 0 | 0† | 0 | 6113† | 0 |
| `shard-overload-rate` ([by a wrong formula](../decisions/overload.md#an-independent-review)) | 54 | 51† | 90 |  |  |
| `shard-overload-served` | 552 | 3984† | 200 |  |  |
| `shard-overload-busy` | not run | 432† | 100 |  |  |
| `shard-overload-after` | 49 | never† | 58 |  |  |
| `shard-overload-views` | 0 | 1† | 0.1 |  |  |
| `machine-overload-rate` |  |  |  | not run | 90 |
| `machine-overload-served` |  |  |  | not run | 200 |
| `machine-overload-busy` |  |  |  | not run | 100 |
| `machine-overload-after` |  |  |  | not run | 119 |
| `machine-overload-views` |  |  |  | not run | 0.1 |
| `uneven` | 233 | 418 | 58 | never | 119 |
| `hot-payer-unpaid` | 0 | 0 | 0 | 12867 | 0 |
| `uneven-unpaid` | 0 | 0 | 0 | 15233 | 0 |
| `moving` | 194 | 186 | 500 | not run | 700 |
| `not-moving` |  | 64 | 58 | not run | 119 |
| `replacement` | 65 | 62 | 58 | not run | 119 |
| `drain` |  | 23.61 | 20 | not run | 20 |
| `moves-unpaid` | 0 | 0 | 0 | not run | 0 |
| `near-healthy` | 17.51 | 22.79 | 45 |  |  |
| `near-leader` | 250 | 295 | 170 |  |  |
| `near-unpaid` | 0 | 0 | 0 |  |  |
| `very-far-healthy` | 139 | 147 | 135 |  |  |
| `very-far-leader` | 826 | 878 | 510 |  |  |
| `very-far-unpaid` | 0 | 0 | 0 |  |  |
| `uneven-sites-healthy` | 94 | 100† | 90 |  |  |
| `uneven-sites-leader` | 497 | 707† | 340 |  |  |
| `uneven-sites-unpaid` | 0 | 0† | 0 |  |  |
| `cpu` |  |  |  | 473 | half |
| `busy-cores` |  |  |  | 28.05 | 22 |
| `view-changes` |  |  |  | 97 | 0 |
| `memory` |  |  |  | 27.24 | 20 |
| `written` |  |  |  | 5.1† | 6 |
| `most-held` |  |  |  | not run | 120000 |
| `gateways-rate` |  |  |  | 27006† | 59400 |
| `gateways-wait` |  |  |  | never† | 10 |
| `gateways-cpu` |  |  |  | 169† | 50 |
| `lone-shard` |  |  |  | 20000 | 100000 |
| `credits` | 110 | 188 | 300 | 3160 | 500 |
| `credits-leader-lost` |  | 1365 | 1000 | 4651 | 1000 |
| `busy-shards` |  |  |  | never | 100 |
| `large-restart-intact` |  | 3083† | 3000 |  |  |
| `large-restart-empty` |  | 6211† | 8000 |  |  |
| `national` |  |  |  | not run | 100 |
| `national-memory` |  |  |  | not run | 600 |
| `national-lab-memory` |  |  |  | not run | 16 |

- **Packed, this machine does not hold rush hour even when healthy:** 2% of fares get no receipt. Its other packed rows say little more than that.
- **The virtual clock is close to the roomy machine** where timers and round trips decide: 55 and 57 healthy, 432 and 460 with the leader paused.
  It is too kind where processors and disks do: 137 against 602 for a restart, and 552 against 3,984 in overload. Lies differ either way.
- **`starve`, `junk` and `busy` are the worst lies,** though they sign nothing false.

Played one case after another on that machine, the roomy set-up took 13 minutes and its headline 83 s. The 14 packed cases that ended took
17 minutes, much of it in waiting for fares that got no receipt, and the packed headline 214 s.
