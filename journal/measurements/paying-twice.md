# Trying to get paid twice

An independent test of idempotency keys, refunds, payouts, top-ups and `reconcile`, on the day that they were written. The tester wrote none of them, went by the manual, and then read the code for leads.
All ran as real processes of the `dev` profile, in networks of one or two shards, on a 32-core machine with a load of 70 to 95. The finds are of `4b7dcc24` and later, and the scripts were run again on `94ecda39` or later.

**No key paid twice in a running network.** Every find that moved the wrong money was after a recovery with lost blocks, or in the upgrade.

## Under faults

Each round offered the same work through the command, TypeScript and Python at once: an invoice with a key, a top-up that its rider spends at once, four refunds of 100 of a fare of 250 from two tills and the owner,
an order by reference as `pay` and as `debit`, and a payout of 300 lines from three callers. Each command had a new `--state` folder, and about half were sent a signal at a random instant. Everything was then run to its end.

Meanwhile, every few seconds: a shard paused for 4 s, a gateway paused or killed, two or all seven validators killed, the payer's bucket moved, or a seat replaced. The later runs also moved half of a shard.

| Build | Rounds | Faults | Commands ended by SIGKILL | Wrong balances | Two ids, or two callers told `paid` | Declined after a top-up |
|---|---|---|---|---|---|---|
| `4b7dcc24` | 70 | 41 | 124 | 0 | 0 | 0 |
| `94ecda39` | 93 | 47 | 93 | 0 | 0 | 0 |
| `7b6d862a`, the last | 23 | 20 | 36 | 0 | 0 | 0 |

Node.js starts slowly, so TypeScript mostly came second. In the first two runs it made none of the invoices, and 7 of the refunds. Two replacements in each of those were refused, since the standbys were used up.

## What was found

| | What happened | Now |
|---|---|---|
| 1 | A lost refund whose rider had kept the credit could not be named to `reconcile`. `--paid` wrote a payment's key, and the fare was **refunded again** | `--refunded` |
| 2 | A lost split payment counted as paid for one kept leg. The other payee **never got its 1,004**, and nothing said so | `unpaid_legs` |
| 3 | `reconcile` listed as open the credits that it had just matched | mended |
| 4 | `refund --old-database` of a lost fare advised adding `--old-database` | mended |
| 5 | 50 that was refunded by hand before the upgrade counted as 100 after `reconcile`. A review found it at the same time | mended |
| 6 | The manual gave `refund` the exit codes of `pay` | mended |
| 7 | After the upgrade, `054f3004` called a healthy archive damaged, and advised a restore | the archive takes format 11 |
| 8 | Between the roll and the upgrade, `debit` and `capture` with a reference waited 10 s and failed | they work. Refunds and payouts still wait, and the runbook says so |
| 9 | After lost blocks, **no hold of any rider of that shard could be captured** with a key or a reference, for 400 days, until the rider reconciled. That went for new holds too | a hold's or a mandate's debit with `close` or `expected` has no gap |
| 10 | Two equal lost top-ups both counted as paid for one kept credit, so **the rider had 2,000 of 4,000** | a credit stands for one payment |
| 11 | `payout run` said that all lines were paid while its hold was untouched, since a debit's key was taken. We took the key by hand; in use, it would outlive its hold's by some days | the hold's total must agree, and those keys lapse first |
| 12 | After `--paid`, a repeat named the id `000000…`, and waited 10 s for its receipt | mended |
| 13 | The manual did not say that two operators share a rider's keys. `too-many-keys` advised a wait that never helps a fare | both reworded |
| 14 | A second `debit --expected` with the same amount and reference was **refused as paid before**. `054f3004` paid it | its key has the total. Without `expected`, a second hold is still refused, and the manual says so |
| 15 | Two strangers with 18 units used up a bucket's free rows. A whole balance was then declined as too little, with no reason | still declined, as designed. The message and the manual name the deposit |
| 16 | Last week's top-up, which was carried over, was taken for this week's lost one, so its credit was no longer listed | mended. It came with the fix of 3 |
| 17 | A payment in the folder took a kept credit before one that the owner had named. Found by reading | mended |
| 18 | `054f3004` cannot search an archive of format 11. So its `pay --reference` warns, and **pays again** an order that only the archive knows, as one of an SDK. It came with the fix of 7 | **open,** and a known issue. The runbook replaces that program first. Staying at format 10 would end it, and bring 7 back |

