# Idempotency keys and refunds in the ledger (I1 to I8)

**The problem.** With no fault at all, one invoice of 1,200 was paid three times on real processes of `054f3004`: `debit`, `card replace`, `debit`, `pay`. A top-up that an SDK handled twice was paid twice.
After 2,049 orders a new one was refused, and the advised way round paid two old ones again. Four rounds of fixes had not ended this, because the ledger did not know what a payment was for.
[Fingerprints](running-once.md) covered the signer and the form of a payment, and were a cache that evicts. Every client had to work out the rest from a folder and an archive.

So the ledger now keeps a row for each key, for a stated time. This page has the choices within that. Options without a number were weighed on paper, and not built.

## Where the key goes

| Option | Verdict |
|---|---|
| In the nonce, as before | 11 free bytes hold no key and no days, and a transfer's receipt can only say `declined` |
| A field of `Transfer` and `Debit` | every fare pays a byte, and every stored id changes |
| **New actions that wrap a plain `Debit`** | built. Statements, receipts, credits and the export see the legs that they always saw. A refund spells out its one leg, which costs 108 bytes and saved a special case in each of them |

**"All of it"** is signed with the amount that its signer read, and only its terms leave that out. Had the ledger worked the amount out, it would be in neither the signed bytes nor the settlement,
and no receipt could show it. Had the ledger insisted that it is all, a busy merchant could never cash out, since a fare lands between the read and the debit.

**A repeat names the first payment,** in its settlement, so the receipt proves it. But a validator remembers millions of settlements, of 112 bytes each, and an id of 32 did not fit any one field.
A prefix could not be looked up as users look up ids. A second settlement would have changed every verifier. So in memory the id lies in two parts, in the room of the route and of the balance, which a denial never has.
On the wire it is 32 bytes in a row. A test pins the 112.

## Who pays for a row

Transfers are free, so rows that cost nothing are free state for 400 days. But a unit for every row breaks what the manual shows: a whole balance, a card's exact limit, a hold captured in full, a merchant's only fare refunded.

| Option | Verdict |
|---|---|
| A unit for each row | breaks all four, and makes every `available` in the manual wrong by a few units |
| A fee | burns money, and the audit adds up to a fixed supply |
| Demand the units, and lock none | one million units could go from account to account, and leave a million rows in each |
| Lock a unit only if there is one to spare | `pay 100`, and then "the rest", is declined by 1 |
| Some free rows for each account | one unit passes through endless new accounts, and leaves them all full |
| Free rows from one pool for a shard | a stranger's million payments end them for everybody there |
| **Free rows from a pool for each bucket, then a deposit** | built |

A bucket has 2,048 free rows, as it had fingerprints. So free state has a bound: 33 million rows in a network, or 4 GB in snapshots, and it takes that many payments to get there.
One account takes at most 1,024 while it can afford deposits, so that an issuer leaves room for its neighbours. If it cannot, it may take the rest: so it can still pay out its last unit.

**What this costs.** An account with over 1,024 live keys cannot be emptied until they lapse. A stranger can fill a chosen bucket with 2,048 payments. Its accounts then need five units to spare for a key, and a cash-out leaves those behind.
Nothing is forgotten or refused for good.

**The deposit is an authorization,** a hold that nobody has the key of. A plain fare already reads what its account has locked, so it gains no look-up. Readings, attested balances, parcels and the audit needed no change,
and verifiers of `054f3004` work out the right `available`. A count in the account's page would have changed every proof.

A record locks 5 units for itself, and we first added the rows' units to those. Then a rider could dodge a keyed capture: fill the free rows, spend the rest, and the capture frees 5 and needs 6. So the record locks the greater of 5 and its rows.
A hold's rows do not count against its limit, since a payout's holds reserve their lines exactly. Each card has a bound of its own, and not a share of the account's, so that no card can use up the owner's.

**An import needs money in the account.** At first it needed none. Reading the change again showed that a free key could then take a turn of its own in the queue (M7), and 17 free rows with each operation. An import also weighs as many transfers as it has entries.

## How rows are kept

| Option | Verdict |
|---|---|
| In the accounts' pages | each fare to a merchant would hash past its rows, and an emptied account has no page |
| Lists by last day with running hashes, and an index | cheap to append to. But the index must be persistent too, since each speculative block has its own state. A bucket has up to 400 lists, and a running hash proves no piece of a snapshot until the last |
| **One persistent Merkle trie, by bucket and then a hash** | built |

Each node sums up its subtree: the rows, the free ones, the unsent ones, and the earliest last day. So the one tree is the index, the queue for sweeping and the cursor of a move. A snapshot goes from the root down, and each piece is proven as it comes.
Its shape follows from its rows alone, so two states can be compared by subtree. A fare's refunds share a path, and their sum is one look-up. A row never changes, so an export is a union.
A row with the fare's running sum would have been one look-up too, but the export would have had to add it up again. The counts by account and card follow from the rows, and lie in an unhashed `rpds` map.

