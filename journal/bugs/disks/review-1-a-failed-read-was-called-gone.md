# Blocks that could not be read were said to be gone (review-1)

**How it showed.** A review read that a failed read of the log or of a snapshot became "nothing there". An archive that hears that from enough validators advises `--accept-gaps`, or takes the gap.

**Cause.** The reader passed over unreadable pages in silence, and its thread dropped errors.

**Fix.** The validator is told of the failure, and logs it. It still serves what lies before the bad page. Otherwise it tells a client that it is not ready, and a peer nothing.

**Cost.** A validator with a sector that stays bad counts as silent for those blocks.

**Test.** `read_errors::blocks_that_cannot_be_read_are_not_said_to_be_gone`.
