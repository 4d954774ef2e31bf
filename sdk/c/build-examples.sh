#!/usr/bin/env bash
# build-examples.sh SDK LIBRARY_FOLDER OUT: lints the examples of SDK, and builds them as OUT/gate-c, gate-go and gate-java.
# SDK is sdk/c, or the folder `gate` of a release archive. Run `make c-tools` first.
set -euo pipefail
source "$(dirname "$0")/../../target/c/tools/env"
mkdir -p "$3"
sdk=$(realpath "$1") lib=$(realpath "$2") out=$(realpath "$3")
link=("-L$lib" "-Wl,-rpath,$lib")

for source in "$sdk/examples/gate.c" "$(dirname "$0")/tests/calls.c"; do
  cc -std=c11 -O2 -Wall -Wextra -Wpedantic -Werror "-I$sdk/include" "-I$tools/conda/include" "$source" "${link[@]}" \
    "-L$tools/conda/lib" "-Wl,-rpath,$tools/conda/lib" -lridgeline_gate -lcrypto -pthread -o "$out/$(basename "$source" .c)-c"
done

cd "$sdk/examples/go"
# Go's cache does not see a header change, so the flags do.
export CGO_ENABLED=1 CC=cc CGO_LDFLAGS="${link[*]}" GOFLAGS=-buildvcs=false
export CGO_CFLAGS="-O2 -I$sdk/include -DHEADER=$(cksum <"$sdk/include/ridgeline_gate.h" | cut -d' ' -f1)"
gofmt -d . | { ! grep ''; }
go vet
go build -o "$out/gate-go"

cd "$sdk/examples/java"
java -jar "$tools/google-java-format.jar" --dry-run --set-exit-if-changed ./*.java
javac --release 17 -Xlint:all,-serial -Werror -cp "$tools/jna.jar" -d "$out/classes" ./*.java
java=("$(command -v java)" -cp "$tools/jna.jar:$out/classes" "-Djna.library.path=$lib" Gate)
printf '#!/bin/sh\nexec %s "$@"\n' "${java[*]@Q}" >"$out/gate-java"
chmod +x "$out/gate-java"
