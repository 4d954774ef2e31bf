# What an export carries of keys and refunds

**The problem.** A recovered network has the old one's money and none of its history. With rules 8 the ledger alone decides whether a key has paid, so a network that opened without the rows would pay every retry again,
and refund every fare from zero.

## Where the rows come from

A row is a pure function of a successful transaction and its block's time. So the export writes it at the one place where it counts the money, and the two cannot differ: a payout's debit that is undone has no row.
States give their rows as they are, with those in parcels on their way. Rows are united by identity, so it does no harm that a move shows one on both sides.

| Option | |
|---|---|
| Execute the chain from an archive's checkpoint | An archive has transactions, not whole blocks |
| Take rows from the newest state, whatever the cut | A row without its debit calls a payment `repeated` that the new balances lack |
| Rows in `claims.bin` | Every command reads that file, and every later network keeps a copy for good. Rows can be gigabytes |
| **A file of their own, `keys.bin`** | Only `init` and the next export read it |

An import is the one operation that may succeed and write nothing, since the ledger skips a subject that has a row. The export must skip the same ones. It first ordered imports by their day.
The seeded test then found two on one day, on both sides of a move, counted in the order in which threads read the shards. They are now ordered by their time.

A chain of nightly exports would grow for ever, so it drops rows whose days are over, and notes the last day of the refunds among them. It first went by the shards' clocks alone, which the ledger does not trust.
With clocks nine days ahead, the ledger kept a key that the export dropped. It now also goes by its own machine's clock. A block's time stands in for the steady clock, which archives do not give with a transaction:
if a shard's clocks were days behind, a rolled row ends that much sooner than the ledger's.

## Who is in doubt

A debit can be lost while its credit is kept. Its key has no row, and a credit names no payer. The payer may have no balance in the export, or be unknown to it, so the mark is on buckets.

| Option | |
|---|---|
| Only where a credit was kept | Enough for the money. But a caller who holds a receipt would be told `paid` a second time |
| Every bucket, after any loss | Simplest. One lost shard would then stop the back offices of all |
| **The lost shards' buckets, and any that ever moved** | Lost blocks may hide whole moves. It needs only what exports of layout 7 already have, so they get their marks too |

One case escaped it. A lost block can send on a credit from a third shard, whose own tail is lost without a trace. The first test of that passed without a fix, because the receiver's header names the first sender (Q5).
It fails if the receiver ends at a gap, where no header is known. So all buckets are doubted if an account that has moved keeps a credit.

A loss of which no source has a trace marks nobody. Debit and credit are then both gone, and a retry pays once.

## What was paid before rules 8

Exports already had the fingerprints, for the command to search. The new network now opens with them, with a time before which they are not whole. That is the opening itself if the old network began before rules 6,
unless a state says when it switched. It is the old genesis if that network had been recovered under earlier rules, and so had opened with none.

No archive records when a shard switched to rules 8. So on an upgraded network the export adds a fingerprint for every old nonce, where the ledger has only a row. That can only deny more: `forgotten`, and never a second payment.

## How it is checked

`exported_keys.rs`, in the archive's tests, compares exports with the ledger's own rows: over 16 seeds with moves, gaps, files and chains of bases, and after every slice of a move of 1,044 rows.
`recovered_keys.rs` recovers real networks up to three times in a row, with and without lost tails, and from the stored exports of formats 5 and 7.
