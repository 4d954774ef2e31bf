# A profile-guided build

**[`make guided`](#make-guided) saves 5 to 11% of the validators' CPU.** The first attempt, which also guided the verifier's kernels, was slower.

**The problem.** The profile of a validator is flat, and its code is [cold at each wake-up](../decisions/cold-code.md), which is where a compiler's guidance by a profile usually helps.
We expected a gain. **At first it cost 3 to 7% more CPU.**

`2e2547a`, plain and guided in turn, on a 32-core EPYC with AVX2. The load was 32 shards, 6,400,000 wallets and 40,000 fares a second for 12 s, with 20 ms round trips and blocks
fixed 30 ms apart. Each run passed the checker, paid every fare, and changed no view.

| | Plain | Guided |
|---|---|---|
| validators' µs a fare | 516, 506, 497 | 534, 535, 530 |
| the gates' µs a fare | 47, 47, 45 | 44, 44, 45 |
| p50, ms | 65, 59, 56 | 65, 65, 58 |
| p99, ms | 96, 83, 77 | 102, 106, 89 |
| busy cores | 24.4, 23.4, 22.0 | 24.6, 24.7, 23.2 |
| `lone-shard`, one run: held at p99 <= 100 | 30,000 | 20,000 |

One run each of `front_bench --shards 8 --rate 40000 --seconds 6 --gateway "ridgeline gateway --cores 4"`, with TLS:

| | Plain | Guided |
|---|---|---|
| paid a second | 39,392 | 39,394 |
| p50; p99, ms | 52; 177 | 51; 77 |
| of which the gateway adds | 9; 110 | 7; 7 |
| the gateway's µs a fare; cores | 92; 3.6 | 95; 3.7 |
| the validators' µs a fare | 210 | 238 |

So one gateway on four cores just carries 40,000 a second, and has nothing to spare.

## What failed on the way, and what is not known

- The lab kills its validators, so they keep their counts in mapped files. `llvm-profdata` called every one of those truncated, until profiles of values were turned off.
  So this build does not turn common indirect calls into direct ones.
- We did not profile the guided build, and do not know where it loses. One guess is that it compiles [the verifier's kernels](../decisions/lanes.md) worse. Leaving that crate unguided is the next thing to try.
- A kernel for a processor other than the trainer's is never run, and so would be compiled as cold code.

## Tried again, with the kernels unguided

A `RUSTC_WORKSPACE_WRAPPER` gave the script's flags to every crate of ours but `lanes`, and to no dependency. The training was 12 s of 4 healthy shards. Both builds were `--profile measure`, and half of
the followers of 4 shards ran each, on a Xeon ([the method](../decisions/warm-blocks.md#by-other-methods)). The guided followers cost **3.8% less with IFMA, and 5.8% less with AVX2 forced,** in one run each.

That profile optimizes less than a release does, so we guessed, wrongly, that a release would gain less. The kernels were not guided again to see whether they were the cause.

## `make guided`

`scripts/guided.sh` guides every crate but `lanes`, dependencies included. It trains for 20 s: on 4 far shards that lose their leaders, and on 2 near ones behind a gateway.
It is not the default, since it compiles twice, needs `llvm-profdata`, and runs a network. With six jobs on a busy machine it took 11.5 minutes, and 65 of processor time.

The guided release of `4d19ca56` (built without line tables) and the plain one of `68d7ec1c`, whose validators are the same, ran side by side on four cores of a busy Xeon.
Each had 2 shards and 400,000 wallets, for 11 s, with 20 ms round trips and blocks set 35 ms apart. Every run passed the checker. Plain → guided, in µs a fare:

| | Validators | Gain | The gates |
|---|---|---|---|
| IFMA | 380 → 348; 378 → 344; 366 → 333; 401 → 368 | 8 to 9% | 64 → 58; 62 → 56; 63 → 56; 66 → 61 |
| AVX2, forced | 383 → 354; 409 → 390; 406 → 362 (\*); 394 → 372 | 5 to 11% | 58 → 55; 65 → 61; 60 → 54; 60 → 56 |

(\*) The guided network made 7% fewer blocks. In the other pairs the two were within 2%.

The training ran with IFMA, and its load is much like the measured one. No EPYC, packed rush hour or lone shard was measured here.

## In the release

`make dist` now ships this build. Its training goes through gateways with TLS, and has cards. On a 32-core EPYC without IFMA, beside two other builds, it took nine minutes.
In three pairs it took 9% less than the plain release in the validators, 11% less in the gateways and 6 to 8% less in the gates. [cheap-blocks.md](../decisions/cheap-blocks.md#all-together) has the runs.

The training depends on timing, so no two profiles are alike. The profile (18 MB) is left beside the archive, and `make dist GUIDE=FILE` builds from it without training.
We have not run that, nor compared two such builds byte for byte.
