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
Only the simulator's riders send such nonces, in transfers.

## Rules 7

**The problem.** An order that was forgotten ran again (K1). Refusing it would have let a stranger stop every order of a bucket, as one already could its payouts ([receipts-5](../bugs/office/receipts-5-a-stranger-fills-a-bucket.md)).
And the ledger claimed to remember the time before rules 6 (K13).

| Option | Verdict |
|---|---|
| A Bloom filter of what is forgotten | not built. With 32 KB, 100,000 free orders make two thirds of all new ones seem paid |
| The command asks what is forgotten, and then sends a plain order | not built. The answer can be outdated by then |
| Change rules 6 | not built. A fingerprint does not name its account, so every state hash would change, and logs of `58c35c7f` would not replay |
| New nonces within rules 6 | not built. A validator of `58c35c7f` would execute them otherwise, and its log would not replay either |
| When 256 lists exist, drop the least recently used | not built. Many accounts of one stranger could then wipe out a merchant's list |
| **New rules, with a list for each account and kind** | built |

**The rule** is that somebody must answer for all of an order's past. The nonce says until when the signer does, by the archive or by `--not-before`, and the ledger refuses unless it remembers the rest.
That time is in seconds: with hours, a payer of 2,048 orders an hour would be refused even with a current archive.

**The switch** is one time for each shard, which a title carries along. A time for each bucket would have added up to 16,384 items to every snapshot.
At first only networks from before rules 6 sent it. A test then moved a bucket to a shard that still had rules 6, which paid a forgotten order. Now every switched shard's title switches its receiver.

**A refused transfer** has one encoding for "repeated" and "forgotten", since a new outcome would change every verifier. The command asks which it was with a second operation.

**Cost.** Lists take up to 41 KB a bucket, beside what rules 6 have left. The link version stays 6, since `4eb78bfe` speaks to none later. So `admin upgrade` does not notice a validator of `58c35c7f`,
which stops at the switch until it is rolled. Any key that may pay can learn the time of an account's last forgotten order.

## The nonces under rules 6 and 7

These forms of nonce are those of rules 6 and 7. [M10](../../docs/system.md#running-once-m10) says how rules 8 take them. Each begins with five bytes of ASCII.

    OnceOnly { "once:", random: [11] }
    Dated    { "once:since", since: u32, random: [2] }
    Serial   { "next:", since: [3], number: u16, tag: [6] }

`OnceOnly` counts in a transfer or a debit. Two are the same order if they differ only in network, nonce and expiry. `Serial` counts in these operations:

| Operation | Its series is the account's |
|---|---|
| a debit with `expected` | such debits under the same authorization |
| another debit | such debits with the same payees and references, in order |
| `Authorize` | authorizations with the same reference |

A `Serial`'s `since` is in hours from 1970, lowest byte first. With `ffffff`, the operation is never denied as `Forgotten`. `tag` is the signer's own.
The number 65,535 is denied as `Repeated`, and so shows that a shard has rules 6 or later. Rules 7 deny it as `Forgotten` if `since` is before their switch, in a network that began before rules 6.

Rules 8 take a `Dated` whose `since` is 1 as `Ask`, and a `OnceOnly` or the date `ffffffff` as `Checked`. They refuse every other date, and deny its question as `Forgotten`.

`Dated` is a `OnceOnly` that rules 7 also refuse if they have forgotten any of the account's orders from `since` on, in seconds from 1970. Any key may ask whether they have, with such a debit under
the id of all zeros. It is denied as `Forgotten` if so, and otherwise as `Repeated`. Earlier rules deny it as `NotAuthorized`.
