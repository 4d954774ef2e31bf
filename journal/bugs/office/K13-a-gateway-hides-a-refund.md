# A gateway hides a refund, and it is paid again (K13)

A review found it as a limit in the guarantees. **It is still open** for a client that trusts no gateway of its own, and for a command whose archive's database is forged.

**Cause.** The ledger keeps nothing of a refund or a closed hold, so no proof says that a list is complete.

**Mended.** A job asks only the `trustedGateway`, if there is one; it used to take any gateway's list. A list must also have the hold that the job has just made, which stops one that is stale or empty.
That was built and tried against a liar, who passes it by leaving out only the payments.

| Also considered | Why it fails |
|---|---|
| Add up the card's debits, and hold them against its proven `total` | other cards, closed cards and the owner leave no total |
| Add up the account's movements since the fare, against its proven balance | a hidden credit of the same amount cancels a hidden debit, and a merchant has millions |
| Ask all gateways | a liar answers first, or else one that is down stops all refunds |
| Keep a root of all references in each account, and have the archive prove absence | it would work. It is a new rule, a new format of pages and proofs, and an index in the archive, and was not built |

**Tests.** In the SDK's `office.test.ts`: "a gateway whose lists are empty…", "beside a trusted gateway…", and the expected failure after them.
