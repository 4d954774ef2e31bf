# A second reading of the tests that were replaced for rules 9

Each assertion, limit, workload and seed of `32b0f75c` that has changed was compared with its successor, and so were the arguments that a bug may stay.
This was done by reading. Only the tests that were then made stricter were run. The fixes that are proposed below were not tried.

## Weaker, and made as strict again

| | What had been lost | Now |
|---|---|---|
| 1 | `Promises::pay` knew signers and terms only of payments under rules 9. So a debit could pay again, with the same signer and terms, what rules 8 or an earlier network had paid | It knows those too. `only_another_signers_owed_debit_…` tries all three pasts |
| 2 | It let any debit under an authorization share a key, also a card's or one under the account's own hold. The ledger lets only what is owed | It is told whether the debit is owed |
| 3 | The independent `may_follow` let a debit under the account's own hold share a key | It does not. This was checked on two made-up rows, and in no storm |
| 4 | Five of the 16 weakenings of `model/weaken_keys.py` quoted code that had moved or doubled, so it stopped at the first | They quote today's code, and `quotations.py` checks them. They were not played again |
| 5 | `a_gate_opens_only_with_one_way_…` lost its stranger's till, and no test showed that a wrong key's fares are kept | `give_back_takes_the_merchants_new_key_…` tries a stranger's key and the replaced one first |
| 6 | `index::moments` took any `whole_since` from the gap's end on, which includes the bug f8-history-10 | It wants exactly one microsecond later |

For 1 to 3, the exact models would still have shown a ledger that went wrong alone. But they have the ledger's author, and the promises are there for a mistake that both share.

## Still weaker

| | Was | What has no test |
|---|---|---|
| 7 | One success for each key | Both checkers let a mandate's new key pay other terms under a key that the mandate has used. The ledger denies that, unless the first payment lies beside another party's row. Only the exact models check the denial. No plant is a card's second payment, or an owed debit of the same terms |
| 8 | `callers::a_gateway_is_not_ready_while_one_shard_has_no_room_…` | A gateway that a shard keeps out is not ready. That code still runs beside validators of `32b0f75c`, and at 8,192 clients |
| 9 | The lagging archive of `office-upgraded.test.ts` | It stops lagging at any reading, so a right client never gets a stale list. The test shows that a reading comes first, and not that the list is asked for with that reading's token |
| 10 | The seeds from 300,000,000 and 400,000,000, which had the newest rules | Those that open with keys now stay at rules 8. A network that opens with rules 9 has 100 seeds of its own, which must reach only four marks. `weaken_keys.py` plays the former, and weakens nothing of I9 |
| 11 | `edges::a_fare_by_a_clock_that_is_past_midnight_…` | The totals of both days are now `behind`, and nothing asks again once the first has closed. So "in one day" is half shown |

## As strict

| Tests | Verdict |
|---|---|
| The killed payouts of `disasters`, `lost_tails` and `recovered_jobs` | One leg of 8 lines' sum was the bug f8-rules-2. Eight legs pay the same, and seeds, draws and assertions are unchanged. The last now has the payout's key, and the other two still have none |
| [`one_flipped_bit_in_the_newest_vote_…`](f8-tests-x1-a-flipped-batch-that-was-not-the-newest.md) | It harms no disk after a kill that left the next batch only in its copy, since the log would then lack two. Such a kill must still cost no rejoin, and the assertions are unchanged |
| `records::a_damaged_segment_…`, `back_office::refunds_never_exceed_…` | Each demanded what is now a bug: a signature past a hole, and a refund without its archive. Each demands the wait, and then the old success |
| `recovered_jobs::a_kept_credit_…` and `an_account_pays_nothing_…` | The same balances. What cannot be proven is no longer called paid. Its lost record and `places/` only restore the old scene |
| `--nothing-else` in `forgotten` and `office-upgraded` | `open` is still listed with that option, and must be empty |
| `upgraded_archives`, `retention`, `answers`, `record`, `office.test.ts` | Stricter. The calls with a `trustedGateway` have twins without one in `payout-proofs.test.ts` |
| `migration`'s `AsBefore`, `checked_lists` | As strict. The first undoes just two changes, and the second now tries both sources of opening balances |
| The independent replay, and its plants | It still demands one exact outcome. The plants of a freeze and a new key change one row in place of many, which is harder to see. The lost leg is now planted in the last feed, which is the one that is held against the receipts |
| The other tests of `callers`, `credentials`, `card_gates`, `stored*`, `versions`, the input's, the chain's and the scheme's | Other codes, versions, names or options, and the same outcomes |

