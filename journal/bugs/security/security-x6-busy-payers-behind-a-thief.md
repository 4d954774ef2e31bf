# A stolen access key shut out the busy payers of other keys (security-x6)

**How it showed.** An independent review attacked security-x1 in the pool itself. While a thief had riders waiting, 1 of 100 transfers of another
key's busy payer was taken in that key's turns. Fares that cannot be paid count as a busy payer's, so they got no "declined". When the thief's own busy
payers had filled their third of the pool, 1 of 500 of the other key's got in.

**Cause.** Keys took turns only for riders. All busy payers shared one queue, which had one limit, and was served only when no rider of any key waited.

**Fix.** Each key has its own queue of them, and gives its turn to that when it has no rider waiting. For a key that has fewer than 1,024 in
it, the limits are twice as high. With one key, the order and the limits are as before.

**Tests.** Three in `crates/validator/src/pool/mod.rs`. Two fail without the fix, and the third keeps riders first within a key.

**Cost.** On a full shard, one key's busy payer now takes turns with another key's riders. With many keys, busy payers may fill two thirds of the pool.
