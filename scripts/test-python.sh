#!/usr/bin/env bash
# test-python.sh RIDGELINE WHEELS: installs the Python SDK's wheel outside the checkout, and runs its tests and the example's there.
set -euo pipefail
REPO=$(realpath "$(dirname "$0")/..") RIDGELINE=$(realpath "$1")
export REPO RIDGELINE
away=$(mktemp -d)
trap 'rm -rf "$away"' EXIT
python3 -m venv "$away/venv"
"$away/venv/bin/pip" install --quiet --no-index "$2"/*.whl
cd "$away"
venv/bin/python -B -m unittest discover --start-directory "$REPO/sdk/python/tests"
venv/bin/python -B -m unittest discover --start-directory "$REPO/examples/scheme"
