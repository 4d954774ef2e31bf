#!/usr/bin/env bash
# A release build that is guided by a profile of the lab's own load. It leaves both programs and the profile in
# target/guided, and passes its arguments to Cargo. With GUIDE=FILE it does no training, and so repeats an earlier build.
# journal/measurements/profile-guided.md has what it gains.
set -euo pipefail
cd "$(dirname "$0")/.."
out=$(realpath -m "${CARGO_TARGET_DIR:-target}/guided")
work=$out/work
host=$(rustc --print host-tuple)
built=$work/$host/release
options=("$@")

# A mapped file of counts has no room for profiles of values. Naming the target keeps the flags from build scripts.
build() {
  local flags=("$@" -Cllvm-args=-disable-vp)
  CARGO_ENCODED_RUSTFLAGS=$(IFS=$'\x1f'; echo "${flags[*]}") RUSTC_WORKSPACE_WRAPPER=$PWD/scripts/guided-rustc.sh \
    cargo build --release --locked --target "$host" --target-dir "$work" --bin ridgeline --bin ridgeline-lab "${options[@]}"
}

# The lab kills its validators, so each keeps its counts in a mapped file (%c) and does not wait to exit.
play() {
  LLVM_PROFILE_FILE="$work/counts/%p%c.profraw" "$built/ridgeline-lab" run --out "$work/run" "$@"
  rm -r "$work/run"
}

train() {
  local profdata=${LLVM_PROFDATA:-$(dirname "$(rustc --print target-libdir)")/bin/llvm-profdata}
  command -v "$profdata" >/dev/null || rustup component add llvm-tools || {
    echo "$profdata is missing. Set LLVM_PROFDATA to one of this compiler's ($(rustc -vV | tail -1))." >&2
    exit 1
  }
  rm -rf "$work/counts" "$work/run"
  build "-Cprofile-generate=$work/counts" -Cllvm-args=-runtime-counter-relocation

  # Rush hour's load on a few shards: far apart, with each leader lost for a while; and then close, with cards.
  printf 'at_ms,action,shard,validators,arg\n9000,kill,all,leader,\n11000,restart,all,faulted,\n' >"$work/faults.csv"
  play --shards 4 --wallets 400000 --seconds 14 --rtt-ms 20 --faults "$work/faults.csv" --gateways 2 --gates 500 --https \
    --set shortest_block_interval_ms=30 --set verify_threads=0
  play --shards 2 --wallets 200000 --seconds 6 --cards --gateways 1 --gates 500
  "$profdata" merge --output "$work/merged" "$work/counts"
  rm -r "$work/counts" "${work:?}/$host"
}

mkdir -p "$work"
if [ -n "${GUIDE:-}" ]; then cp "$GUIDE" "$work/merged"; else train; fi

# Cargo does not see a profile change, so its name does.
profile=$work/$(sha256sum <"$work/merged" | cut -c1-16).profdata
mv "$work/merged" "$profile"
build "-Cprofile-use=$profile"
mv "$built/ridgeline" "$built/ridgeline-lab" "$out"
mv "$profile" "$out/ridgeline.profdata"
rm -r "$work"
echo "The guided programs are in $out."
