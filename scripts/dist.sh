#!/usr/bin/env bash
# Builds the release archive, and prints its path. Run it from the repository's root.
set -euo pipefail

target=${CARGO_TARGET_DIR:-target}
features=
if command -v npm >/dev/null; then
  make --no-print-directory console >&2
  features=ridgeline-cli/console
fi
mkdir -p "$target/dist"
scripts/notices.sh >"$target/dist/THIRD-PARTY-NOTICES"
scripts/guided.sh --features "$features" >&2
make --no-print-directory library >&2

read -r _ version _ <<<"$("$target/guided/ridgeline" --version)"
name=ridgeline-$version-$(uname -m)-linux
tar --create --gzip --file "$target/dist/$name.tar.gz" --owner 0 --group 0 --transform "s,^sdk/c/,gate/,;s,^lib,gate/lib/lib,;s,^,$name/," \
  LICENSE CHANGELOG.md sdk/c/{README.md,include,examples} -C "$(realpath "$target")" -C guided ridgeline -C ../wheel libridgeline_gate.so \
  -C ../dist THIRD-PARTY-NOTICES
cp "$target/guided/ridgeline.profdata" "$target/dist/$name.profdata"
[ -n "$features" ] || echo "This build has no web console, which needs Node.js 20.19 or later, with npm." >&2
realpath "$target/dist/$name.tar.gz"
