# What stands in the way of rush hour's targets

The targets are those of [the one controller](../decisions/one-controller.md), [cheap blocks](../decisions/cheap-blocks.md) and [saved changes](../decisions/saving-changes.md). Times are in ms.
Unless a row says otherwise, the machine has 32 virtual EPYC cores without IFMA. No quiet one with IFMA was to be had for these runs.

| Target | Reached | What binds, and what shows it |
|---|---|---|
| Packed, through gateways: p99 100, and no fare over 500 | 358 to 749; 742 to 1,116 | **Processors.** A fare costs 455 µs of validators, gateways and gates, which is 27.3 cores, and the machine gives about 28. Validators then wait 1.2 to 1.9 ms for each turn, and [a gateway's thread is never idle](where-the-time-goes.md). Without gateways [it is 99](the-whole-path-together.md) |
| The same, with two faults in every shard | not run here | The same, and a second round for each block |
| Validators' CPU a fare: 0.5 | 0.93 to 0.95; [guided, 0.85 to 0.86](../decisions/cheap-blocks.md#all-together) | **Seven checks, seven syncs and their wake-ups.** A program that only verifies, hashes, syncs and votes [takes 280 µs with blocks 50 ms apart](where-the-time-goes.md#the-table), where validators take 298 with 59. Half needs fewer checks or fewer syncs, and each of those gives up a promise. Deployed, with the default spacing, closer blocks spend the slack: 689 to 733 µs, where `054f3004` takes 404 to 419 |
| Deployed, a site's validators lost: p99 75; longest 200 | 86 in three runs of `28910f59`; 218 to 234 | **All five are needed.** The trips take 48, and every sync's tail is a fare's. The loss itself takes 167 by trips and timeout alone |
| The same under noise: 120; 400 | 1,328 to 2,592; and 2,166 to 4,546 of about 600,000 fares were given up | **Probably processors again.** Those runs were not traced. Even without gateways [the p99 is 176](the-whole-path-together.md#deployed-under-noise), and the pacer cannot tell a neighbour's load from its own |
| The window's rows: none given up below capacity, and none worse | the first is met; [full links give up 2 to 14% more](#the-windows-rows) | Not traced |
| 6,250,000 cards: p99 100 in the worst 5 s | [128, in one span of 120](large-shards.md#with-cards-and-saved-changes) | Not traced |
| Such a validator votes within 3 s | 1.9 and 2.2 s; 9.4 before its first snapshot | **The opening file,** [below](#a-start-without-a-snapshot) |

## No regression

Packed on a disk [had seemed to get worse](the-whole-path-together.md#again-on-798a0902). `e2cee67a` and `46ac63ea` took turns, built with `--profile measure`. Every run passed the checker.

    python3 journal/trials/whole_path.py target/measure packed+short+small

| | Steal, cores | p50 | p99 | µs a fare: validators; gateways | Blocks, ms apart | Given up |
|---|---|---|---|---|---|---|
| `e2cee67a` | 2.3; 3.2; 0.8; 1.0 | 3,164; 3,742; 2,158; 1,651 | 5,126; never; 3,436; 3,648 | 362 to 416; 120 to 131 | 57 to 60 | 81; 31,425; 0; 0 |
| `46ac63ea` | 2.1; 1.1; 0.6; 0.8 | 1,210; 1,211; 549; 924 | 2,531; 1,937; 1,172; 2,036 | 326 to 340; 87 to 94 | 64 to 65 | 0; 281; 0; 0 |
| the same, on another host | 0.6; 0.4; 0.3 | 508; 206; 161 | 1,047; 634; 414 | 305 to 318; 86 to 90 | 61 to 64 | 0 |

So the newer code is better in each pair, though it also met a little less steal. **The host decides more than the build:** the same code took from 414 to 2,531. Past 200 ms the lab's 12,000 gates queue, so a few per cent of processor time decide between the two.
This does not isolate the pacer. The runs that gave 259 to 325 were of `4e7fb717`, on a calmer host, and were not repeated.

## Blocks that may be 80 ms apart

`longest_block_interval_ms = 40` against the default of 30, in turn, with one build of the code of `17486efb`. No fare was given up.

| | Steal | p99 | From the fifth second | Validators' µs | Blocks, ms apart |
|---|---|---|---|---|---|
| 30 | 0.92; 0.49; 0.07; 0.11 | 749; 409; 358; 534 | 766; 338; 268; 265 | 301 to 306 | 58 to 63 |
| 40 | 0.21; 0.05; 0.14; 0.15 | 572; 561; 403; 396 | 256; 251; 252; 250 | 301 to 302 | 63 to 67 |

With like steal it gains 5% once settled, and nothing over the whole run, whose p99 is the cold start's. Under noise it would cost up to 20 ms. **Not kept.**

`block_spacing_factor = 2`, which fleets have, was left alone too. Its only evidence is [one run of each](whole-path-on-many-machines.md#what-binds), and one machine has no such network.

## The window's rows

The rows of [the one controller](../decisions/one-controller.md#the-window) and five more, on the virtual clock, with seeds 1, 2 and 3. "Now" is the code of `17486efb`. The p99 is of those served.

| Row | Given up: `054f3004` | Now | p99: `054f3004` | Now |
|---|---|---|---|---|
| jitter of 20 ms, the leader and its successor cut off | 14,902; 14,823; 14,645 | 0 | 1,390; 1,479; 1,610 | 1,547; 978; 805 |
| the same, two followers | 14,834; 13,274; 11,577 | 0 | 1,077; 1,201; 1,178 | 405; 380; 394 |
| two cut off, and a third syncs in 100 ms | 16,425; 16,946; 16,909 | 0 | 1,308; 1,539; 1,444 | 1,132; 1,091; 1,127 |
| 12,000 a second, with jitter | 1,156; 10,513; 0 | 0 | 2,043; 1,328; 326 | 337; 347; 339 |
| all disks take 100 ms | 14,200; 15,102; 14,879 | 0 | 997; 1,061; 1,019 | 433; 425; 401 |
| the path grows by 80 ms | 0 | 0 | 284; 299; 423 | 166; 173; 169 |
| healthy, 1,250 a second | 0 | 0 | 38; 38; 38 | 38; 38; 38 |
| the same, with jitter of 5 ms | 0 | 0 | 127; 119; 125 | 97; 98; 98 |
| six shards on four processors | 0 | 0 | 56; 52; 53 | 42; 42; 42 |
| beyond capacity: a full processor | 27,202; 27,225; 26,545 | 26,111; 24,606; 26,514 | 254; 249; 261 | 170; 262; 165 |
| the same, with jitter | 28,876; 29,924; 30,295 | 23,687; 23,939; 24,694 | 402; 374; 358 | 427; 404; 370 |
| beyond capacity: full links | 11,674; 11,131; 10,900 | 11,346; 12,491; 10,602 | 386; 1,595; 757 | 268; 1,926; 1,715 |
| the same, and gates pass `busy` on at once | 8,425; 9,919; 10,032 | 11,123; 12,287; 8,846 | 320; 1,572; 1,003 | 226; 944; 554 |

**No fare is given up below capacity. "No row is worse" is missed on full links:** over the three seeds they give up 2% more, and 14% more where gates pass `busy` on at once, though they serve 10% and 2% more a second.
Their p99 swings from seed to seed in both builds. Why both counts rose was not traced. With jitter on a full processor, those served wait up to 30 ms longer, and a third more are served.

## A start without a snapshot

`large_restart` of the node's examples, with [timers and a disk without a snapshot](../trials/restart-from-the-opening.patch). Both disks have 77 files of changes, and were in memory. Two runs each, in seconds, on eight cores of a busy Xeon.

| | From the opening | From a snapshot |
|---|---|---|
| the balances | 0.2 | 0.6, with the cards |
| reading the cards | **3.5; 4.4** | |
| putting them in the tree | 1.0; 1.3 | |
| the changes, and the log | 1.3; 1.5 | 1.4 |
| all | 6.0; 7.5 | 2.1; 2.1 |
| peak memory, GB | 2.6; 2.4 | 1.7 |

**It is the opening, and not the number of files.** A snapshot is in parts, which eight threads decode. An opening's cards are one list of 0.9 GB with no marks in it. One thread decodes that, and then encodes each card again as an edit of its bucket, at about the same cost.

**Not mended.** With that second half on other threads, it would still take over 4 s on paper. It needs an opening in parts, which is a new format, or a snapshot right after a first start, which has all seven write 1 GB at once.
Only a network that *opens* with millions of cards meets it, such as a recovered one, and only until its first snapshot.
