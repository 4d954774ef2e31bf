# A false succession wedged a client for good (clients-13)

**How it showed.** A liar showed a client a succession by old keys. The true one never fitted again: a debited fare stayed `unknown`, also
after a restart, and true receipts were called forged.

**Cause.** A lineage only grew, whatever the directory said.

**Fix** (G1). A lineage that passes the epoch of governance's directory with other keys is dropped. One that stops short of it, and that a
peer cannot extend, is fetched again from the shard's first committee. The Rust client keeps each peer's successions apart until they reach the
listed keys. `verify`, in the command and in the SDK, says `unknown` where a false succession of its own could be why a receipt fails.

**Tests.** `…_false_succession…` in `client/tests/governed/old_keys.rs`, and `sdk/typescript/test/liars.test.ts`.

**Cost.** A trial lineage for each peer that is catching the client up. After a lie, the shard's successions are verified again.
