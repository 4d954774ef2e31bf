#!/usr/bin/env bash
# side-by-side.sh TARGET...: makes them all, whichever fail, and ends with each runner's summary.
# A target's output comes in one piece, when it has ended. On a small machine they take turns, and it comes at once.
set -uo pipefail
cd "$(dirname "$0")/.."
mkdir -p target
log=target/tests.log

jobs=--jobs=1
[ "$(nproc)" -ge 8 ] && jobs=--jobs
make --no-print-directory --keep-going --output-sync=target "$jobs" ONE_BUILD=1 "$@" 2>&1 | tee "$log"
status=$?

printf '\n==== After %d min %d s; all of the above is in %s ====\n' $((SECONDS / 60)) $((SECONDS % 60)) "$log"
grep -aE -e '^make.*\*\*\*|^SKIPPING' -e '^Proved of |IS NOT PROVED' -e '^seed .* FAILED|^It took .* threads' -e '^deploy: ' \
  -e '^Ran [0-9]+ tests? in |^OK( |$)|^FAILED \(' -e '^ℹ (tests|pass|fail|skipped) ' -e '^test result: .* [1-9][0-9]* (passed|failed)' "$log"
# nextest lists its failures after its summary.
sed -n '/^ *Summary \[/,/^[^ ]/{/^ /p}' "$log"
# Last of all, why they failed: a reader of a long log may be shown only its end.
if [ "$status" != 0 ]; then
  { grep -aE '^(FAIL|ERROR): |^[A-Za-z_.]*(Error|Exception|Expired)\b|^ *A service had ended' "$log" | head -n 6
    sed -n '/^✖ failing tests:/,/^make/p' "$log" | grep -aA2 '^✖ .*ms)$' | head -n 9
    grep -aA2 "^ *thread '.* panicked at " "$log" | grep -av 'stack backtrace:' | head -n 12
  } | cut -c1-300
fi
exit "$status"
