# The seeded test of recoveries fails on `4eb78bfe`

A review ported `disasters::`, as of `8a54347d`, to that commit. Its rows came from `shortfalls.csv`, since that build writes no `debts.csv`.

| Seed | On `4eb78bfe` |
|---|---|
| 3 | A capture of 32 and a card's debit of 124 were paid before the backup. The export dropped both, listed nothing, and said `whole` |
| 1, 2, 5 | An opening balance is wrong, with no row. Each order is still paid once in the end |
| 0, 4 | The export refuses a gap, so nothing is shown |

No seed showed a double payment. K7 and K9 have their own tests for that.
