# The Rust example gate took no debit's receipt from the archive

**Found by.** An independent tester of the gates (the second turnstiles-10, and booths-2), on real processes.

**How it showed.** A card's debit was declined, and the answer was lost. After its grace it stayed unsettled, though the archive had its receipt, and it was honoured at the next tap.

**Cause.** The example wanted `receipt` to be an object. In the look-up of an operation it is the bytes themselves.

**Fix.** It takes either, as TypeScript and Python do. That costs nothing.

**Test.** `an_old_debit_is_settled_by_the_archives_receipt`.
