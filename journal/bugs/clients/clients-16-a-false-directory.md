# A false directory ended a client, or cut it off for good (clients-16)

**How it showed.** One shard's old keys proved a directory of version 2^64-1. Reads in a faultless shard and of governance then failed,
also after a restart. One that retired shard 999 made the client panic, which ends a gateway.

**Cause.** Any shard's header proved a directory, the highest version won for good, and its shape was not checked.

**Fix** (G1, `client/session/vouching.rs`, the SDK's `trust.ts`). A directory's shape is checked first. A client keeps the last directory
that governance proved, and at most one newer copy from a ledger shard. It drops the copy once governance's shows that its signers have left.
A copy cannot keep it from governance. The Rust client tries the copy's committee of governance and the proven one in turns, and lets no committee
take another shard's links. The SDK takes a copy only if governance's successions bear it out.

An independent review found two copies that still cut the SDK off until a restart: one that retires governance, and one that gives its old
keys a late epoch. The SDK now judges governance's headers without the copy.

**Tests.** `one_shards_old_keys_do_not_cut_…` and `a_false_directory_does_not_crash_a_client` in `client/tests/governed/old_keys.rs`;
`sdk/typescript/test/liars.test.ts`.

**Cost.** A second directory in memory and in the checkpoint, and a question to governance after each burst of changes. While governance
is down, a false copy stays. Governance's own old keys are [clients-17](clients-17-a-new-client-and-old-keys.md).
