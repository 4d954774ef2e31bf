# The `refund` of 4eb78bfe repeats a newer one's (kiosks-5)

**Who found it.** An independent tester of the clients.

**How it showed.** In an upgraded network, this release refunded 100. Then `4eb78bfe` paid it again, under the same card and idempotency key. The other order is safe.

**Cause.** The old program knows a refund by all 16 bytes of its nonce, the hash of the key. A numbered nonce has room for six of them. The old program still counts the amount, so it never exceeds the fare.

| Option | Why not |
|---|---|
| Pay one unit apart, with the old nonce | that debit has no number, so two tills at once pay it twice, and a refund of 1 has no other part |
| The ledger denies a debit with no number, if its payee and reference have a series | it needs new rules, and would deny second refunds by hand |

**Under rules 7** it stayed open. The old program pays nothing under a closed card. So upgraded tills get new cards, and the old ones are closed.

**Test.** The expected failure `a_numbered_refund_is_not_paid_again_as_4eb78bfe_signs_it`, in the chain's `fingerprints.rs`.

**Fix.** [Rules 8](../../decisions/idempotency-keys.md) took the second option, narrowed. They deny as `forgotten` only a debit with `expected` and no key, whose one leg names a fare that has a refund's row.
A refund by hand has no `expected`, and goes through. Denying every such debit with 64 hexadecimal digits as its reference would have stopped a `collect` whose reference is a hash.
The test is now `a_refund_is_not_paid_again_as_4eb78bfe_signs_it`, in `key_upgrades.rs`. A fare's first refund by that program is a plain debit, and the ledger does not count it.

On real processes it is `forgotten::a_refund_is_not_paid_again_as_format_5_signs_it`. In a network that began before rules 8, the only kind that that program can reach, `refund` counts its first refund from the archive's list.
