# A second reading of the tests that were replaced for rules 8

Keys and refunds moved into the ledger, and many tests of `054f3004` went with the old design. Each of the ledger's, the command's, the SDKs' and the checkers' was compared with its successor.
This was done by reading alone: nothing was run. Those of [the gates](../../measurements/gates-under-faults.md#the-replaced-tests) and of [the edge and the exports](../../measurements/edge-and-answers.md) had a reading of their own.

## Weaker

Most have one cause. A network that began with rules 8 needs no archive, so tests on such a network lost their point. But an upgraded network still runs the old search, and its faults were not moved there.

| | Was | The promise that lost its test |
|---|---|---|
| 1 | `tills::an_archive_that_postdates_…` | A false archive gets no refund paid again whose fingerprint was dropped. The successor's archive only lags. The promise is gone too: see below |
| 2 | `tills::a_refund_waits_until_the_archive_has_the_shard_…`, `a_refund_waits_for_the_block_…`, the SDK's "an archive that lacks a return…" | A format 5 till's return counts though the archive lags (wages-2, booths-5). It was given up for [counters-4](../office/counters-4-a-dead-shards-last-block.md), and the manual says so. No expected failure shows it |
| 3 | The SDK's "a gateway that does not know the token…" and "a token for one account…" | A 401 does not narrow the search for returns, and a 403 does (counters-3). `olderReturns` still has that branch, and no test takes it |
| 4 | The payout in `back_office::an_archive_with_a_gap_…`, and the SDK's refund with `whole_since` | A list with a gap lets no older payout or refund be paid again. No test of a job has a gap in an upgraded network |
| 5 | `forgotten::before_the_upgrade_an_archive_that_hangs_…` | An order that *needs* a hanging archive ends unpaid, and in time. The test that stays has only the optional search |
| 6 | `stored_6`, the pass before the upgrade | This build pays no stored order again *before* `admin upgrade`. `stored_7` repeats them only after it, and `forgotten` repeats only this build's own before it |
| 7 | `an_order_does_not_read_all_…`, as moved | A *new* order, to another payee, reads none of them. Its last line was dropped |
| 8 | The independent `upgrade-in-a-storm` and `going-back` | A shard's rules never go back (P90). Every receipt was judged, and now one probe is, after the storm |

## As strict, or obsolete

| Tests | Verdict |
|---|---|
| K1, wages-3, wages-5, kiosks-5 and receipts-5, in `chain` and `protocol` | Expected failures became assertions of the outcome under keys. What needs no key is a rule of the manual |
| known-10, porters-3, ramps-6 | The same faults, for `top-up`. A plain credit has no promise, and had only an expected failure. That a reading key does not wait is still in `every_top_up_of_a_batch_…` |
| The rest of `forgotten`, `tills`, `back_office` and `hindered_jobs` | As strict. Where `unknown` was due, the true answer is, and balances are still checked. The stranger's 2,000 only pay its deposits |
| `recovered_jobs`, `paying_once`, `stored_5`, the merged `stored_7` | As strict, or stricter |
| The three payouts of `lost_tails` | They do not differ from `054f3004` but for types |
| `office-recovered.test.ts` | The late change gives the second test its text of `054f3004` back. The first demands `seen-before` and all paid where it took `gap`, with the same balance |
| The SDK's other office tests, `back-office.test.ts`, `archive.test.ts` | As strict. Kills come one request earlier since no probe is sent. K13 keeps an expected failure |
| Spare holds, `abandoned`, the way back to format 4, guessed rules, format 6 | Obsolete |
| `full-bucket`, `rides-in-doubt`, the storms' numbered operations and their plants | Obsolete. A gate with a refused token is still tested in `operations.test.ts` |

## The checker's late edits

`check/keys/rules.rs` followed the ledger four times. `promises.rs`, which asserts one success for each key and refunds within the fare, did not change, and nor did the simulator's workload.

| The edit | Verdict |
|---|---|
| An older till's return is dated by its expiry too | Stricter |
| Listed and imported refunds count as the larger sum | Right: they are two accounts of the same refunds |
| A guarded debit with a plain order's key is checked against that order | Stricter. The edit before it, of `order_key` and `has_order`, had let such a debit through in the ledger and the model alike. Seeds failed, and the ledger was mended |
| A capture, or a debit with `expected`, has no gap | Looser, as I8 now is. `promises.rs` knows only carried rows, so it cannot say whether that is safe |

## Changes that were not listed

No seed range, limit or timeout was loosened in what was read.

- Seeds below 250,000,000 that open with the newest rules now have rules 8, as at each new version.
- The independent replay takes any size of key deposit. Only `many-keys` checks it.
- `killed-gate` has a till, and waits until its folder is empty, not for 5 s. So it judges the net charge, as the new promise does.
- Python's test of `whole_since` passes `accept_unchecked`. The seeds with cards must reach the same marks as before.

## Found on the way, and not run

- **A refund of `054f3004` whose fingerprint was dropped is paid again if the archive hides it.** The ledger says `forgotten`, `refund` sends the empty list, and the ledger takes it. This used to need `--trust-archive`.
  The known issue K13 names only refunds by hand and by `4eb78bfe`.
- **A gap does not stop a capture that bears a lost payment's key.** An owner pays under a key, the block is lost, and the payee keeps the credit. A capture or a mandate's debit with that key then pays again.
  The export undoes only what was *first* sent as such a debit.
- The command counts `unused/` returns in any network that began before rules 8, and TypeScript only in one from before rules 6.

## Ending

All three finds [are mended](../../decisions/what-the-fingerprints-cannot-tell.md). Python had counted no `unused/` return at all, and now leaves such a fare to the command.

| | Its test now, on an upgraded network |
|---|---|
| 1 | `upgraded_archives::an_archive_that_hides_a_forgotten_refund_…`. It sends the worst list that a liar could cause, and so needs no archive's insides |
| 2 | **The promise is not restored,** since it is the wait that counters-4 forbids, and no client knows whether a fare is older than the upgrade. `upgraded_archives::a_refund_counts_the_return_of_a_till_…` is its expected failure, and the manual has the rule |
| 3 | The SDK's "a till's return counts in any upgraded network, and only a 403 narrows…". It failed at first: with a token for one account, a refund waited out its patience for a spare gateway that was down. The brief first look of `054f3004` is back |
| 4 | `upgraded_archives::an_archive_with_a_gap_…`, and the list with `whole_since` in `office-upgraded.test.ts` |
| 5 | `upgraded_archives::an_order_that_needs_an_archive_that_hangs_…`, with the old limit |
| 6 | `stored_7::after_an_upgrade_…` repeats every stored order before the upgrade too |
| 7 | `second_folders::an_order_does_not_read_all_…` pays a new order, and demands that its search has not failed. That network began with rules 8, and runs the same search |
| 8 | Both stories send an order throughout that rules 7 decline and rules 8 refuse, and judge each receipt by the three old checks |
