# Everyone checks every signature again

**The problem.** Rule S9 had each follower check a third of a block's signatures before it voted
([shares.md](shares.md)). It made rush hour fit one slow machine. It also meant that a lock could hold a forgery, and five
other places had to allow for that: taking a lock, opening a view, executing anything but payments, the pool, and a
rescue's testimony. An independent review found a sixth. A lock below the final block had no block left to check, and two
liars and one restart made a forged payment final. Three liars could spend anyone's money without any bug at all.

| Option | Why or why not |
|---|---|
| mend the sixth place, and keep S9 | the review tried it, and its stories pass. But the argument for S9 stays one that every later change must keep true |
| **every validator checks every signature before it votes** | chosen: no invalid block gets an honest vote, and nothing else needs to know about forgeries |

The machine that S9 was made for only stands in for a fleet. There, a validator checks 1,250 signatures a second.

**A wrong guess.** We thought that removing S9 was enough to make forging take five liars. Writing that sentence down showed
that it was false. Three reports choose a view's start (S5), and the start was fetched on trust, so three liars could name
a forged block there. A validator now checks the blocks of a start that it has not voted for (S6).

## What it costs

Rush hour for 30 s on one machine of 32 cores, with a new seed for each run. The commits took turns, and every answer was
checked. "Never" means that more than 1% of fares got no receipt in time.

    benchmarks/rush.py short --seed 7                  # and with --rtt-ms 20

| AMD EPYC without IFMA | p50 ms | p99 ms | Validators' CPU, µs a fare | Busy cores |
|---|---|---|---|---|
| `14deb05`, with S9 | 40, 32, 31 | 129, 62, 58 | 339, 330, 327 | 22 to 24 |
| `375c8d5`, without | 183, 141, 441 | 1,111, 661, never | 431, 429, 421 | 28 to 29 |
| `14deb05`, 20 ms round trips | 105, 88, 82 | 291, 292, 158 | 388, 385, 388 | 25 to 26 |
| `375c8d5`, 20 ms round trips | 246, 215, 349 | 1,166, 664, never | 431, 429, 429 | 27 to 28 |

The host took time from the first run of `14deb05` and the last of `375c8d5`. **This machine no longer holds rush hour.** The
CPU figures understate the cost, since the full machine makes about half as many blocks.

| Intel Xeon with IFMA, 20 ms round trips | p50 ms | p99 ms | Validators' CPU, µs a fare | Busy cores |
|---|---|---|---|---|
| `14deb05` | 63, 64, 64 | 84, 84, 84 | 330, 331, 333 | 22 |
| `b48570e`, without S9 and with the review's other mends | 75, 76, 93 | 117, 128, 195 | 385, 386, 394 | 25 to 26 |

That is 17% more CPU, and every fare got its receipt. Two simulator seeds ran on one core, at the lowest priority, during the second
run of `b48570e`. We do not know why the third was worse.

## Evicting a forger

An honest leader checks every signature, so a signed proposal with a forgery proves that its leader is Byzantine.

| How governance learns of it | Why or why not |
|---|---|
| a Merkle root over a block's entries, so that the proof is one entry and a path | about 1 KB, and one witness is enough. But every fare pays for a tree that only a forger needs. And it cannot prove a forged slice, whose keys depend on the receiver's state. Not built |
| the whole proposal in governance's log | up to 2 MiB, in a log of 4 KB reports |
| **members pass the proposal to each other, and governance takes the word of three** | chosen: it costs a fare nothing, covers slices too, and is how governance believes everything else (G4) |

Passing it on matters: a leader that shows its forgery to one follower is still convicted by all. Judging a proposal takes
up to 8,192 checks, so a member is heard against each other member once an epoch. A forged slice is judged only by those
who hold the block's parent. Anyone else might use the wrong keys, and convict an honest leader.
