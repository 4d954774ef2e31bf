# A flat profile

**The problem.** Rush hour took three quarters of the machine, and waits rise tenfold above four fifths. So every fault that
added work showed in the slowest 1%, and each core saved would count twice. But no part of the profile stood out: signatures 30%,
executing and hashing 35%, sockets and the disk 17%. A validator runs for a millisecond in every twenty, and each time finds its
data and its code gone from the caches.

## Executing (`aa800ae`)

None of these changes a format.

| What | Why it cost |
|---|---|
| SHA-256's padding is ours, around the library's compression | Most inputs are one or two blocks, and the library's buffering was a fifth of the hashing |
| The tree's nodes are in an `Arc` without a weak count | The standard one asks whether a node is shared by an atomic exchange, twice at every level of a path |
| Keys and hashes are compared by their first word | Each comparison was a call of `memcmp` |
| The memory of transfers is read ahead for a whole block, under a cheaper keyed hash | Two cache misses for each fare, one after another |

`cargo run --release -p ridgeline-chain --example rush_hour 32 40`, in turn, on a busy Xeon. µs to execute a fare:

| | Before | After |
|---|---|---|
| cold caches | 15.9, 14.9 | 12.8, 11.5 |
| warm | 12.1, 12.5 | 9.9, 9.4 |

We did not time the four apart.

## Compiling

Rush hour for 15 s on 32 Xeon cores with IFMA, one run each. The pacer spends what is saved on closer blocks, so read the last
two columns together.

| | Build | p99 ms | CPU µs a fare | Blocks |
|---|---|---|---|---|
| `630f920` | 1:50 | 49 | 323 | 34,881 |
| `0006685`: the above, and [reads of old versions](versions.md#reads) | | 42 | 304 | 37,043 |
| **the same, one codegen unit a crate** (chosen) | 2:47 | 37 | 303 | 40,433 |
| the same, and link-time optimization of the whole | 4:31 | 42 | 301 | 36,944 |

The last two are within this machine's noise, so we took the quicker build. On a slow EPYC without IFMA, which could not hold
the rate before, the three steps gave p99 1,099, 338 and 73 (whole-program), and in another round 1,054, 334 and 249; in the first
round its host starved all three.

## Not taken

- **Hashing sixteen messages at once.** A young library does 61 ns a node against 133 in full batches, and 93 in batches of eight. But
  the tree would have to be sealed level by level through a plan, and on paper 3% of the whole is left. Built later: [hashing-in-lanes.md](hashing-in-lanes.md).
- **Compiling for x86-64-v3.** The portable verifier gained 3%, which is not worth a binary that dies on an old host.
- **Remembering validators' decompressed keys,** for the portable verifier. On paper 2 to 3%.

**What is left without IFMA is signatures:** 12.2 of 26.7 busy cores, with one follower silent. A second round doubles each
follower's share (S9). If a block named the silent seats, the others could check three fifths instead of two thirds, or half with
two silent; and a slice could carry three validators' word that its block is final, instead of seven votes. Both change formats.

**A wrong guess:** we expected 6% from all this, and little change in the waits. Twice the load went from p99 1,072 ms to 60,
because that case had been just over the edge.
