# A fare that was paid back by hand was refunded again (refunds-x1, counters-4)

**Who found it.** An independent test of the known bugs. Both were regressions from `054f3004`, and had become rules of the manual.

**How it showed.** After `pay` or `debit` with the fare's id as the reference, `refund` and a gate's report paid again: 500 for 250. In an upgraded network, so did `refund` after the return of a format 5 till whose shard the archive lacked.

**Cause.** A network that began with rules 8 searched no archive. The search for a till's return waited for nothing.

**Fix.** Every refund lists the merchant's plain payments that name the fare, from a block that is younger than the job, and the ledger counts their sum. The command and the refund service share `Office::paid_back`.
TypeScript does the same, and Python leaves such a fare to the command. In an upgraded network the archive must also have the payer of each credit since the fare that the rider's balance shows.

| Also weighed | Why not |
|---|---|
| The ledger writes a row for each payment whose reference is an id | References that are hashes are common. Each such fare would need a row and a deposit, at 60,000 a second |
| Go on if the archive is behind | That is the bug. A report is kept and comes again, so waiting loses nothing |
| Refuse where there is no archive at all | A gate's till, and a service or an SDK without one, are in the manual. `054f3004`'s till did not count such payments either |
| Wait for the rider's credits only if the fare is older than the upgrade | An old till outlives the upgrade, and the reproduction's fare is younger |

**Wrong guess.** The list was at first demanded whole from two minutes before the fare's expiry. That refused fares from just after a gap, so a gap now counts only if it ends after the fare.

**Tests.** `paid_back::a_fare_that_was_paid_back_by_hand_…`, and one in each SDK. `upgraded_archives::a_refund_counts_the_return_of_a_till_…` was the expected failure.
`back_office::refunds_never_exceed_…` had a refund go through while its archive was stopped. It now demands exit code 6, and the same refund once the archive is back.
The SDK's `office-upgraded.test.ts` had an archive whose first list lags. The first list now follows a fresh reading, so that archive lags until a reading has been made.

**Cost.** A refund waits for the merchant's next block, which is up to a second on an idle shard, and for the archive to have it. Refunds wait while no archive is up to date. A file of refunds waits once.

**What stays** is [K13](K13-a-gateway-hides-a-refund.md): an archive that lies, or none at all. A payment by hand that is made while the refund runs is not counted either.
