# Keys and control

## The problem

A trial as a transit authority could not freeze an account, nor change a stolen key: the address was the key. A card's released holds still counted against its limit, so a concession of $50 was denied after $6.
Its day ended at 4 p.m. there. Nothing tied balances to the bank, and a refund took 43 ms, one after the other.

A fare must cost no more for any of this, and gates of format 7 must go on reading receipts and balances.

## Where control lives

| Option | Why not |
|---|---|
| Fields in the account | 65 bytes more for each of 300 million accounts, and a new page hash |
| A second table | a lookup for every fare, and new code in proofs, snapshots, parcels and exports |
| **One record among the authorizations** | chosen |

The record looks like a hold of nothing under a key that nobody has, so no existing rule can use or close it, and older readers decode it. It locks a deposit, so the account cannot vanish and come back with its old key.
A plain transfer already compares the balance with what is locked. A frozen or rekeyed account counts as having everything locked, so the fare's path has no new test. Only a refused transfer looks at the key.

A controller is a key, not an account: another account's key lives in another shard. So changing a controller's own key takes one operation for each account.

## Holds

The first design let a freeze stop holds, and a new key close them. But anyone may name a controller, so a rider would name itself and freeze its account before the exit gate.
Holds therefore stand. That gives a thief nothing, since it could have paid itself when it made the hold.

A hold for the owner's own key, as a payout has, must not leave the old key a way to spend. The first code gave the new key to every record that had the old one. That was a hole:
a rider could set its key to the operator's, then to its own, and so take the operator's hold. Now only a key that signs for a record of its own is stored as the account's address, which stands for the present key.
A mark in the record's `card` was tried on paper, and would have made all such holds share one quota of idempotency keys.

## What a refusal shows

Gates of format 7 cannot decode a new denial, so what they can send is `declined`, and only the forms of rules 8 are denied as `frozen`.
A declined transfer shows the balance to its signer, which a replaced key must not learn. A withheld balance already means "paid before", so it gets a seal of zeros that nothing opens.
At first the command read the account after each decline, to warn of a freeze, and every other interface said "too little". Now a freeze has a seal of its own, so the receipt proves the reason.
The simulator found the case that was missed, in 5 of its first 150 seeds: a dated order by a replaced key was still withheld.

## Limits

Giving back whatever a hold did not pay, without a date, would let a card carry yesterday's limit into today, up to eight times. So a hold keeps its card's period, in a field that holds did not use.
The shift of a local midnight is in the top bits of the card's `period`. A new field would have broken every reader of balances. The price is that format 7 shows too much `remaining` for such a card, and for a hold that is partly captured.
The offset is fixed. Summer time would need the time zone database in consensus.

## An empty account

Accounts with records and no money would be free state, which anyone could fill a shard with. So the issuer pays the deposit first, as a top-up of 5 units.

## Recovery

An export replays changes of control with the ledger's own function. If blocks are lost, money can be borne, but a stolen key must not come back. So it also takes each control record from any later state, and each change from blocks after a gap.
The test of that found that the archive listed carried holds by id alone, and every record of control has the same id: a recovered network with two of them could not be indexed.

## The signer command

A signer that can fail would change every caller of `SecretKey::sign`, the validators' too. Every command already bears being killed at any point, so a failure ends the process.

## The trial balance

Balances at midnight, each by its own shard's clock, miss what is in transit, and count twice what a slow clock credits early. So a payment belongs to the day of its debit.
Adding up every account for a past day would read the whole archive. The reserves' statements suffice, since the supply is fixed and `audit` checks that.

## Refunds from a file

Each line is an ordinary refund, 512 at once, so the ledger's keys make a second run safe and there is no plan file.
100,000 refunds took 159 s on two shards, in a test build, on 24 cores with a load of about 100. The command used 53 s of processor time. The aim is 120 s, and an idle machine has not been tried.
That run had 455 threads, one for each lookup in the archive, so lookups are now held to 32. A second run met a load of 300 and was stopped unfinished after 200 s, so what that gains is not known.

With the `measure` build of `e2cee67a` it meets the aim. Each run had 100,000 new fares of 20,000 wallets, two shards, one archive and a till's card, on 24 cores that other work kept full.

| Load, before and after | Time | Processor time: command, validators, archive |
|---|---|---|
| 73, 82 | 72.7 s | 40, 50, 26 s |
| 82, 73 | 53.8 s | 59, 44, 43 s |
| 87, 65 | 92.3 s | 55, 57, 32 s |
| 85, 88 | stopped after 105 s, with 61,220 paid | |

In the last of these the machine's disk filled, and validators refused new transfers. Two runs at once then finished that file, in 133 s. The statement had 100,000 refunds, and no fare twice.
An idle machine has still not been tried. Before the disk filled, shard 1 had changed its leader six times in two minutes, since "its clients keep turning to its followers". A batch on a starved machine can do that, and it was not traced.
