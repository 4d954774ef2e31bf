# Keys, control and reserves under faults

A trial from the manual, by someone who wrote none of the code, on real processes on one busy machine. There were two networks of two shards.
One was new, with real keys. The other was made by `054f3004` and upgraded, so that release's command and TypeScript SDK could use it.

## What was promised, and what came back

| Promise | Tried | Result |
|---|---|---|
| A frozen account pays nothing | transfer, keyed `pay`, card, mandate, new hold, new card, the owner's own hold, refund, payout, `top-up`, `cash-out`; the owner changing the key or the controller | all refused, and the balance unchanged |
| A replaced key pays nothing | transfer, keyed `pay`, a closed card, refund, payout, `cash-out`, `set-key`; again after the account was emptied and paid anew | all refused |
| Nor by the old command | transfer, order, debit, card, new card | all refused |
| Both last | two moves, SIGKILL of all 21 validators, an export into a network of one shard | the same nine outcomes each time |
| Holds stand; the owner's own wait, and pass to the new key | a capture while frozen; a payout that the old key had prepared | held |
| Keys stay used under a new key | the same key, and the same reference, by the new key | repeats |
| The old key reads nothing | JWTs for balance, history and feed; a long poll that was open during the change | 401, also for the long poll |
| A mandate's key, and the controller, can change | the old and the new one of each | held |
| A released hold gives the limit back, within the card's day | a hold closed before a local midnight, and one after | exactly one limit in each day |
| `cash-out` pays once | 30 accounts, each killed three times and run again | the reserve got exactly their 300,000 |
| `refund --file` pays once | 3,000 fares, killed four times, then twice at once, while leaders were killed and buckets moved | exactly 300,000. The last two runs paid 663 and 878 |
| It reads files as people save them | 60 variants | 27 read alike, 33 refused with the cause, none misread |
| The trial balance adds up | the reserve's shard stopped over a day's end, with 777 and 55 on their way to it | exit 6 meanwhile; then 832 in transit, and the same figures once `closed`, also after two moves |
| A bad signer sends nothing | one that fails, is missing, prints nothing, prints base64, or has another key | exit 1, with the cause |

**Under load.** 24 accounts paid through a gateway for 70 s, by transfer, debit, card and mandate in turn. One after another they were frozen or given a new key, and each then sent four payments that it had signed before.
Meanwhile both leaders and one more validator were killed and restarted, and half of a shard's buckets moved, and more came back.
3,498 payments were paid before the changes. Of 5,949 that were sent after them, none was paid. All 24 balances matched the receipts.
An earlier run had the moves and no kills, by a fault in its script: 3,226 paid before, and none of 6,609 after.

## What was wrong

No money was wrong.

1. **A repeated `cash-out --close-authorizations` closed a card that was issued after the first,** and said only `repeated`. It closed before it asked.
   The first mend sent the cash-out with an amount of 0 beforehand, which the ledger denies wherever it would deny the real one. That brought back a debit that is meant to fail.
   So the option is gone: `close` frees a deposit, and `cash-out` only pays.
2. **`trial-balance` failed if one reserve had never moved,** as a cold one has not, nor any after a recovery. The archive knows balances only from movements, and leaving that reserve out overstated what is outstanding by all of it.
   It now reads that balance from the validators.
3. **A signer that hung kept the command for ever.** It now has the `--timeout`.
4. **A hold that a card made for its own key pays while the account is frozen.** The ledger cannot tell it from one for an operator. The manual now says so.
5. **Not mended:** a frozen account's unkeyed payment says "too little is available", with a warning on standard error that names the freeze. Its JSON has only `declined`.

With those mended, the run under load was repeated, with 30 killed cash-outs during it: 3,614 paid before, none of 6,351 after, all balances exact, and the audit balanced.
The trial balance with money in transit was repeated too, on the rewritten archive and with an idle reserve, and was exact.

Reading the rules showed no way round them, beyond the holds that [the design](../decisions/keys-and-control.md#holds) lets stand.

Not tried: a rescue, a recovery that loses blocks, a real HSM, the new SDKs' calls, and the time of 100,000 refunds.
