#!/usr/bin/env bash
# Installs Ridgeline from the release archive, and with `cargo install --git` from the last commit. Each copy then pays and
# verifies a fare, outside the checkout, and the archive's gates in C, Go and Java each open. Run it from the repository's root. sdk/typescript/test/pack.test.ts tries `npm pack`.
set -euo pipefail

root=$PWD
work=$(mktemp -d)
demo= gateway=
stop() { for it in $gateway $demo; do if kill "$it" 2>/dev/null; then wait "$it" || true; fi; done; demo= gateway=; }
trap 'stop; rm -rf "$work"' EXIT
says() { grep -F "$1" >/dev/null || { echo "FAILED in $PWD: expected \"$1\"" >&2; return 1; }; }

# Usage: try PROGRAM TEXT-OF-ITS-FIRST-PAGE. It leaves a demo running at $url.
try() {
  cd "$(dirname "$1")"
  "$1" init --shards 2 --host "127.$((RANDOM % 254 + 1)).$((RANDOM % 254 + 1)).1" --ignore-size
  mkfifo keyboard
  "$1" demo --port 0 --rate 10 --json <>keyboard >said &
  demo=$!
  until url=$(grep -soP '"url":"\K[^"]+' said); do kill -0 "$demo"; sleep 0.1; done
  "$1" pay --from w5 --to m0 --amount 250 --receipt fare.json --timeout 100
  "$1" verify fare.json | says "paid 250"
  curl -fsS "$url/" | says "$2"
}

archive=$(scripts/dist.sh)
mkdir "$work/unpacked"
tar -xf "$archive" -C "$work/unpacked" --strip-components 1
crates=$(cargo tree --locked --package ridgeline-cli --package ridgeline-c --edges normal,no-proc-macro --prefix none)
for part in $(sed '/^ridgeline-\|^$/d; s/ v/-/; s/ .*//' <<<"$crates" | sort -u) preact @noble/curves "NOTICE.txt of parquet" "LICENSE of aws-lc-sys"; do
  says "$part" <"$work/unpacked/THIRD-PARTY-NOTICES"
done
try "$work/unpacked/ridgeline" main.js
for file in main.js style.css icon.svg; do curl -fsS "$url/$file" | cmp - "$root/web/dist/$file"; done

"$root/sdk/c/build-examples.sh" gate gate/lib gates
token=$(./ridgeline token add gate --scope pay --json | grep -oP '"token":"\K[^"]+')
merchant=$(grep -oP '"payee": *"\K[^"]+' fare.json)
./ridgeline gateway --listen 127.0.0.1:0 --json >gateway.said &
gateway=$!
until url=$(grep -soP '"url":"\K[^"]+' gateway.said); do kill -0 "$gateway"; sleep 0.1; done
for gate in gates/gate-{c,go,java}; do
  # No fare goes unused, so nothing is reported.
  printf '6 250\n%.0s' 1 2 3 | RIDGELINE_TOKEN=$token RIDGELINE_REFUNDS=$url RIDGELINE_REFUNDS_TOKEN=unused \
    "$gate" "$url" network/genesis.json "$gate.state" "$merchant" | says open
done
stop

target=$(dirname "$(dirname "$archive")")
AWS_LC_SYS_NO_JITTER_ENTROPY=1 cargo install --locked --git "file://$root" --rev "$(git -C "$root" rev-parse HEAD)" ridgeline-cli \
  --root "$work/installed" --target-dir "$target"
try "$work/installed/bin/ridgeline" "has no web console"

verifier=$("$work/unpacked/ridgeline" --version | grep -oP 'verifier \S+')
"$work/installed/bin/ridgeline" --version | says "$verifier "
echo "Both have paid a fare, with the $verifier."
