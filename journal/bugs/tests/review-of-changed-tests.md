# A review of the tests and promises that changed since 4eb78bfe

A test that is wrong may be replaced only by one as strict, which someone else checks. An independent review, by someone who wrote none of the changes, read every line that was removed from,
changed in or put into a test of `4eb78bfe`, up to `5399eb6f`. That includes fixtures, the simulator's checks and faults, the test runner's settings, the Makefile, CI and `independent/`.
It also read the changed assertions of newer tests. It judged by reading, and ran only the tests that it changed.

No seed was changed. Renames, new numbers of versions, moved helpers and added assertions are not listed.

## Less strict, and put back

| Test | What it had lost | Now |
|---|---|---|
| The console's "a look-up demands all that an earlier one has shown…" | It reloaded until a token had been kept, so one that was kept only now and then would pass | It waits for a later block without reloading, and then allows one reload. It was seen to fail with no token kept |
| `a_liar_who_alone_has_a_base_cannot_fill_a_newcomers_disk` | Its restarts had become a standby's, so nothing showed that a seated validator remembers what it has spent | It restarts both |
| `a_busy_account_is_checked_without_waiting_…` | Even its sound case ran only on rows as `4eb78bfe` wrote them | That case runs on both kinds |

## Asks less, as the recorded cost of a fix

| Test | Change | Judgement |
|---|---|---|
| The lab's liars | Seven needless rejoins in eight have the nonce of the liar's own process | As strict: the draws are the same, and a liar stays active more |
| `a_damaged_log_an_empty_disk_and_a_restored_backup_…` | It removes the last three segments, where it removed one that was not always the newest | A little less strict, and accepted: `a_log_that_is_cut_short_anywhere_…` keeps the fine cases |
| `archive/salvage.rs`, and six in `retirements.rs` | The archive is given `--without` for every seat | They ask all that they did, but only after the operator's word. Without it, one dead or lying seat now holds up a gap (archive-x23). New tests hold the default. The guarantees lacked that limit, and have it now |
| `a_liar_who_alone_has_a_base_…` | The seat must change hands only once the leaver has failed | One liar can now hold up a replacement that is not urgent (archive-x21). The guarantees lacked that too |
| `two_keys_cannot_share_a_postgres_database_…` | It says `lose-history` once both databases are on one server | They no longer count as two (K11). Its check that nothing is dropped comes before that word, and its twin on SQLite has none |
| `an_archive_alone_is_witness_enough_…` | The archive's last word names each process | The bound of 3 s is the same. With a plain word, as from an archive of `4eb78bfe`, it now takes 10 s (K16) |
| Two counts of the log's writes and files | One more of each | Still exact. That is the third file (disks-10) |
| `status`'s test of two liars who say that they are a year behind | `two rounds`, where it was `well` | They could do that by silence. The exit code is as before (admin-7) |

## As strict

