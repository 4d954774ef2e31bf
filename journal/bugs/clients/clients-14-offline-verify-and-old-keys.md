# Offline `verify` accepted keys that it knew had left (clients-14)

**How it showed.** With a checkpoint in which the signers had left, `ridgeline verify` said `paid` of a forgery.

**Cause.** It refused only heights above the old keys' last block, and the forger picks the height.

**Fix.** `SavedReceipt::verify_knowing` returns `RetiredKeys` for such a receipt. The command also goes by the checkpoint's directories,
and exits with 6: "Check it with --online".

**Tests.** `three_keys_forge_no_receipt_for_an_offline_verifier_that_knows_of_the_change` in `client/tests/governed/old_keys.rs`, and
`only_the_true_receipts_of_…` in `cli/tests/processes/retirements.rs`.

**Cost.** True receipts by keys that have left say so too. With only the genesis nothing can be done: see
[clients-12](clients-12-three-keys-forge-a-receipt.md).

**What remains.** Nor can anything be done with a checkpoint from before the change: the verifier has the same bytes as if those keys still sat.
`three_keys_forge_no_receipt_for_an_offline_verifier_whose_checkpoint_…`, in `old_keys.rs`, is an expected failure.
