#!/usr/bin/env bash
# Prints the licences and notices of all that is built into the release archive. Run it from the repository's root.
set -euo pipefail

version=0.9.3
tools=target/cargo-about-$version
[ -x $tools/bin/cargo-about ] || cargo install --quiet --locked --features cli --root $tools cargo-about@$version
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

cat >"$work/about.toml" <<TOML
$(sed -n 's/^allow = /accepted = /p' deny.toml)
targets = ["$(rustc --print host-tuple)"]
ignore-build-dependencies = true
ignore-dev-dependencies = true
private = { ignore = true }
TOML
# A line "@ PREFIX MANIFEST" asks for a crate's own files: its NOTICE, as Apache-2.0 demands, and a licence that cargo-about
# has not recognized, since the standard text names no copyright holder.
cat >"$work/all.hbs" <<'TEMPLATE'
{{#each licenses}}

==== {{{name}}}:{{#each used_by}} {{{crate.name}}}-{{{crate.version}}}{{/each}}

{{{text}}}
{{#unless source_path}}{{#each used_by}}
@ LICENSE {{{crate.manifest_path}}}
{{/each}}{{/unless}}
{{/each}}
{{#each crates}}
@ NOTICE {{{package.manifest_path}}}
{{/each}}
TEMPLATE
show() { printf '\n==== %s\n\n' "$1" && cat "$2"; }

cargo fetch --quiet --locked
# The library for C has no crate that the program lacks. scripts/test-dist.sh checks that.
$tools/bin/cargo-about generate --frozen --fail --config "$work/about.toml" --manifest-path crates/cli/Cargo.toml \
  --output-file "$work/all" "$work/all.hbs"

echo "Ridgeline is built with the software below, and with Rust's standard library, which is under the MIT licence."
grep -v '^@ ' "$work/all"
grep '^@ ' "$work/all" | sort -u | while read -r _ prefix manifest; do
  for file in "${manifest%/*}/$prefix"*; do
    [ ! -f "$file" ] || show "${file##*/} of $(basename "${manifest%/*}")" "$file"
  done
done
if command -v npm >/dev/null; then
  npm ls --workspace web --omit dev --all --parseable | grep -oP '/node_modules/\K(?!@ridgeline/).*' | while read -r package; do
    show "In the web console: $package" "node_modules/$package"/LICENSE*
  done
fi
