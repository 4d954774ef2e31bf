# A validator went on signing though it could not note a change of keys (money-x39)

**How it showed.** By reading, in an independent review. With a folder in the place of `acquaintances.new`, or no room for that file, a node logged a warning. It then sent its attestations, and let its votes go.

After a restart it would know nothing of the change, though it had signed on the strength of it. The fixes of [money-x24](money-x24-catching-up-by-old-keys.md) and
[money-x32](money-x32-an-emptied-validator-attests-a-false-branch.md) rest on that file, and the tests of money-x32 make money once it is forgotten. No test plays both halves in one run.

**Cause.** The file began as a list of whom to ask, which may be lost. Safety came to rest on it later. Nor was its folder synced after the rename, so a power cut could bring the old file back.

**Fix** (X5, `node/acquaintances.rs`, `node/shell.rs`). The write ends with a sync of the folder, and comes before all that follows it. If it fails, the validator stops, as when a write of its log fails.

On a full disk it waits instead, and tries again in every turn: only a validator that runs can hear from an archive what it may drop (N3). Meanwhile it sends no slice or attestation, and no write counts as synced, so no new vote leaves.

**Tests.** Both in `node/tests/sockets/acquaintances.rs` fail without the fix. None cuts the power after the rename.

**Cost.** One more sync when the directory's validators change, or a seat of its shard does. A validator whose own folder cannot be written, though its `data/` can, now stops at the first such change.
