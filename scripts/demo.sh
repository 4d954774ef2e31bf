#!/usr/bin/env bash
# Makes a network that suits this machine, pays some fares, audits it, and runs it with riders and the web console.
# It leaves nothing behind. Away from a terminal, it kills a leader and ends by itself.
# Usage: scripts/demo.sh PATH-TO-RIDGELINE FOLDER-OF-THE-CONSOLE
set -euo pipefail

binary=$(realpath "$1")
console=$(realpath -m "$2")
# Beside the build, so that the validators sync to a real disk and not to a /tmp in memory.
work=$(mktemp -d "$(dirname "$binary")/demo.XXXXXX")
up=
clean_up() {
  if [ -n "$up" ] && kill "$up" 2>/dev/null; then wait "$up" || true; fi
  rm -rf "$work"
}
trap clean_up EXIT
cd "$work"

say() { printf '\n# %s\n' "$*"; }
run() { printf '$ ridgeline %s\n' "$*"; "$binary" "$@"; }
# Runs a command that must exit with the given code.
expect() {
  local wanted=$1 code=0
  shift
  run "$@" || code=$?
  echo "(exit code $code)"
  [ "$code" = "$wanted" ]
}

shards=$(($(nproc) / 2))
shards=$((shards < 3 ? 3 : shards > 16 ? 16 : shards))
# A loopback address of its own, so that no port is in use.
host=127.$((RANDOM % 254 + 1)).$((RANDOM % 254 + 1)).$((RANDOM % 254 + 1))

say "A network for this machine: each shard has seven validators, and each validator is a process."
run init --shards "$shards" --wallets $((shards * 50000)) --merchants 100 --standbys 3 --policy dead_after_ms=10000 --host "$host" --fit --archive
# With its key there, `up` and `demo` run the archive.
mkdir network/archives
mv network/archive.key network/archives/
echo '$ ridgeline up &'
"$binary" up &
up=$!
until "$binary" status --wait 2 --timeout 5 >/dev/null; do kill -0 "$up"; done
run status --wait 60

say "Riders tap. Each receipt is verified by the client, against the genesis alone."
run pay --from w0 --to m0 --amount 250 --reference "gate-12" --receipt fare.json
run pay --from w1 --to m0 --amount 250
run pay --from w2 --to m0 --amount 400

say "The merchant opened with 100,000,000. A read includes every fare seen final, whichever shard it came from."
run balance m0

say "A rider without the money gets a final no."
expect 3 pay --from w3 --to m0 --amount 1000000

say "A transfer that is sent twice is paid once: the same receipt comes back."
run pay --from w4 --to m1 --amount 300 --save-transfer transfer.json
run pay --resend transfer.json

say "No money was made or lost."
run audit

say "Stop every validator. The first receipt still verifies, offline."
kill "$up"
wait "$up"
up=
run verify fare.json

say "Start them again from their folders, now with a gateway and a crowd of riders."
options=(--rate $((shards * 50)))
if [ -f "$console/main.js" ]; then
  options+=(--console "$console")
  if [ -t 0 ] && [ -t 1 ] && [ -n "${DISPLAY:-}${WAYLAND_DISPLAY:-}" ]; then options+=(--open); fi
fi
if ! { [ -t 0 ] && [ -t 1 ]; }; then options+=(--unattended); fi
run demo "${options[@]}"