**Moves.** A cursor in the order of paths misses the rows that are written behind it. Refusing keyed payments during a move would stop an issuer for 467 blocks, and for ever if the new owner stalls.
So a row has a bit, "sent". Rows go first, and the bucket's payers wait only for the tail, as they did for settlements. A bucket that is on its way is not swept, or both shards would release one deposit.

**Swept refunds.** A shard keeps one day, and not one for each bucket. It is the last day of a refund that it has really swept, and not the day of its clock. So clocks that were a year ahead make only the fares up to then too old, and not next year's.

## The upgrade

The first plan was a command that writes rows for all past orders and refunds, with jobs refusing until it has run. Each account's owner would have had to run it, riders too, before a mandate could debit with a reference.
But the fingerprints already answer for nearly every account, and they know when they cannot. So they stay, frozen, and **the operator has no step after `admin upgrade`.**

- An account with up to 2,048 orders in a network of `054f3004` needs nothing. Any other gets `forgotten`, and its signer looks that one order up and says so. The past no longer changes, so that answer cannot race with anything.
- A refund states the number and the sum of its fare's earlier ones. The frozen series has the number, so an archive that hides one is still caught.
  A complete import first waived that too. But an owner who only reconciles after a recovery would then have had those fares refunded again.
  An older refund may also have a row, from a till or an import. We first skipped such rows if the list had a number, and added them otherwise. That counted an imported refund by hand twice, and missed an imported one that a recovery had lost. Now the greater of the two sums counts.
- No time of the switch is kept. A key reaches back only as far as its days, so `forgotten` ends by itself.

**Older programs.** We meant to deny every old nonce. But an old `pay` reads a refused transfer as "paid before", which would have been a wrong answer. So such a transfer is now a keyed payment, with the key that the new command derives.
An old till sends a plain debit after any answer to its probe but `repeated`. So the probe is answered as before, and number 0 is the fare's first refund. All other numbers are `forgotten`.
Such a return has no fare, so we dated it by its nonce alone. But a till leaves a young fare's return undated, and the simulator (seed 300000787) had one run after its fare's row was swept and the clocks had gone back.
A fare of 3 was refunded 6. Now a return is also dated by its own expiry.

The derived key first left out `expected`. Two fares of 250 under one mandate, with one reference and different totals, were then one order, and the second was lost. Now such a debit's key has its authorization and that total.
That fix made such a debit skip the plain order's fingerprint, even if its caller gave it the plain order's key. Eight of 1,184 seeds then paid a key from before the upgrade again, after 80 had passed. Now the past follows the key.

**What stays.** An order that a card paid before the upgrade is not recognised once that card is closed, since its fingerprint covers the card. Only an archive knows it.
Money that is paid back without a `Refund` is not counted. Counting it would take a look-up for every plain transfer, and the ledger would still not know the price.

## After a recovery

A credit does not name its payer, so an export knows only the shard of a lost debit. The gap is therefore of whole buckets. A list of accounts would miss one that was paid, and paid on, within the lost blocks.
So accounts that are made later have the gap too: the ledger cannot tell them from those.

At first every keyed payment had it. A test on real processes then lost fares: no rider's hold could be captured with a reference until that rider had reconciled, so the holds lapsed.
Such a debit, with `close` or `expected` under a hold or a mandate, is one that the export undoes so that it can be sent again. It now has no gap. A card's debits are not undone, and keep it.

## Measured

On one core of a busy AMD EPYC, in the `dev` profile, on 2027-01-10.

**A plain fare.** The machine has no performance counters. So `rush_hour 25 10` ran under Callgrind, which counted only `Chain::execute` and `Chain::finalize`: 500 blocks, with 12,500 fares and their credits.
`054f3004` took 4,567,147,789 instructions, and rules 8 took 4,567,797,265. That is 0.014% more, or 52 for each fare. Valgrind hides the processor's SHA instructions, so the share is larger on real hardware, and the 52 is not.
Both had 72 bytes an account, and grew by 8 MB. A transfer's bytes and a settlement's are unchanged, as the vectors show.

**1,048,576 rows in one account,** by the example `million_keys`, in two runs:

| | First | Second | Worst block |
|---|---|---|---|
| Writing a row, with all else that a debit costs but its signature | 19.6 µs | 19.1 µs | 20 ms |
| Encoding a snapshot of 127 MB | 0.39 s | 0.48 s | |
| Restoring it, on one thread | 0.94 s | 0.72 s | |
| A move, in 467 blocks: the old owner's work | 3.7 s | 4.4 s | 34 ms |
| The new owner's | 3.8 s | 4.5 s | 20 ms |
| Sweeping, in 1,024 blocks | 3.1 s | 3.6 s | 9 ms |

These are one chain's costs, with no network and no disk. The process peaked at 575 MB, while it held the state, its snapshot and the restored copy.