| Test | Change | Why it holds |
|---|---|---|
| `a_gate_whose_clock_is_an_hour_ahead_gives_no_ride_away` | Moved to `client_gates.rs`, without the example gate | The old one left an early fare at a gate whose clock was right, which is sdk-3. Now the clock is wrong, at real validators. Both examples play "after a validator's TooEarly…". The one signature that it allows expired in 1970 |
| Three tests of the Rust example gate, two of TypeScript's and one of the console's, on fares that nobody can settle | They run under rules 5, or with absences withheld | A proof would settle those fares. The table of cases has the same rides with rules 6 |
| Four tests of a change of price | 5,000 for 5,001, and 4,750 for 5,000 | The sums are still exact, and the same after the second ride (gate-x2) |
| `a_gate_that_is_refused_gives_no_ride_away_…` | The first rider is sent to staff | It pinned the advice that charged twice (gate-1) |
| The two tests of a trusted gateway's "never executed" | No gateway is believed | Stricter (K14) |
| `a_card_signs_once_for_a_ride_…` | It does not count what expired before the genesis | That can move no money |
| `an_owed_hold_opens_nothing_…` | Half the time, and another account | Stricter |
| `a_recovered_network_goes_on_with_an_old_plan_…` | Became `through_two_recoveries_…`, with exit code 6 for 3 | It has every old step, and pins each line's fate. Lines that were paid are `unknown`, as they must be |
| The SDK's refund and payout through kills | The kill comes one request later | The first is now a probe. The refund is killed at both places |
| The SDK's "a gateway that hides refunds gets one paid again…" | Replaced by seven | It pinned the bug (K13). What stays is an expected failure with the exact sum |
| The test of a dead till's hold | Deleted | Refunds make no holds now. The race of two cards is still tested |
| `damaged_false_and_ill_fitting_sources_…` | It takes the older states away before it expects the refusal | With them the export must succeed, which `lost_tails.rs` asks (ops-2) |
| `a_payee_keeps_a_credit_whose_debit_the_archive_lacks_…` | The payee has 100, and not 0 | It pinned a loss (ops-8) |
| `a_suspended_network_takes_no_new_payment_…` | `status` exits with 7, once the shard is current | It pinned admin-1 |
| `the_runbook_takes_a_network_that_dies_…`, and `an_invalid_transfer_is_found_…` | A true signature for another network is `unknown` | `invalid` says that no money moved, which was false (gate-9) |
| `only_the_latest_credits_are_kept_…` | It asks that of the token's text | The bound is the same, and the token itself keeps more (K19) |
| `a_large_handover_goes_in_bounded_slices_…` | The old owner must refuse reads only after the last batch | Rules 6 serve meanwhile. `rules_5_still_send_all_…` keeps the old moment, and it now restores both sides at each step |
| The simulator's books and the lab's checker | They model batches | The old path stays for rules 4 and 5, and every parcel is still compared. New faults are drawn only from seed 200,000,000 on |
| `control_a_bad_sector_in_the_newest_batch_…` | A refusal is asked only where the end mark cannot vouch | A new test asks that the newest vote comes back in the other cases (disks-7) |
| `a_very_old_base_that_is_the_last_is_copied_though_…` | It gives room before it asks for the copy | It was an expected failure. It now asks that no holder leaves meanwhile |
| `a_file_that_another_program_has_written_to_…` | It rewrites rows, and makes no index | An index is no damage now (K24), and has its own test |
| Four counts of the table `ids` | They allow for its second entries | Still exact, and the flips cover the new entries |
| `tables_are_read_as_they_are_saved` | `# old, gone` for `# old, 7` | The old line is now a case of `no_row_is_dropped_in_silence` (K28) |
| The fixture of the last release's link | Version 5 for 4 | `hello.rs` still has version 4 refused |
| A liar's needless rejoin, in `rejoins.rs` and `standstills.rs` | It has its own process's nonce | With another, the honest code that plays the liar would ask for a second (R10). No assertion changed |
| The simulator's check of equivocation | It passes over arrivals | An arrival has one form for each view, so two cannot differ, and `Report::checks` lets no view start from one. Every other report is checked as before |
| `a_bookmark_that_a_move_left_behind_…` | The arrival gets through before the validators are separated | It was an expected failure, which stays for five that fall back: this review added `five_that_fall_back_together_…` |
| The expected failures of K7, K19, K65, K66 and surge-3 | They became tests | K19's moved to real processes. K66's allows a liar 15 s, which its page gives as the cost |
| `an_order_that_has_just_been_paid_is_never_paid_again_…` | It always asks for the refusal | Stricter (M10) |
| `the_wait_for_a_stopped_archive_is_not_taken_…` | The database hangs, where the archive was stopped | `pay` no longer waits for a stopped archive, so only this still delays it |
| `an_archive_that_hides_a_refund_or_a_payout_…` | The liar forges the second entries too | Otherwise it is caught before the ledger is asked |
| Tests of roles, operators and short musters | Only assertions and tests were added | |
| The console's "another gateway has no buttons…" | It stops its gateway | No assertion changed |
| The lab's floods; the bounds of 90% and 130 ms | They share the machine again, and the bounds are back | Stricter |
| `independent/`: `forgers.py` | It reads the decisions up to five times | Only a reading that fails is repeated. The wait for the replacement is the same |
| `independent/`: `rides-in-doubt`, `driver.py` | It waits 2.5 s for a new token; a run that is cut off fetches the committees | Two seconds are promised. Such a run still fails |
| `independent/`: the `exported-…` stories repeat a refused export (K76) | This is older, and had no review | Only that one refusal is repeated, and `exported-in-a-move` requires it, and then the exact balances |

**Not covered.** The simulator's and the lab's clients send no nonce that runs once, so no seed tries M10 beside liars or faults.

**A bound that may hold only for its seeds.** `a_new_owner_whose_leader_takes_no_slices…` failed under the first fix of [known-10](../clients/known-10-declined-after-a-top-up.md), and passes unchanged under the second. That page does not show that the fix caused the failure.

## From `5399eb6f` to `bbca3211`

