#!/usr/bin/env bash
# guided.sh compiles through this, which leaves `lanes` unguided. The training runs one processor's kernels, and so the
# others would be compiled as cold code.
command=()
for word; do
  [[ ${CARGO_CRATE_NAME:-} == ridgeline_lanes && $word == -Cprofile-* ]] || command+=("$word")
done
exec "${command[@]}"
