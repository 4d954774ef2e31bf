#!/usr/bin/env bash
# make_gates.sh RIDGELINE RUST_GATE TYPESCRIPT_GATE OUT: has an earlier release's example gates write their folders.
# All four are absolute paths.
set -euo pipefail
ridgeline=$1 rust=$2 typescript=$3 out=$4 host=127.51.5.1
work=$(mktemp -d)
cd "$work"
trap 'jobs -rp | xargs -r kill; wait; rm -rf "$work"' EXIT

"$ridgeline" init --shards 1 --wallets 10 --merchants 1 --ignore-size --host $host
"$ridgeline" up --ignore-size &
"$ridgeline" status --wait 60
token=$("$ridgeline" token add gate --scope pay) merchant=$("$ridgeline" address m0)
"$ridgeline" gateway --listen $host:8080 &
gateway=$!
sleep 3

tap() {
  local arguments=("http://$host:8080" network/genesis.json)
  RIDGELINE_TOKEN=$2 "$rust" "${arguments[@]}" Rust "$merchant" <<<"$1" || true
  RIDGELINE_TOKEN=$2 node "$typescript" "${arguments[@]}" TypeScript "$merchant" <<<"$1" || true
}
tap "0 250" "$token"
# The barrier jams, so the ride stays owed.
tap "1 250" "$token" >/dev/full
tap "2 300" removed
kill $gateway
wait $gateway
tap "3 250" "$token"
tar --owner 0 --group 0 -cJf "$out" network/genesis.json Rust TypeScript
