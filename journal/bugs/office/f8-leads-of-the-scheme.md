# Five more faults of the example scheme

**Found by** reading, in an independent test of the clients and in a review. Each then failed in a test of `examples/scheme/test_office.py`.

| How it showed | Cause | Fix |
|---|---|---|
| A gateway that hid a refund had the operator paid for it, and one that raised it cut the operator's pay | Each `settle` took the refunds anew from the list | A refund is proven once by its receipt, and kept for good |
| `settle` ended as `gap` once `--delete-after` had deleted a day | It demanded the whole history | A gap may reach up to the start of the last run that read it all |
| After `deny-list > denied.txt` had failed, `board` admitted every card | The shell leaves an empty file | `board` demands the line break that ends even a list of no cards. The manual keeps the last list until the new one is whole |
| `tap-in` said `open` again for a ride under way, after its card was replaced | A repeat checked nothing | It is refused if the card is lost |
| A `scheme.db` of `32b0f75c` kept a false or an earlier network's read token | The token was dropped only if the books named another network | It is also dropped if they name none |

**Cost.** One look-up for each refund. The first run on books of `32b0f75c` may read a balance from some seconds before.

**Still open.** A refund that every list has hidden is not deducted until one shows it. The Python SDK has no call that reads the ledger's count of a fare's refunds.