Two of the 18 came with fixes, so `reconcile` deserves another test. It matches by payee and amount, and has the most cases.

## What held

- One invoice by `pay`, `debit`, a replaced card, the gateway's two routes and both SDKs, with and without an archive, with `--resend`, and with Ctrl-C while its shard was paused.
- Keys that are blank, a megabyte long, or accented are the same in TypeScript and Python, and the short ones in the command. Empty and ill-formed ones are refused. The two encodings of `café` are two keys.
- Whole balances, an exact card limit, and 3,000 keys of one account. A stranger evicted no key.
- Partial refunds, split fares, a declined fare, one that never ran, a refund of a refund, and the 257th refund.
- Payouts with a lost plan, with holds closed half-way, of nearly a whole balance, and cut by lost blocks after a payee had spent its wage.
- A top-up to a paused shard was `unknown` in all three languages, also as a repeat, and was paid once.
- Orders, refunds and half-run payouts of `054f3004`, after a roll, the upgrade, `reconcile` and a recovery; with 2,300 orders; and from an export of that release. Its manual's recipes run unchanged.
- A gap survived a move and a second recovery, and an earlier `reconcile` did not lift it.

## Left as it is

- After lost blocks, a card's `debit --reference` and an account that is made later still get `gap`. Only the command can reconcile.
- The TypeScript SDK of `054f3004` ends a refund as `bad-answer` after 10 s, if the fare has a new one. It pays nothing.
- A repeat with the same `--receipt` exits with 1 once that file exists, as before.
- By reading: if a hold was lost together with its capture, and is made anew without a key, the capture's key can pay again.

Not tried: a rescue, a lying gateway, a key's expiry, PostgreSQL, and programs of `4eb78bfe`.

## Times

Once each, with the program's start.

| | Small | Large |
|---|---|---|
| `pay`, `debit`, `top-up` with a key, new or repeated | 20 to 110 ms | 50 ms, beside 12,500 keys |
| The same in TypeScript; in Python | 10 to 50 ms; 6 to 50 ms | 3,000 in 1.6 s, in Python |
| `pay --reference` | 20 to 110 ms | 0.5 s, if the ledger has forgotten some of 2,300 |
| `refund` | 20 to 200 ms | up to 1.1 s, if the fare has a refund from before rules 8 |
| `payout prepare` | 40 ms to 1 s | 2.0 s for 100,000 lines |
| `payout run` | 30 to 80 ms | 52 s for 100,000 lines, and 1.5 s when repeated |
| `reconcile` | 20 to 180 ms | 0.5 s for 2,309 keys |

**The worst gap** is a key before the upgrade. The refusal comes at once, but the command and both SDKs wait out their whole timeout: 10 s, where a payment takes 50 ms.
The next is the refund of an older fare, which waits for an idle shard's next block.

## A second reading of what cannot be mended

