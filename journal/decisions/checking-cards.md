# Checking cards, holds and mandates

**The problem.** [The operations](authorizations.md) had been tested block by block, by their author. No load and no fault had met them, and both the checker and the simulator
refused a log that held one.

## Options

| Question | Options | Chosen |
|---|---|---|
| How do 30 million wallets get cards? | an `Authorize` each before the load; the opening file | the file. The operations would take eight times as long as rush hour's minute |
| How does the checker know those cards? | a table by wallet; a key derived from the address | the address. It derives a card only when it meets one |
| Do days have cards? | always; with `--cards` | the option, so a seed's day is what it was |
| Whose rules does the simulator use? | the ledger's; a third copy; the checker's | the checker's, which follow the tables of the manual and call nothing of the ledger |
| Where does a record keep the authorizations that a read showed? | in the read's row; in a row of their own | their own, so that older records keep their layout |

Seeds 0..40 and 6315330..6315340 have the same fingerprints with and without the change to the simulator. Seeds 7000000..7000500 passed at the first try, and so did a day of 46,900 entries
on real processes, through a gateway, with its faults. The two sets of rules never disagreed. They were written after reading the ledger, so a shared misreading is possible.

## An independent review

It read the change against M2 to M8, V1, U4 and G2, and found no way to move or see money beyond [the stated limits](../../docs/guarantees.md#cards-holds-and-mandates). It found two other faults. Each has a test that fails without its fix.

- **Holds were no load.** Health reports counted only what was paid. Where riders tap in and out, half of a shard's rate goes to holds. So a saturated shard would report half its load, and the policy would not relieve it.
- **One overdue hold gave every fresh key a rider's turn.** Any key may close one, and a `Close` that has expired leaves it open. All who close one record, but its owner, now share a turn.

| Tried once | What it got |
|---|---|
| a stolen card that mixes holds and debits | one limit, though its hold outlives the `Close` |
| a stolen gate with debits signed for later periods | each period's limit, until the `Close` |
| a stolen back-office key | the limits, for the bound payees alone |
| a stolen owner key | all but what is held |
| a leader that dates its blocks to and fro across the end of a period | no third limit. We had expected one, but time cannot go back by 10 s or less |
| a gateway that hides refunds | a refund paid again, to that rider, within the till's limit |

A gateway that ignores P20 can do no more than those keys do without one.

## What a card costs

Networks side by side on four cores of a Xeon with IFMA, whose other cores were full. Profile `measure`, blocks 30 ms apart, round trips of 20 ms, 1,250 fares a second a shard, 24 s.
Validators' µs a fare. Only the figures of one row compare.

| Network | Build | Transfers | Cards | Cards cost more |
|---|---|---|---|---|
| 2 shards, 250,000 wallets, through a gateway | before records were fetched together | 383 | 436 | 14% |
| the same, direct | the same | 372 | 453 | 22% |
| 1 shard, 200,000 wallets; three runs | after | 390; 406; 410 | 462; 468; 477 | 18%; 15%; 16% |
| beside the first of those | long messages are sorted by length before they share lanes | | 459 | 18% |
| likewise | that, and a plan of 240 KiB in place of 60 | | 461 | 18% |
| beside the other two | a later build, whose pages hash digests without their addresses | 388; 355 | 432; 426 | 11%; 20% |

**The aim of 15% is missed by a little.** The gateway spent 121 µs on a card and 127 on a transfer. The scorecard's `cards-cpu` gave 1.08 on four shards, once, but its two runs are one after the other.
No packed run and no release build was measured.

The largest part, about 5 points, is hashing the neighbours' digests, which a credit to such a page pays too. We guessed that lanes were waiting for the longest page, and were wrong:
`hash: sort pages with records by length, in a larger plan` gained nothing, and is reverted. The last row only sizes a change of format, and is unsafe as it stands: a real one needs an index for each digest.
Its two runs disagree by more than it could gain. No other part is over 2 points.

On the virtual clock, a hold, a capture and a card's debit have the p99 of the transfers beside them, in each of three seeds. On real processes the worst of the three was just over 1.05 times theirs, in one run on those four cores.
