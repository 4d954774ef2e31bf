# One damaged fare killed the TypeScript gate (sdk-2)

**Found by.** An independent tester of the SDKs.

**How it showed.** `RangeError: Invalid time value`, a second after every start.

**Cause.** The gate asked after fares that do not verify, and its warning formatted an expiry beyond the range of `Date`.

**Fix.** It leaves those out, as Rust does. A fare that verifies has an expiry from the gate's own clock.

**Cost.** None.

**Test.** In `crates/client/tests/cases.json`, which both example gates play: "a damaged expiry bars its own card alone".
