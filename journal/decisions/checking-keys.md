# Checking keys and refunds from outside the ledger

**The problem.** Rules 8 move "was this paid?" into the ledger. Four rounds of fixes to clients had each passed their own tests and still paid twice, so the ledger's own tests are not enough.
The simulator's books foresee every balance and every parcel. Once rows exist, they must foresee those too, or no seed with a move can pass.

## Two models, and why one was not enough

| Option | For | Against |
|---|---|---|
| Take each outcome from the ledger, and check only the promises | short, and owes nothing to the design | it cannot tell a payment that is wrongly refused, a wrong deposit, or a lost row whose key nobody sends again |
| Do the rules again by hand | sees a wrong row in the block that writes it | it is written from the same design, so it repeats the design's mistakes |
| Call the ledger's functions | no work | checks nothing |

We built the first two. `check/keys/rules.rs` foresees every answer and row. `promises.rs` has about 100 lines, and knows nothing of rows, shards or sweeping: one success for each key until some block has shown a later day,
a repeat names that success, and a fare's refunds stay within it for ever. The simulator and the checker of real runs share both.

**Each earned its place.** The first caught [16 weakenings of 16](../measurements/weakenings.md#keys-and-refunds), most within five seeds. But it agreed with the ledger on the first real fault, since it had copied that.
The second found it in seed 300000787: an older till's undated return ran after its fare's row was swept and all clocks had gone back, and a fare of 3 was refunded 6.

It found a second fault that the first had copied too, four minutes after a late change to the key of a debit with `expected`. A payment under the plain order's key that also had `expected` no longer looked at that order's fingerprint, so what was paid under rules 7 was paid again.
That failed 29 seeds of 4,343. The 120 that were played with the change had passed.

## Reaching a sweep in a storm of seconds

A key lasts at least a day, and a shard believes a new date only after a quarter of an hour of blocks.

- **Open two seconds before midnight.** The rows of a recovered opening, and those of refunds of fares that are 90 days old, then lapse in the storm at no cost. But no key of the run itself does.
- **Let days pass.** The calendar leaps, and then hurries in steps of 20 s, so that probation takes 45 blocks. With the 4 s of the existing fault it would take 225. Only seeds with under 10 ms a trip have it.

Of 1,200 seeds, 570 swept a row, 165 paid a lapsed key again, 125 repeated a key at a new owner, and 21 after a rescue.

**A wrong guess.** 64 imports of 16 rows were to use up an account's 1,024 free ones. No seed of 400 then had a deposit, because riders give some operations a lifetime of 0 or 400 ms. Only the marks showed it. With 84 imports, 29 seeds of 1,200 release a deposit, and 26 move one.

## A recovery

The simulator has no archive, so it cannot play an export. A quarter of its seeds open with made-up rows and gaps, which checks what the ledger does with them. That the export finds the right ones is for `disasters::keys`, on real processes.
Those are new seeds with kinds of their own, so the six earlier disasters play as they did.

## Earlier seeds

Keys begin at seed 300,000,000. Seeds from 250,000,000 up to there test fingerprints, which rules 8 no longer write, so they open with rules 7. The pinned seed 251000321 takes the same 451,944 steps as on `054f3004`.
Lower seeds open with rules 8, and draw the same mixes, but their runs differ: seeds 0..24 take 5.1 million steps, against 5.3. We did not trace why. The other pinned seed, 6315336, is one of them, and its test already plays timings until four reach its mark.

## What is not checked

- No seed has a lien, a bucket that has dropped a fingerprint, an imported refund, or more rows than a limit allows. The ledger's own tests have those.
- The rules were done again after reading the ledger's code, and not from the documents alone. The same goes for the keys of `independent/`.
