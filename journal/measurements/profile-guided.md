# A profile-guided build was slower

**The problem.** The profile of a validator is flat, and its code is [cold at each wake-up](../decisions/cold-code.md), which is where a compiler's guidance by a profile usually helps.
We expected a gain. **It cost 3 to 7% more CPU, so there is no such build.**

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

That profile optimizes less than a release does, so a release may gain less. It was not built, and nor were the kernels guided again to see whether they were the cause.

## The script

It took seven minutes, with `llvm-profdata` 22.1.2, and was in `scripts/`.

```bash
#!/usr/bin/env bash
# A release build that is guided by a profile of the lab's own load. It leaves the programs where `make build` does.
# It needs the llvm-profdata of rustc's LLVM: `rustup component add llvm-tools`, or name one in LLVM_PROFDATA.
set -euo pipefail
cd "$(dirname "$0")/.."
target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
work=$target/pgo
profdata=${LLVM_PROFDATA:-$(dirname "$(rustc --print target-libdir)")/bin/llvm-profdata}
command -v "$profdata" >/dev/null || {
  echo "$profdata is missing. Run \`rustup component add llvm-tools\`, or set LLVM_PROFDATA ($(rustc -vV | tail -1))." >&2
  exit 1
}

# A mapped file of counts has no room for profiles of values, and llvm-profdata calls it truncated if it expects them.
build() {
  local flags=("$@" -Cllvm-args=-disable-vp)
  CARGO_ENCODED_RUSTFLAGS=$(IFS=$'\x1f'; echo "${flags[*]}") \
    cargo build --release --locked --package ridgeline-cli --package ridgeline-lab
}

# The lab kills its validators, so each keeps its counts in a mapped file (%c) and does not wait to exit.
rm -rf "$work/counts"
CARGO_TARGET_DIR=$work build "-Cprofile-generate=$work/counts" -Cllvm-args=-runtime-counter-relocation
train() {
  LLVM_PROFILE_FILE="$work/counts/%p%c.profraw" "$work/release/ridgeline-lab" run --out "$work/run" --seconds 10 "$@"
}

# Rush hour's load on a few shards, far apart and then close, healthy and with a seat down and a leader lost.
shards=$(($(nproc) / 4 + 2))
printf 'at_ms,action,shard,validators,arg\n4000,kill,all,leader,\n7000,restart,all,faulted,\n' >"$work/faults.csv"
train --shards "$shards" --rtt-ms 20 --set shortest_block_interval_ms=30 --faults "$work/faults.csv"
train --shards 2 --gateways 1 --gates 500

# Cargo does not see a profile change, so the name does.
"$profdata" merge --output "$work/merged" "$work/counts"
profile=$work/$(sha256sum <"$work/merged" | cut -c1-16).profdata
mv "$work/merged" "$profile"
rm -rf "$work/counts" "$work/run"
build "-Cprofile-use=$profile"
```