No seed range, limit or timeout was loosened. The simulator's full disk now also drops files of changes, in every seed, as a node does.

## Reproductions that can no longer run, or say right

| Script | The project's test |
|---|---|
| known-u13 | As strict: five reports that would use up the limit, and then an honest gate's rider is repaid in full |
| operator-2 | As strict. It has two equal payments for five, but also other payers', and `disasters::flat_price` draws more |
| operator-11 | It did not show that the old database and its files are untouched, and now does. It starts no old program, which CI lacks for that suite |
| known-k32 | **The script is right, and the bug is open.** Its token had an expected failure. Its credential, within the list's 90 days, had none, and now has |

## The arguments that a bug may stay

An argument fails if there is a fix that costs only speed, availability or a format.

| | What holds | What fails, and the fix to try |
|---|---|---|
| [K1](../../decisions/rules-that-stay.md) | Two payments with no key and no reference are two | It leaves out an SDK's payment with a reference. If the search for it fails, the command warns and pays, and it does not wait for an archive that lags. Search from a fresh reading, and say `unknown` without an answer, as `refund` now does |
| U12 | A hold for another key must stand, and a thief gains nothing by its own | It leaves out the payout that a card has prepared. Those holds are for the card's own key, and have no payees. So whoever steals the card later takes them all, after a freeze too. Stop a hold that a card has made for its own key, as the owner's own is stopped |
| U19 | The limit of the day of the theft, and a credential's bounds | Signing for later days. The page has the fix itself: a card's debit names a recent block. The card need not believe the gate, since a false block only voids the debit. It costs a format, and a bound on a gate's time offline |
| U20 | All three. Either answer to a client that writes only to followers costs availability, so the fix is no gain | |
| U21 | Two holders of one secret cannot be told apart | |
| [U36](../keys/U16-strangers-use-up-a-buckets-free-keys.md) | Deposits must stay while their rows do, or one caller fills a shard's memory | It leaves out the refund card that stops at 262,144 rows, which is under 3,000 refunds a day. Bound its rows by their deposits and its limit. That costs memory, so it follows limits-4 |
| [U2](../tables/f8-rules-8-a-column-was-guessed.md) | | No reader can tell what `1,000` means either, and that is refused as a `Doubt`. Let an unquoted cell of three digits or look-alikes (`O`, `o`, `l`, `I`) after a number raise it too |
| [keys-2](../clients/keys-2-an-older-command-with-a-stale-archive.md) | No change to the old database stops the old program | Validators "can only pay both or refuse both", and refusing costs only the availability of a program that is two releases old. They can refuse its nonces at admission under rules 7, which forks nothing, and the archive is migrated after the roll. Rules 9 can deny an undated `once:` that is no capture |
| [K13](../office/K13-a-gateway-hides-a-refund.md) | Today's state does not tell a refund by hand from a gift | Its pages refuse three fixes for their cost alone: a root of references, a row for each payment that names an id, and `gap` without an archive. Try the last first, so that only the merchant's own archive or `trustedGateway` is believed, or else `reconcile` |
| [U15](../security/f8-u15-and-rescue-x6-floods.md) | A flood that fills the link | The rest, as the page admits. Share handshakes out by address, and give riders whose accounts were read a queue of their own |
| rescue-x6 | Enough keys cause some delay | The square. Serve the key that has had the least time, as the page says |
| [K32](../security/f8-k32-an-old-list-is-believed-for-ever.md) | | A `tokens.json` can expire as a list does. And a new gateway can stay unready until it has compared both with another gateway's |
| K21 | `unchecked` is a true answer | |

## Found on the way

- **`balance` just after `give-back` can lack the refund.** One run read 9,750 for 10,000 from the same folder, and three with a later payment before the reading were right. `give-back` seems to add nothing to the folder's read token. The test now reads as the other gates' tests do.
- A refund in an upgraded network waits for its rider's credits again, so [counters-4](../office/counters-4-a-dead-shards-last-block.md)'s outage is back there. Its tests have only new networks.
- The pages of K13 and counters-4 end with what was true before [refunds-x1](../office/f8-refunds-x1-paid-back-by-hand.md).
