#!/usr/bin/env bash
# Fuzzes each target (or those named) for SECONDS, JOBS at a time, and prints how often each ran. `make fuzz` calls it.
# An input that breaks one is left in fuzz/found/TARGET, where `cargo test` replays it from then on.
#
#     scripts/fuzz.sh SECONDS JOBS [TARGET...]
set -euo pipefail
cd "$(dirname "$0")/.."
seconds=$1 jobs=$2
shift 2
[ $# -gt 0 ] || set -- liars government signatures snapshot session proofs text wire log opening table

cargo +nightly --version >/dev/null 2>&1 || rustup toolchain install nightly --profile minimal
cargo fuzz --version >/dev/null 2>&1 || cargo install cargo-fuzz --locked
# The code is safe Rust, so a sanitizer would only slow it down. Overflow checks and assertions are on.
work=${CARGO_TARGET_DIR:-target}/fuzzer
CARGO_PROFILE_RELEASE_LTO=off cargo +nightly fuzz build --sanitizer none --features libfuzzer --target-dir "$work" --codegen-units 16

fuzz_one() {
    mkdir -p "$work/corpus/$1" "fuzz/found/$1"
    RIDGELINE_FUZZ=$1 RIDGELINE_SEEDS=$work/corpus/$1 "$work"/*/release/fuzzer "$work/corpus/$1" \
        -max_total_time="$seconds" -timeout=60 -rss_limit_mb=2048 -print_final_stats=1 -report_slow_units=60 \
        -artifact_prefix="fuzz/found/$1/" 2>"$work/$1.log" && verdict=ok || verdict="FAILED: see $work/$1.log"
    runs=$(sed -n 's/^stat::number_of_executed_units: *//p' "$work/$1.log")
    edges=$(grep -o 'cov: [0-9]*' "$work/$1.log" | tail -1)
    printf '%-11s %11s runs %6s edges  %s\n' "$1" "$runs" "${edges#cov: }" "$verdict"
    [ "$verdict" = ok ]
}
export -f fuzz_one
export work seconds
printf '%s\n' "$@" | xargs -P "$jobs" -I{} bash -c 'fuzz_one {}'
