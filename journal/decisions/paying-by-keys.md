# The command and the back office pay by the ledger's keys

## The problem

The command worked out "was this paid?" from a folder, an archive, an export and a cache that evicts, and asked the ledger by debits that could only be denied. With no fault, one invoice of 1,200 was paid three times.
[Rules 8](idempotency-keys.md) keep the answer in the ledger. This page is about what the clients do with that. The options were weighed on paper, unless a test is named.

## `pay --reference`

| Option | Verdict |
|---|---|
| Always a keyed debit | simplest. But its id is then an operation's, so `GET /v1/transfers/{id}`, the receipt's summary and `--json` all change for programs that follow the manual |
| A key in the transfer | a second format of transfer, for one command |
| **A transfer with the old `once:since` nonce, from which the ledger derives the key** | chosen. A success is as it always was |

A transfer's receipt has no room for a reason or for the first payment's id. So a refused one is sent again as a keyed debit, which has both. That debit is a real attempt: if the obstacle has gone meanwhile, it pays.
A repeat costs one more round trip, and a success none. `debit --reference` was at first always keyed. A tester found that the old recipes then stopped between the roll and the upgrade, and older verifiers could not read the receipt. It now goes as `pay` does.

A repeat of a key that the caller chose exits with 0, since it can only mean the same payment. A repeat of a reference exits with 1, as before. Its own receipt is never saved in place of the first's:
the ledger compares payees and amounts and not references, so such a receipt could be shown as the payment of another invoice.

**The archive search stayed,** at a fifth of its size. We meant to delete it. But `054f3004` refuses an order that an SDK has paid with only a reference, if an archive shows it, and without the search that would be paid again.
It is a courtesy: if it fails, the order goes on with a warning. Only when the ledger answers `forgotten` must the search be whole, up to the height of that denial, which the same question checks.
The old code asked how far the archive was and what it had in separate questions, which a lagging replica could answer apart. It also looked at no deadline between pages.

## The upgrade

The first plan was an import that every account must run before its next payment. That contradicts "once the upgrade is done, the next payment is taken", and would lock a unit for each old fare with a reference.
Now the frozen fingerprints answer, and only an account for which they may have lost something needs an archive, for that one order. `reconcile` is optional there.

In a network that began before rules 8, `refund` always lists the fare's plain refunds, and tells the ledger their sum. Listing only on `forgotten` would miss those by hand or by `4eb78bfe`, which left no fingerprint, and which `054f3004` counted.
A list can only lower what is refunded. `payout prepare` likewise looks for an unnumbered hold, if an archive is at hand.

**A wrong guess.** The search was first allowed only where `Genesis::is_first`. That is false for every genesis of version 5, so such networks could pay no order after their upgrade. `forgotten::under_rules_5_…` found it.

**A double refund,** found by reading and then by `forgotten::an_archive_that_lacks_a_refund_…`. The first list was sent as it was, but a list switches off the ledger's own doubt. A lagging archive's empty one then had a forgotten refund paid again.
Now an empty first list is not sent, and any other is made again after a fresh reading.

**Another wrong guess.** A hold's key was first made from the payout's whole hash. An archived hold bears only 48 digits of it, so `reconcile` could not have written that key, and an old payout could have been prepared again. The key is now that of the hold's reference.

## Payouts

| Option | Verdict |
|---|---|
| No holds: only keyed debits | the least code. But next month's equal file would then end as "all lines are paid", and pay nobody. It reserves nothing, and old plans need the code for holds anyway |
| **A keyed hold for each part, and a keyed debit for each 8 lines** | chosen. A repeat names the hold, so racing calls get one plan with no archive, and there are no spare holds to find and close |

`--recover` still lists holds from the archive, since asking the ledger would take a hold that is meant to be denied. A debit whose key cannot be paid for is sent without one: an old plan's hold has no unit to spare, and `expected` still protects it.

`collect` sent a debit under nothing to get a fresh reading. Now it tries the debit that is owed, or waits for a reading that is dated after its start.

## Top-ups

A top-up reads its rider with a token that asks for its credit. A repeat names the first payment, but not its place in a stream. Keeping that in the row would add about 12 bytes to each, and would be wrong after a recovery.
So a repeat reads the payer first, and asks for all that its shard had sent by then. A key that may not read asks every shard for its counts instead.

Nothing could be deleted. Q6 is what a read token promises. Without Q9, 45 of 60 taps right after a plain transfer were [declined](../bugs/clients/known-10-declined-after-a-top-up.md), and programs that follow the manual send those.

## After a recovery

A kept credit does not name its payer. `reconcile` lets each stand for one lost payment of its payee and amount. At first it counted every payment that matched, and a tester lost one of two equal top-ups.
But a folder does not know which of its payments the export counts, and a counted one must use up no credit. The old archive or a receipt tells. Without those it says so, and counts them all only on the owner's word. It writes nothing before that, since a row cannot be taken back.
Matching by a receipt's place in its stream would be exact, but a folder keeps no receipts. It never takes a match as proof that a credit is accounted for, so any kept credit needs the owner's `--nothing-else`.

A tester had a lost refund paid twice: `refund` saves no file, and `--paid` wrote only a payment's key. So there is `--refunded`, and `--paid` takes a reference too.
The same tester found that a split payment with one kept leg hid its other leg. A key has one row, so that leg is listed, to be paid under a new key.
