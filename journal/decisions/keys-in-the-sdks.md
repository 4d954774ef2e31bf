# Keys, top-ups and refunds in the SDKs

**The problem.** A top-up that an SDK handled twice was paid twice, since each call signed anew. The TypeScript back office found out what had been paid from an archive, and checked
that with numbered nonces and with debits that could only be denied. Python had no refund. [The ledger now keeps keys](idempotency-keys.md), and this page has what the SDKs make of them.
Options without a number were weighed on paper.

## A repeat is an outcome of its own

The ledger denies a repeat. But the README has always said of `denied` that nothing was paid, and in Python such a payment is false. A shop would tell its customer that a paid invoice had failed.
To call it `paid` would hand out a receipt that does not say so, and would count the invoice twice in the caller's books. So it is `repeated`, with `first`, and true in Python.
For the same reason the denial `gap` is `unknown`: that payment may have been made before the recovery.

In TypeScript every payment keeps `action.kind === "debit"`, with an optional `idempotency` or `refund`. Seven kinds, as on the wire, would have made each program that reads receipts overlook keyed payments.

## Proving that a top-up has landed

| Option | Verdict |
|---|---|
| Read the rider's balance | built first, and proves everything. But it takes `balance:all`, which shows an issuer every rider's money. With only `pay`, the money left and the call stayed `unknown` for ever |
| Take the gateway's word from `/v1/top-ups` | the only success in the SDK without a proof |
| Read only the shard's counts, and see from the directory that the account is not moving | a wrong guess: the directory names a move only once it is over |
| **The gateway's route, and then the shard's counts** | built. It needs no scope. A lying gateway can be believed only while the rider's account is moving, and then costs a declined tap and no money |

A repeat does not say where the first credit went, so the rider's shard must have all that the payer's has sent. The client's read token learns only of a top-up that has landed.
Otherwise one that is stuck in a dead shard would hold up all its reads of the rider's shard. Python uses the Rust client, whose validators answer for the account itself.

## Payouts

- **A hold that is gone** has mostly paid all its lines. Its last debit is sent again, and `repeated` proves that with no archive.
- Otherwise the archive gives its total. The next debit must then be no repeat, and the one before must be a repeat or have a receipt. Before, only the first half was checked, so a gateway that overstated a total got unpaid lines called paid.
- **A key may lock a unit,** which an account that holds exactly the payout does not have, and no older plan has set aside. Such a debit goes without its key, since `expected` still pays it once. A test pays 17,000 lines that way.
- `collect` used to send a debit under an id that nothing has, to get a fresh reading. It now sends the debit that is owed, and the denial serves as well.
- `abandoned` is gone, since only a hold that was meant to fail could prove it. Such a payout is `seen-before`, and `recoverPlan` says whether it was ever whole.

## What was paid before rules 8

`trustArchive` is gone, and `trustedGateway` stays. Two flags said the same thing, and this one also decides who is asked.
My first refund asked the archive only after the ledger had said `forgotten`. That overlooked a refund by hand, or by `4eb78bfe`, which leaves no fingerprint. So a network that began before rules 8 always lists first.
Python does not count such refunds a third time: it finds one, and leaves the fare to the command.

Three things still rest on a gateway's word, unless it is named as one's own. Each needs a lie, and something that was paid without a key:

- a refund that left no fingerprint, which the gateway hides;
- the later of a fare's older refunds, once the merchant's frozen list has dropped the fare;
- the unpaid lines of a hold that was closed half-way, if its debits had no keys or another key asks.

The SDK of `054f3004` refunded twice and was killed in a payout of 600 lines, on rules 7. After the upgrade it stopped with `gap`. The new one named both refunds, kept the rest within the fare, and paid each line once.

## Offline taps of a closed card

The example back office asked only whether the mandate was open. But a mandate outlives its rider's cards, so a thief's taps were collected after the card had been closed.
To charge nothing for a card that is closed at the upload would give free rides to whoever closes a card each evening. So each tap is held against the time of the close, by its receipt.
A tap that is later than the newest reading waits for the next run, since the card may have been closed in between. The certificate now names the card's id, because a key may be authorized again.

## Successes that were not checked

| Call | What passed for a success |
|---|---|
| `statement`, `totals`, `history` | ends that the gateway could not check. Only a field said so |
| `history`, `search`, `operations` | a list that reached back to a gap. An empty search looked like an unpaid invoice |
| `totals` | several days that were cut after one day's last line, or within the next line |
| `payAll` | no outcome for a payment that was sent, if its next attempt threw |
| `runPayout` | a closed hold's total, as above |

A statement that a proxy had cut was already an error in both SDKs, and Python's batch already told of every payment at Ctrl-C. A page that is `behind` stays a success: it is right as of its time, and covers the read token.

## Speed

`speed.js 4 4000` and `speed.py network 4000`, on 2027-01-10, with four shards of a `dev` build. Other work kept the machine at a load of 15 to 47 on 32 cores, so go by the client's processor time.
A payout is counted in lines. Python has none, so its row is a keyed debit of eight lines, counted in lines too.

| | TypeScript: alone | a second | CPU each | Python: alone | a second | CPU each |
|---|---|---|---|---|---|---|
| pay | 5 to 14 ms | 1,300 to 2,000 | 0.97 ms | 5 to 14 ms | 2,100 to 3,500 | 0.47 ms |
| keyed pay | 5 to 11 ms | 1,400 to 2,200 | 0.81 ms | 5 to 29 ms | 2,100 to 3,200 | 0.53 ms |
| top-up | 38 to 46 ms | 400 to 780 | 2.3 ms | 36 to 39 ms | 1,200 to 1,800 | 0.80 ms |
| refund, at first | 7 ms | 434 | 3.4 ms | 11 ms | 176 | 5.9 ms |
| refund | 11 to 35 ms | 620 to 790 | 1.6 ms | 6 to 31 ms | 970 to 1,280 | 1.3 ms |
| payout | 16 to 59 ms | 1,200 to 3,900 | 0.38 ms | 8 to 31 ms | 5,500 to 7,100 | 0.21 ms |

The worst gap was the refund by a receipt, which asked governance anew for each fare, as `verify` does. TypeScript now goes by governance's last word, as a look-up does. In Python only verification makes a `Receipt`, so it is not verified again.
I took a top-up's 40 ms for a delayed TCP acknowledgement. It is the wait for the slice that carries the credit (X3): the SDK's own proof takes 2 ms of it.
