# A false checkpoint made a true receipt invalid (second-x1)

**How it showed.** `verify` said `invalid` of a true receipt that leaves out its oldest successions, when the checkpoint held a succession that old keys had forged.

**Cause.** A receipt that does not follow from the checkpoint is tried from the genesis. A short one cannot be, and that counted as a second failure.

**Fix** (`cli/src/receipt.rs`). If it is the keys that do not fit, the outcome is `unknown`, with the advice to get a whole receipt. Any other flaw is still `invalid`.

**Test.** `a_false_succession_in_the_checkpoint_does_not_make_a_short_receipt_invalid`, in `cli/tests/processes/old_keys_at_the_gate.rs`.

**Cost.** A short receipt that is forged under made-up keys is `unknown` too, as it always was without a checkpoint.