A second review read these. No seed or numeric bound was changed.

| Test | Change | Judgement |
|---|---|---|
| `every_block_that_may_have_been_final_is_chosen_or_doubted` | A lone disk's vote no longer counts | Accepted: the old case pinned cellars-1. It is back, with the right verdict |
| `an_amount_with_any_unit_or_fraction_is_doubted_…` | `1,200 kr` and `1,200EUR` moved to a test that wants them refused | Stricter about refusing. That test now has them beside other rows too |
| `an_archive_with_a_gap_lets_nothing_be_paid_…` | It waits for the archive before the first look-up | A little looser, and accepted. It had once failed since the database did not exist yet, and every assertion is the same |
| `every_top_up_of_a_batch_is_awaited_…` | Two new fares were paid before the last assertion | A little looser, and put back |
| `refunds_never_exceed_a_fare_…` | It stands for the test of a dead till's hold | It lacked the words "safe to run this again", and the bound of 30 s on a refund with `--timeout 3`. Both are back |
| The simulator's `fall_back`, and a shared half of `a_fare_that_was_paid_unseen_…` | | As strict |

## From `58c35c7f` to `aa69d2dc`

A third review read these, and ran nothing. No seed or bound of time was loosened, and no expected failure went while its bug remained.
It found no change of execution outside rules 7. Only reading shows that: no test opens what `58c35c7f` stored.

| Test | Change | Judgement |
|---|---|---|
| `an_order_is_paid_once_through_moves_and_snapshots_…` | It plays rules 7, with dated orders | **Less strict by itself.** It lost the hour at which a series is forgotten, and how rules 6 run a full bucket. Those need a test of their own |
| Two tests of forgotten refunds | They flood with refunds, and not orders | As strict: orders no longer crowd refunds out, which has its own test |
| The expected failures of K7, K58, small-5, vaults-2 and vaults-x1, and one each of K1, K2, known-10 and moves-x1 | They became tests | As strict. K2's now waits for the return. The last four bugs keep another |
| `five_that_fall_back_together_spend_no_money_twice` | The other two are never heard | It still shows the bug. A new test has them heard late |
| The validator's stage | A restarted validator learns at once which peers do not run | A little looser, and accepted. A silent host costs up to 2 s more, which is a recorded cost |
| The verdict "17 records" | 32 are good, and 33 malformed | As strict, for K7's new format |
| `1,200 kronor` | It moved to the test that always wants it refused | Stricter |
| `pack.test.ts` | It asks for `allowScripts`, and not `ignore-scripts` | Looser for a plain `npm ci` with an older npm. The changelog says so |
| The lab's two checkers | They cut a heavy step as rules 7 do | As strict. The one for real runs counts no fingerprints, so it can blame a right cut if any are sent |
| `independent/`: `validity`, and the planted stale read | Another network's transfer must be `unknown`; the plant comes earlier | As strict. The first pinned gate-9 |
| The gateway's fuzzer | Only routes that take a transfer are given a real one | As strict |

## From `aa69d2dc` on

A fourth review read these, and ran nothing. No seed was changed.

| Test | Change | Judgement |
|---|---|---|
| "a return that nobody can settle, and was paid, is made once", in `cases.json` | The card now keeps its ride too | **Less strict,** as the cost of booths-3: else a rider loses the ride after the refund of a part. The return is still made once, and a new case has the old sums where there is a proof. It is a known issue |
| `a_refund_within_one_shard_is_paid_while_another_is_down` | It was an expected failure with `--timeout 10`, and became a test with 100 | **Looser, and put back:** a refund that waited half of that for the dead shard would have passed |
| The simulator's check that a validator can be replaced after a rush | One refusal passes, if just the shard's two liars can be replaced | The old check was wrong ([tests-x8](tests-x8-a-rush-that-ends-with-two-absent-liars.md)), and this is as strict. A standby must still have been heard, and no honest validator may count as absent |
| "a fare is given back though the disk had no room for its receipt" | The gate idles before its kill, and takes one paid tap after it | The case was wrong: a gate that has not heard governance signs nothing (rule 6). As strict, since the fault, the kills and the exact sums remain. Its failure was explained by reading, and not reproduced |
| `devices_that_were_sorted_above_their_heading_…` | Its title no longer fills both cells | Accepted: such a line is now refused as a device (signals-1), which the test asks |
| The tills of `cases.json` and `client_gates.rs` | They are the merchant's cards, and an empty one is a card with a limit of 249 | As strict. The sums are exact, and two new cases keep the returns of a till with an account |
| `a_refund_waits_until_the_archive_has_the_shard_…` | It waits 20 s for 5, and `--trust-archive` must wait too | Stricter |
| Two tests of an archive that hides a refund | The liar deletes the movements too | As strict: otherwise it is caught before the ledger is asked |
| The expected failures of sheds-1 and muster-x35 | They became tests | As strict, with the same bounds. muster-x35's gained a lower one |
| The simulator's books | They model orders and fingerprints | Stricter. Orders are drawn only from seed 250,000,000 on |
| `independent/`, and the proxy of `cases.test.ts` | They send `Signed-Bytes` | As strict |
| "a refund counts what a gate has given back", the fixture of an older build, `lose_writes` and the stored formats | They take more cases | As strict |