**A roll, once, on real processes.** A network of `054f3004` with two shards was restarted with this build one seat at a time, upgraded, and had 30% of its buckets moved each way. Four old `pay --reference` loops ran throughout.
All 12,079 orders were paid, each once by the balances, and the audit balanced. An old order and a new one were refused from a second folder, the old `refund` ended with `gap`, and an old gate's till gave a fare back.

## I1 to I8 in detail

[The manual](../../docs/system.md) states the rule. These are its steps and constants, under rules 8.

- **I1 One success for each key.** A debit or a new authorization may carry a key. The key belongs to the account, whoever signs.
  A second use with the same payees and amounts is denied as `repeated`, and its receipt names the first. Any other is denied as `key-reused`.
  A debit of **all** pays what its signer found available, and is a repeat whatever its amount. A stranger hears `not-authorized`, and learns nothing.
  The signer of the first use always hears `repeated`, even if that use closed its hold.
- **I2 Rows.** A success writes a **row** of about 120 bytes. Rows lie beside the accounts, in a Merkle trie whose root is in the shard's state.
  So they are in snapshots, and survive a rescue. In a move they go ahead in batches, while the old owner still serves the bucket (G2).
- **I3 The account pays for its rows.** Its first 1,024 are free, so that it can pay its whole balance. So is any row for which it has no unit to spare.
  A bucket has 2,048 free rows for all its accounts. Every other row locks a unit until it is swept, and the first five lock theirs together.
  Under a card or a mandate, that unit also counts against the limit. The deposit shows as one more hold among the account's authorizations, which nobody can use or close.

  | Most rows | |
  |---|---|
  | signed by the owner | 1,048,576 |
  | under each card with its holds, each mandate, or each hold of the owner's | 262,144 |
  | refunds of one fare | 256 |

  Beyond that the denial is `too-many-keys`. A stranger can use up a bucket's free rows, and can do no more.
- **I4 Refunds.** A refund carries its fare without the signature, and a key that belongs to that fare. It pays the fare's account.
  If the fare's refunds would pass what it paid the refunding account, the denial is `exceeds-fare`, with the sum so far.
  From 90 days after the day of the fare's expiry, it is `too-old`. So is every fare up to the last day of any refund that the shard has swept, whatever the clocks say then. A move passes that day on.
  The ledger does not know that the fare was paid. So a key that may refund is a key that may spend. **Money that is paid back by a plain transfer or debit is not counted.**
- **I5 Nothing is evicted.** A row stays for the rest of its day in UTC, and for the 1 to 400 days that its payment named. A refund's stays while its fare can be refunded.
  Each block then sweeps up to 1,024 rows, by [M3's `now`](../../docs/system.md#money). So only clocks that are ahead for over a quarter of an hour can end a key early.
- **I6 The time before rules 8** is known by [its fingerprints](../../docs/system.md#running-once-m10). A key that a caller chose has no past. A payment whose key is derived from its reference asks for one, and so does a payout's hold.
  It is `repeated` if the fingerprints have it as a transfer, or as a debit by its signer, the owner or an open authorization. It is `forgotten` if they may have lost it within its days,
  or have any order of its account in those days, since that may be the same under a card that is closed. Its signer then looks in an archive, and sends it again as checked.
  An order that is [dated by an archive](../../docs/formats.md#nonces-that-run-once) is always `forgotten`, unless it is a repeat: only older commands send that, and they cannot read the archive.
  A refund is `forgotten` if its fare had refunds then, until it states their number and their sum. If the fingerprints may have lost one, the denial is `gap` until the account is reconciled.
- **I7 Imports.** The owner can write rows for payments and refunds that have none, without moving money. The account must have some money.
  An import that is complete marks the account as **reconciled** for 400 days: its rows then have all its past.
- **I8 After a recovery** the network opens with the export's rows, which lock nothing, and its fingerprints. A bucket that may have lost a debit has a **gap** for 400 days.
  Until an account there is reconciled, the denial is `gap` for each key that has no row, and for each refund of an earlier network's fare.
  That holds for accounts that are made later too. It does not for a debit with `close` or `expected` under a hold or a mandate, since the export undoes the credit of such a debit if it loses it, unless its caller chose its key.

| With 1,048,576 rows in one account | In all | Worst block |
|---|---|---|
| writing them, signatures apart | 19 µs each | 20 ms for 256 |
| a snapshot of 127 MB | 0.5 s to encode, and 0.9 s to restore on one thread | |
| a move | 467 blocks, and 4.5 s of work in each shard | 34 ms |
| sweeping them | 1,024 blocks, and 3.6 s | 9 ms |

That is the worse of two runs of `cargo run -p ridgeline-chain --example million_keys`, in the `dev` profile, on one core of a busy AMD EPYC.

A bucket's fingerprints (M10) are in three lists for each account. Each list knows the time up to which it has dropped any.
In a network that began before rules 6, all from before a shard's switch to rules 7 or 8 counts as dropped.
