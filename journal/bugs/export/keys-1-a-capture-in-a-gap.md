# A capture in a gap can bear the key of a lost payment (keys-1)

**How it showed.** By reading. An owner pays under a key. All of the shard's disks are lost, with that block, and the payee keeps the credit. In the recovered network the account is in a gap, so the owner's retry gets `gap`.
But a capture, or a mandate's debit with `expected`, that bears the same key is paid.

**Cause.** At first a gap stopped every keyed payment. Then no operator could capture a rider's hold until that rider had reconciled, for 400 days, and the rides were free. So such debits were let through, since an export undoes their credit if it loses them.
That argument holds only if the lost payment was such a debit too.

**Not mended.** The ledger has no row of the lost payment, so it cannot tell this key from a new one. Two ways remain to try. A key could belong to its hold or mandate in a gap, and be refused there unless it was derived from that. Or a gap could let through only holds that the new network has made.

**Test.** `a_capture_in_a_gap_does_not_pay_the_key_of_a_lost_payment`, an expected failure in `chain/tests/chain/key_moves.rs`.

**Ending.** A gap now lets such a debit through only if no caller chose its key. [The decision](../../decisions/what-the-fingerprints-cannot-tell.md#a-capture-in-a-gap-keys-1) has the options. That test is an ordinary one.
