# Orders, refunds and payouts that run once (M10)

**The problem.** Money moved on an unproven "no". A second folder paid an order again (K1), and a gateway that left a refund out of a list had it paid again (K13). Both had a test that showed it.

| Option | Verdict |
|---|---|
| Wait for the archive, and believe it | built earlier. It fails for two runs at once, a slow clock, no archive, and a liar |
| A hold for each refund | built earlier. It orders tills, but leaves nothing once closed, and needs 5 units and a record |
| A mark among the account's records, for some days | not built. It needs a deposit, so nobody could pay their whole balance, and every proof of a merchant's balance would carry them all |
| One hash for each account, under which the archive proves absence | not built. It never forgets, but every order would need an archive, and the hash goes when the balance reaches zero |
| Marks for a fixed time, with no deposit | not built. Transfers are free, so 5,000 a second make 432 million a day |
| **The last 2,048 of each bucket** | built. At most 37 KB a bucket and 600 MB a network, with no clock and no deposit |

**The request is in the nonce,** so no transfer, receipt or proof changed its form, and old clients verify all that they did. A plain fare pays one comparison of five bytes. A random nonce has one of the two prefixes
once in 2^39. It then leaves a useless fingerprint, or, if it is an operation in a bucket that has overflowed, may be denied.

**Wrong turns.**

- At first a full bucket just forgot. But the liar can flush it with 2,048 free transfers, even while holding the refund back. So the operation itself names the hour from which it needs the bucket's memory.
- At first each debit of a payout had a fingerprint. A payout of 100,000 lines would have flushed its own bucket six times. So a series keeps only its highest number.
- `Denied` for a repeated transfer would have changed every verifier. `Declined` without a balance already had an encoding, and no transfer used it.
- Rules 5 ignore the nonce, and tills would race as in K3. Keeping the holds for that meant two mechanisms. So a refund first sends a probe, and refuses under rules 5.

**Cost.** Each success with such a nonce hashes its bucket's fingerprints and two lists of hashes: at most 46 KB. That was not timed. A shard that has any also hashes 37 more bytes in each block.
The lab's clients send no such nonce, so its checkers do not model them.
