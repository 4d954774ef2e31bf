# Moving a crowded bucket in batches

**The problem.** One bucket went in one block, however many accounts it had ([moves-x1](../bugs/stops/moves-x1-a-steps-balances-go-in-one-block.md)). With 300 million wallets that have cards, every bucket is eleven steps large.

| Option | Why not |
|---|---|
| Stop serving the bucket, and send it in parts | Credits cannot wait, and must not overtake the title. At the old owner they would land on accounts that have left, with false balances in the history |
| Give each account to the new owner as it leaves | A bucket would have two owners, against every rule for routes, read tokens and exports |
| **Copies ahead, and a claim** | Chosen. The old owner serves the whole bucket until one block, as before. Only the bytes go earlier |

A copy is no money: it counts in no total, and its parcel has no value. The claim has the bucket's sum, so X6 holds at every cut. An export that finds a claim on its way adds up the copies, and refuses if they differ from it.

A set of changed accounts in the state would have to be hashed in every block. So each block sends anew the copies that it has changed, which its own size bounds. The state gains only a rank.

**What it costs.** The last block still adds up the bucket's balances, which reads each page once. Its fingerprints, which rules 8 have frozen, go whole. While the new owner is stalled, the changed copies queue as credits do.

## Small batches

Seeds 303006184 and 303010753 moved a thousand rows at two batches of seven for each acknowledgement. The window was there to keep credits from queueing, which 1,300 bytes do not make them do.
So it is now at least 1,024 rows or settlements. At the default step nothing changes.