## Promises

The numbers are those of [the list of promises](../../../independent/promises-list.md).

| Promise | Change in the documents | Judgement |
|---|---|---|
| P44: safety needs nothing of clocks | It was narrowed to agreement and balances | **Weaker, and put back.** What breaks it is now a known issue, [K30](../clocks/K30-a-jump-frees-a-limit.md) |
| P125: Python refuses keys from 10 s after they left | It was made 15 s after governance has heard | **Weaker, and put back.** The code now asks for a younger header. No test stages one |
| P111: a refused gate honours nothing | A fare that was refused as too dear is honoured for cheaper rides | **Weaker for the operator,** as the cost of tills-2 and taps-x1: else a rider is shut out, or loses what was paid. Each ride counts toward the 1,000, and at the refused price the promise holds. The manuals overstated it, and now say so |
| A barrier opens for a receipt at this ride's price | Receipts add up to the price | As strong: no ride is cheaper, and no rider pays more |
| P107: refunds | They need rules 6, and `--trust-archive` beyond the ledger's memory | **Less available,** as the cost of K3 and K13. A network with rules 5 can refund nothing until `admin upgrade`. The changelog says so |
| A trusted gateway's "never executed" settles a fare | Only five validators' does | Safer, and less available: there is none under rules 5, or beyond the tombstones |
| P120: an export has exactly the verified balances of its cut | It may count a block that had not become final | The cost of depots-1, where final fares were lost. The limit is stated |
| P96: overload | A low `shard_rate` misses it | The promise stands, and that is a known issue with an expected failure |
| P23: riders notice nothing while governance is down | The runbook names two exceptions | The guarantees had both |
| U6: `admin upgrade` refuses while a validator is too old | It does not notice one of `58c35c7f` | **Weaker, and put back** by [a question in the hello](../operators/u6-an-upgrade-beside-rules-6.md) |
| P101: at most 16 records | Liens may bring them to 32 | **Weaker,** as the cost of K7. The changelog says so, and the list still has 16 |
| P20: another network's transfer is `invalid` | The list now says `unknown` | Safer (gate-9), and the list says that it was reworded |
| `pay --reference` needs no archive | In an upgraded network it needs one, or `--not-before` | **Less available,** as the cost of K1. The changelog has the step |

## Later second readings

Each by someone who did not write the change, and by reading alone.

| Change | Judgement |
|---|---|
| `6ca3ae74` deletes `what_waits_for_a_block_outlasts_an_epoch_only_at_its_leader` | Nothing is lost. The test came with `cd7e6a39`, and asked for just the behaviour that was taken back. `begin_view` is again as in `054f3004`, and `so_does_one_whose_order_was_on_its_way` holds it there |
| `5b2c638c`: `unused-fares` holds answers back, and pauses no gateway | As strict. Three fares are still paid behind a gate that says `unknown`, and every case and sum is the same. The old story needed a gateway to pay for a caller that had left, which nothing promises |
| `3144d61b`: two plants undo every freeze, and every new key | **They ask less of the judge,** which now passes if it notices any one of them. The old plants could be no fault, so they were wrong. No verdict on the product depends on this. All changes of one account would be as sure, and smaller |
| `47b6bd1f`: a free ride only just before a kill; the plant takes card 0 | The judge is stricter: a ride is no longer excused once a later tap was answered. Only cards 90 to 111 ride, so the plant is always a fault. It no longer shows that a free ride is noticed among a card's paid ones |
| `a_lost_handover_or_block_gives_no_list_that_passes_for_whole`, since a list's token reads no anchor | As strict. With a handover lost, the list itself must now fail. With the anchors lost it must fail or be the same as before, and its receipts must fail |
