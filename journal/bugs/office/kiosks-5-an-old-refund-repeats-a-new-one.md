# The `refund` of 4eb78bfe repeats a newer one's (kiosks-5)

**Who found it.** An independent tester of the clients.

**How it showed.** In an upgraded network, this release refunded 100. Then `4eb78bfe` paid it again, under the same card and idempotency key. The other order is safe.

**Cause.** The old program knows a refund by all 16 bytes of its nonce, the hash of the key. A numbered nonce has room for six of them. The old program still counts the amount, so it never exceeds the fare.

| Option | Why not |
|---|---|
| Pay one unit apart, with the old nonce | that debit has no number, so two tills at once pay it twice, and a refund of 1 has no other part |
| The ledger denies a debit with no number, if its payee and reference have a series | it needs new rules, and would deny second refunds by hand |

**Open.** The old program pays nothing under a closed card. So upgraded tills get new cards, and the old ones are closed.

**Test.** The expected failure `a_numbered_refund_is_not_paid_again_as_4eb78bfe_signs_it`, in the chain's `fingerprints.rs`.
