# A payer's word, and what a hold or a mandate is owed (I9)

**The problem.** An account's idempotency keys are shared by everyone who debits it, and its owner may write any row by an import. So a rider could make an operator's capture `repeated` with no money moved
([f8-rules-1](../bugs/keys/f8-rules-1-a-rider-makes-a-capture-look-paid.md)), or `key-reused` by paying 1 under the same key. Another operator could do the second too (U17).
But imports are also what stops a second payment after a recovery, and one key must still be one payment whoever signs. Options without a test were weighed on paper.

## Where an owed debit's row goes

| Option | Verdict |
|---|---|
| Deny a debit whose key was imported | The operator is told the truth, and still has no money |
| A separate space of keys for each signer, or each list of payees | An invoice that the owner pays and a mandate debits is paid twice. And a rider can make a mandate to the same payees for a key of its own |
| The operator's row replaces the payer's | Two operators then replace each other's, and each retry pays again |
| Several rows under one key, as a fare's refunds have | They need a bound, and the rider fills it |
| A second key, derived from the first | A caller chooses any 16 bytes, so the rider takes that too |
| **Two rows of a kind that no caller can name** | built |

One is filed under the key and the signer, so that this signer's other amounts are `key-reused`. The other is under the key and the terms, so that nobody pays the same again, also after a mandate's new key.
They are written only if the key had another party's row. Every keyed payment looks for them, since that row may lapse first: two more look-ups in the trie.

## What a row proves

A real payment's row now always has a sponsor, and an import's has no signer. Both follow from the transaction alone, so an export still needs no state to work them out.

| The key's row, by another party | An owed debit of the same | Of something else |
|---|---|---|
| a payment | `repeated` | paid |
| an import, where the ledger has all its rows | paid | paid |
| an import, in a bucket with a gap, or of an order that fingerprints may have lost | `gap` or `forgotten` | the same |
| the owner's, of rules 8, which may be either | `gap` | paid |

We first meant to trust a row of rules 8 if it names a first payment. But an import may name any. After `gap` the operator goes by its own books, and sends a capture with no key, or `collect`. No row can stop those.

Another party is another signer. At first a mandate's rows stayed its own when its key changed, but the rider chooses that key ([f8-porters-2](../bugs/keys/f8-porters-2-a-rider-took-a-mandates-idempotency-key.md)).

**What stays.** A rider who really pays the same payees the same amounts under the operator's key has paid that debit, whatever its reference says. The repeat names that payment, and the operator has its money once.
Counting the reference would make `pay` and then `debit` of one invoice, with different notes, two payments.

## A hold's terms

They left out the hold's key and its end, so a rider could make a hold of 5 s for itself, and the operator's `hold` was its repeat. A hold for another key now has that key in its terms, and the seconds that it was made for.
A retry may ask for up to a minute more. A denial is enough here, since the rider is then not let in.

The end itself cannot be among the terms: each retry counts it from a later clock. So a rider who knows the key a whole hold's life ahead can make the true hold early, and let it run out.
To the ledger that is a late retry, and making a second hold for one would let a job that runs again capture twice. A key with a random part rules it out.

## A mandate's total

The payer's side may change a mandate's key, so a rider can debit under it ([f8-rules-10](../bugs/keys/f8-rules-10-an-invoice-out-of-what-collect-counts.md)).

| Option | Verdict |
|---|---|
| Only a controller may change it | A rider can be its own controller |
| The old key must consent | The rider makes the mandate for a key of its own, debits, and hands it to the office. And a lost key could not be replaced |
| A key that has left may not return | The same trick, and it takes a list of keys |
| The new key must consent | Sound, but every rotation would take a second operation for each rider, and the office still cannot see whose the total is |
| A new key starts at a total of 0 | `collect` charges every honest rider again |
| **The record shows that its key has changed, and `collect` then reads who debited** | built |

The ledger cannot tell an office's old key from a rider's. Only the office can. But a collection for this office's payee, with its reference or none, cannot pay for anything else, so it counts whoever signed it.
An honest rotation therefore needs nothing. What another key has paid to another payee never counts. Any other debit by another key stops `collect`, until the office lists its keys.

## The rules travel with a bucket

A shard may get a bucket's title before the order to switch. Under rules 8 it would not look beside a row, nor for sorted legs, and could pay again. A review of the change found that. So a title now carries its sender's rules.
