#!/usr/bin/env bash
# Fuzzes a gateway, with a real network and archive behind it, against its own OpenAPI document.
# Usage: scripts/fuzz-gateway.sh PATH-TO-RIDGELINE PYTHON-ENVIRONMENT [options for schemathesis]
set -euo pipefail

binary=$(realpath "$1")
tools=$(realpath "$2")/bin
fuzz=$(realpath "$(dirname "$0")/../crates/gateway/fuzz")
shift 2
work=$(mktemp -d "$(dirname "$binary")/fuzz.XXXXXX")
started=()
clean_up() {
  kill "${started[@]}" 2>/dev/null || true
  wait
  rm -rf "$work"
}
trap clean_up EXIT
cd "$work"

host=127.$((RANDOM % 254 + 1)).$((RANDOM % 254 + 1)).$((RANDOM % 254 + 1))
"$binary" init --shards 2 --wallets 100 --merchants 2 --host "$host" --archive --ignore-size >/dev/null
token=$("$binary" token add fuzzer --scope pay,balance:all,history:all,operate)
export RIDGELINE_LOG=warn
for service in up archive "gateway --riders --listen $host:8080 --archive network/archive.index"; do
  # shellcheck disable=SC2086
  "$binary" $service >/dev/null &
  started+=($!)
done

pay() { "$binary" pay --to m0 --reference a --timeout 100 --json "$@"; }
pay --from w0 --amount 250 --save-transfer paid.json >paid.out
pay --from w1 --amount 18446744073709551615 --save-transfer declined.json >declined.out || [ $? = 3 ]
"$binary" keygen card.key >card.out
card=$("$binary" card issue -q --owner w0 --key "$(cat card.out)" --limit 300 --save-operation issued.json --timeout 100)
debit() { "$binary" debit --account w0 --under "$card" --signer card.key --to m0=200 --to m1=50 --timeout 100 "$@" >/dev/null; }
debit --reference a --save-operation debited.json
debit --reference b --save-operation denied.json || [ $? = 3 ]
"$binary" hold --signer w0 --key "$(cat card.out)" --amount 9 --valid-for 20s --save-operation held.json --timeout 100 >/dev/null
"$binary" history m0 --timeout 100 >/dev/null

RIDGELINE_FUZZ_REAL=$("$tools/python" - <<'PYTHON'
import datetime, glob, json
read = lambda name: json.load(open(name))
receipts = [read("paid.out"), read("declined.out")]
operations = [read(f"{name}.json") for name in ["issued", "debited", "denied", "held"]]
print(json.dumps({
    "path": {
        "address": [receipts[0]["payer"], receipts[0]["payee"]],
        "id": [it["id"] for it in receipts + operations],
        "shard": ["0", "1", "gov"],
        "day": [datetime.datetime.now(datetime.timezone.utc).date().isoformat()],
    },
    "token": open(glob.glob("network/client/read-token-*")[0]).readline().strip(),
    "/v1/operations": [it["signed"] for it in operations],
    "/v1/transfers": [read(name)["signed"] for name in ["paid.json", "declined.json"]],
}))
PYTHON
)
export RIDGELINE_FUZZ_REAL SCHEMATHESIS_HOOKS=$fuzz/hooks.py PYTHONDONTWRITEBYTECODE=1 NO_PROXY=$host no_proxy=$host
"$tools/st" --config-file "$fuzz/schemathesis.toml" run "http://$host:8080/openapi.json" --wait-for-schema 60 \
  --header "Authorization: Bearer $token" --checks all --request-timeout 60 "$@"

# None of them has died of it.
for pid in "${started[@]}"; do kill -0 "$pid"; done
