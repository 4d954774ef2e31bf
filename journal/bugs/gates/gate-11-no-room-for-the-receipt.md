# With no room for a receipt, a gate charged and stayed shut (gate-11)

**Found by.** An independent tester of the gates.

**How it showed.** Both example gates died after the charge, at every restart.

**Cause.** The copy of the receipt was written before the ride was owed, and its error ended the tap. The same went for the checkpoint and the directory.

**Fix.** A failure to keep any of the three is a warning. A draft that failed is removed, to leave room for the next fare.

**Cost.** That receipt is missing from `receipts/`.

**Test.** In `crates/client/tests/cases.json`, which both example gates play: "the barrier opens though the disk has no room for the receipt".
