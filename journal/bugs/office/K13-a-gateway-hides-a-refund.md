# A gateway hides a refund, and it is paid again (K13)

A review found it as a limit in the guarantees.

**Cause.** The ledger keeps nothing of a refund or a closed hold, so no proof says that a list is complete.

**First attempt.** A job asks only the `trustedGateway`, if there is one; it used to take any gateway's list. A list must also have the hold that the job has just made, which stops one that is stale or empty.
That was built and tried against a liar, who passes it by leaving out only the payments.

| Also considered | Why it fails |
|---|---|
| Add up the card's debits, and hold them against its proven `total` | other cards, closed cards and the owner leave no total |
| Add up the account's movements since the fare, against its proven balance | a hidden credit of the same amount cancels a hidden debit, and a merchant has millions |
| Ask all gateways | a liar answers first, or else one that is down stops all refunds |
| Keep a root of all references in each account, and have the archive prove absence | it would work. It is a new rule, a new format of pages and proofs, and an index in the archive, and was not built |

**Fix.** The ledger numbers a fare's refunds, a payout's holds and each hold's debits ([M10](../../decisions/running-once.md)). Two more lies were found on the way. A list could understate a refund's amount, so each is now verified by its receipt.
And a closed hold's total could be understated, so that paid lines were called unpaid: the job now sends the next debit, which can only be denied, and the reason tells.

**Cost.** A new refund needs rules 6, and a look-up for each earlier one. Once a bucket has forgotten part of the time in question, the job needs `--trust-archive`.

**What stays.** What was paid without a number: by hand, or by `4eb78bfe` after the switch of rules; and from before it, if the liar is the user's own archive. No state of the ledger depends on those, so only all blocks since the fare could prove a list of them whole.

**Tests.** In the SDK's `office.test.ts`: "the only gateway, which hides a refund…", which was the expected failure, and the three after it. The expected failure for what stays follows them. For the commands, `tills::an_archive_that_hides_…`.

**An independent tester of this fix** found three more places where a job took the archive's word, and one cost that the changelog lacked.

| Find | The lie | Mended by |
|---|---|---|
| receipts-4 | a later time for the fare, so that a forgotten refund seemed remembered | Rust goes by the fare's signed expiry |
| receipts-7 | made-up closed holds in a recovered plan, whose lines then seemed unpaid | a closed hold needs its receipt |
| receipts-8 | all holds but one hidden, so that a paid payout seemed abandoned | the ledger is asked about the part that seems to have no hold |
| receipts-5 | none: a new payout is refused once its bucket has overflowed | [lists by account](receipts-5-a-stranger-fills-a-bucket.md) |

Their tests are `tills::an_archive_that_postdates_…`, and "a gateway gets no paid payout called abandoned…".

**A later review** found two more.

- What was paid under rules 5 could be hidden. Under [rules 7](../../decisions/running-once.md#rules-7) a job asks whether the time in question is before the switch, and until then it assumes so.
  It then believes only the user's own archive. At first it needed `--trust-archive`, but every payout of an upgraded network would have needed that for ever, and people would pass it blindly.
  The cost is two more round trips through another's gateway. The test is the SDK's `office-upgraded.test.ts`.
- If its card was closed meanwhile, a refusal half-way said on the archive's word that no line is paid. The ledger tells a stranger nothing, so the job now says that it cannot tell, and how to find out.
  The test is the SDK's "a payout whose card is closed half-way…".

**Under rules 8** the ledger adds up a fare's refunds and keeps each payout's keys, so no list enters the decision. The SDK's test is "K13: a gateway that hides a refund…", and `office-upgraded.test.ts` has what was paid before.
A plain payment is never known to be a refund. [What still rests on a gateway's word](../../decisions/keys-in-the-sdks.md#what-was-paid-before-rules-8) was all paid without a key. Its expected failure is the last of those tests.

**Ending.** Under [rules 8](../../decisions/paying-by-keys.md) no list enters a refund or a payout of a network that began with them. The ledger sums a fare's refunds, and each hold and debit of a payout has a key.
`tills::an_archive_that_hides_a_refund_or_a_payout_…` now gets the true answers from the ledger, where it used to get `unknown`. `--trust-archive` is gone.

**Why the rest cannot be mended,** for a second reader. A refund that is sent as a plain transfer changes two balances and nothing else. So two histories, one with that refund and one with a gift of the same amount, end in the same state.
No rule of the ledger and no proof of its state can tell them apart. A list can, but only all blocks since the fare prove a list whole. The ledger could take every payment whose reference is 64 hexadecimal digits for a refund,
but it would not know the fare's price or payer, and a reference that is a hash is common. So the manual's rule is: refund with `refund`, never with `pay` or `debit`.
What was sent so before rules 8 is still counted from the archive's list, on its word: `forgotten::every_kind_of_refund_from_before_the_upgrade_…`.

**Where a fingerprint may be lost,** or the fare is older than the fingerprints, the ledger now [takes no list](../../decisions/what-the-fingerprints-cannot-tell.md#a-refund-whose-fingerprint-may-be-lost-k13), and says `gap` until the owner has reconciled.
The test is `upgraded_archives::an_archive_that_hides_a_forgotten_refund_…`. What was paid back by a plain payment stays, with two expected failures: the SDK's for a liar, and `upgraded_archives::a_refund_counts_the_return_of_a_till_…` for an archive that lacks the payer's shard.

**Since [refunds-x1](f8-refunds-x1-paid-back-by-hand.md),** every network counts the plain payments that an honest archive lists, and waits for one that lags. What stays is an archive that lies, and a till, a service or an SDK that has none.
