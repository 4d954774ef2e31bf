# A second folder paid an order that had just become final (after-4)

**Found by** an independent tester of recoveries.

**How it showed.** Run right after the first command, 11 to 15 of 20 orders were paid twice.

**Cause.** The check waited for the archive only as far as one reading, which was often a block behind the last receipt.

**Fix.** It waits for a block of the payer's shard that is dated after the command began. An archive that stays behind is still searched, and the command then warns.
A barrier, as the office sends, would need no clock, but would add an operation to every payment. So a clock that is slower than the shard's leaves some of the window.

**Cost.** Beside an archive, a command with a reference waits for the next block: up to a second on an idle shard.

**Test.** second_folders.rs, `an_order_that_has_just_been_paid_is_never_paid_again_in_silence`.
