#!/usr/bin/env bash
# tools.sh FOLDER: installs there what the examples need and this machine lacks. It writes FOLDER/env, for scripts to source.
set -euo pipefail
mkdir -p "$1"
tools=$(realpath "$1")

is_at_least() { [ "$(printf '%s\n' "$1" "$2" | sort -V | head -1)" = "$1" ]; }
missing=()
is_at_least go1.21 "$(go env GOVERSION 2>/dev/null)" || missing+=(go-nocgo)
is_at_least "javac 17" "$(javac -version 2>/dev/null)" && command -v mvn >/dev/null || missing+=(openjdk=21 maven)
cc -E -include openssl/evp.h - </dev/null &>/dev/null || missing+=(openssl)

echo "tools=${tools@Q}" >"$tools/env.new"
if [ ${#missing[@]} -gt 0 ]; then
  command -v micromamba >/dev/null || {
    echo "The examples of sdk/c need Go 1.21, Java 17 with Maven, and OpenSSL's headers; or micromamba, to install them." >&2
    exit 1
  }
  micromamba create --quiet --yes --prefix "$tools/conda" --channel conda-forge "${missing[@]}"
  echo 'export PATH=$tools/conda/bin:$PATH' >>"$tools/env.new"
  [ ! -d "$tools/conda/lib/jvm" ] || echo 'export JAVA_HOME=$tools/conda/lib/jvm' >>"$tools/env.new"
fi
source "$tools/env.new"
# conda-forge's Java has a list of authorities of its own, which lacks any that this machine has added.
authorities=/etc/ssl/certs/java/cacerts
[ ! -r $authorities ] || export MAVEN_OPTS="-Djavax.net.ssl.trustStore=$authorities ${MAVEN_OPTS:-}"
for jar in net.java.dev.jna:jna:5.19.1 com.google.googlejavaformat:google-java-format:1.28.0:jar:all-deps; do
  mvn --quiet --batch-mode "-Dmaven.repo.local=$tools/maven" org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy \
    "-Dartifact=$jar" "-DoutputDirectory=$tools" -Dmdep.stripVersion -Dmdep.stripClassifier -Dmdep.overWriteReleases
done
mv "$tools/env.new" "$tools/env"