| Bug | The rest | Verdict | The manual's rule |
|---|---|---|---|
| [K1](../bugs/clients/k1-an-order-from-a-second-folder.md) | a payment with no key | Right. It has the bytes of a fare, and two honest fares may be equal | paying-once.md, "Without a key" |
| [K13](../bugs/office/K13-a-gateway-hides-a-refund.md) | a refund by a plain payment | Right for the ledger and for a lying archive. But `054f3004` counted it from an honest archive, and a network that began with rules 8 does not: `pay` and then `refund` gave back 500 of 250. That part is a choice, and a step for users | paying-once.md, "Refunds" |
| [refunds-x1](../bugs/office/a-refund-after-a-gates-return.md) | the same, beside a gate | Right. A gate has no archive | gates.md |
| [kiosks-5](../bugs/office/kiosks-5-an-old-refund-repeats-a-new-one.md) | a first refund by `4eb78bfe` | Right. It is a plain debit, and `refund` counts it from the archive. Read, and not run | paying-once.md, "After an upgrade" |
| [counters-4](../bugs/office/counters-4-a-dead-shards-last-block.md) | format 5's returns that the archive lacks | A trade, and a fair one: the wait that would find them is the bug | the same |
| [known-10](../bugs/clients/known-10-declined-after-a-top-up.md) | a plain transfer's late credit | Right. No shard can count what is stuck in a dead one | paying-once.md, "Top-ups" |
| [ramps-6](../bugs/clients/ramps-6-a-key-that-only-pays.md) | a key that only pays waits | Right without a new request to validators, and it ends as `unknown`. Read, and not run | it was missing, and is now under "Top-ups" |

Find 9 changed three tests in `lost_tails.rs`. They no longer reconcile before `payout run`, as in `054f3004`, and expect the same balances. They are as strict.

## A second try

Key changes, reserves, the C gate, deleting history and the gateway's new server came later. So another tester, who wrote none of it, tried again from the manual, on `46ac63ea` in the `measure` profile.
**No idempotency key paid twice, and no fare was refunded beyond its amount. Two orders without such a key were paid twice.**

| | What happened | Now |
|---|---|---|
| 1 | One `--state` folder **paid the same order twice,** with no reference or key: as `pay`, and again after `set-key`, or as `debit`. The folder kept transfers and debits apart | the folder knows an owner's order, whoever signs and by either command |
| 2 | After a cash-out of all, the same key with `--amount` was `key-reused`, though the manual said that any later one is a repeat | the manual is put right |
| 3 | `refund --file` takes no `--old-database`, and no page said so | the manual says so |
| 4 | TypeScript's `Office.refund` called a changed key's `{ account, signer }` a bad address | mended |
| 5 | The refund service refused a card for the account's own present key | mended |
| 6 | In a network that `054f3004` had recovered, between the roll and the upgrade, `pay --reference` from a new folder **paid again** what the earlier network had paid. That release refuses it | it ends with `needs-upgrade`. The story `recovered-before` failed before that, and passes |
| 7 | After an upgrade from rules 4 or 5, the logs blamed `gap` on a recovery | reworded |

What held:

- The story `every-caller`. The command, a signer's program, `refund --file` and both SDKs raced 10 rounds of an invoice, a top-up, three refunds and a cash-out. There were 112 kills, 40 new keys, 15 freezes and 10 moves, while validators and the gateway failed.
- Keys, refunds and payouts across `set-key`. Deposits that four machines raced were paid once.
- A recovery that lost a top-up, two cash-outs, refunds by the office and by the service, and payments by a changed key. Each got `gap`. A false `--nothing-else` had the service refund twice, as the guarantees say.
- Exports from validators, from backups, from a chain of exports, and from a record whose old history was deleted: each kept the keys and refunds. The first three had a freeze too, and kept it.
- With history deleted, `refund`, `collect`, `lookup` and `payout prepare --recover` said `gap`, and keys still named their first payments.
- A second recovery of a network that `054f3004` had recovered, and that network after its upgrade.
- The C and TypeScript gates: a second gate or `give-back` on a live folder is refused, and `give-back` refunds no fare that can still ride. Their reports waited while `set-key` had closed the service's card.
- A day that closed during 4,593 top-ups and cash-outs, with a shard paused over midnight and a reserve moved. The trial balance had our own sums on both days, and 40 units in transit. It was the same from a new index.
- Every process was restarted 91 days later. Fifteen minutes on, keys of 1, 89 and 90 days paid again, as documented, and those of 91, 92 and 400 did not. The fare's refunds were `too-old`, and nothing was paid when the clocks went back.

Not tried: a lying gateway against the back office, PostgreSQL, a real HSM, and the Go and Java gates.
