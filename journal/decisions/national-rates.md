# Rates, pacing and the lab, for 300 million wallets

## A shard's rate

**The problem.** Streams grow as the square of the shards, so a larger network needs faster shards: 21,000 fares a second each. M8 refused above 10,000.
The policy's `capacity_per_s` was 10,000 too, so a shard could hardly ever be seen to exceed it.

M8 bounds what a lying leader costs: its log, its followers' processors, and 100 s of the rate in memory. That last bound must stay above an honest shard's 90 s of fares, so it grows with the rate: 480 MB at 30,000.

| Option | |
|---|---|
| Raise the default of `node.toml` | A config without the setting, or a new standby, would outrun the stored validators beside it, and be deposed when it did |
| Put the rate in the policy, for all to follow | One command would raise it, before any host had the memory. It also changes a format |
| **Write it into each new config, from the policy** | Chosen. The capacity is 25,000 and the rate a fifth more. A capacity of up to 10,000 gives 10,000, so stored networks and their standbys stay as they are |

It also lengthens a queue that has stood for 50 to 250 ms, from 800 to 2,400 (M7). We did not time that by itself.

## Pacing on a fleet

**The problem.** On [seven servers](../measurements/four-sites.md), blocks were 18 to 21 ms apart with six of eight cores idle. Rounds vary there by several ms, and the pacer multiplies that by 18.

In one run, half of the shards had `block_spacing_factor = 1`, so both kinds met the same hosts. A slow spell then spoiled its lost site, with p99 from 175 to 466 in both.

| Healthy, four shards each | Blocks apart, ms | p99 |
|---|---|---|
| factor 6 | 18 to 21 | 88, 93, 89, 94 |
| factor 1 | 6 to 7 | 78, 75, 77, 80 |

The virtual clock shows the same with `--jitter-ms`, here with `--shards 1 --gateways 2 --rtt-ms 19 --sync-ms 0.6` and one seed. Chained rounds have since changed no cell by over 2 ms. Cells give p99 healthy; with two seats cut off.

| Jitter | Factor 6 | Factor 2 |
|---|---|---|
| 0 | 36; 47 | 36; 47 |
| 1 ms | 45; 77 | 45; 59 |
| 2 | 73; 96 | 58; 85 |
| 3 | 89; 109 | 75; 106 |

**`deploy`, `init --endpoints` and a lone standby now write 2.** One machine for everything keeps 6, since it needs the slack. At 1, a near network's blocks would be one round apart, for nothing.
The price is about 7.5 cores for 5.7 over all servers at rush hour's load, and a third more writing. The highest rate was the same with both. Whole runs differ more by their hosts than by this.

**No spacing reaches 55 ms at that jitter.** A pacer that told jitter from a queue would need no setting, and was not tried.

## The lab's memory

Eleven minutes of national load are 18,000,000 fares among 75,000,000 wallets. These are worked out from the types' sizes, in GB.

| | Before | Now |
|---|---|---|
| signatures | 1.8 | 0.4: it signs four million ahead |
| addresses | 2.4 | 0.5: only those that it uses |
| shards' states, for the audit | 8 | 3: a few at a time |
| answers, while the checker runs | 2.4 | on disk |

The checker still runs afterwards. With the answers it took 650 bytes a fare in runs of up to 5,700,000, and it needs 40 for each wallet, so we expect 12 or 13 GB.
A checker that forgets as it goes would lift that limit, but "no transfer runs twice" needs every id.
