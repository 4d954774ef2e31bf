# A second reading of the tests that changed with hedges, refusals, patience and ballots

Each assertion, limit, workload, seed, vector and checker of `e0135870` that has changed by `076d050e` was compared with its successor. So was each changed promise of `docs/guarantees.md` and `docs/system.md`.
This was done by reading, and nothing was run. Counts of seeds are those of the changes' own records. The remedies below were not tried.

## Weaker

The worst come first.

| | Test | What was lost | To restore it |
|---|---|---|---|
| 1 | `sim::timed::{bounds,table}`, and every timed test without `--cores` | No limit has changed, but they no longer pace blocks as a real leader does. With round trips of 20 ms, an idle host's wait of 90 µs now puts blocks 11 ms apart. The virtual clock has no such wait, and keeps 5. When an earlier build was held to 10 ms there, six fault tests failed, the healthy p99 was 43 against a limit of 45, and a pause just after a slow sync cost 479 ms against "about 225" | Have `time_queued` report 90 µs when there is no `--cores`, and mend what fails. Until then the table of waits must say that it assumes blocks 5 ms apart |
| 2 | `windows::full_links_keep_a_short_queue` | Seed 1 had to meet a p99 of 380 ms and a window under 512. Now any 4 of 12 seeds must, and the other 8 have no bound on either. The old test did pass by its seed, as 22 of 40 did. But the last counts were 8 and 10 of 12, so a return to the old rate passes 96 times in 100. `…_under_one_leader` has the old bounds only with a timeout of 1 s. All 12 seeds must now be safe, and serve 2,500 fares a second | Raise the floor to today's count. Cap every seed's p99 and window at today's worst |
| 3 | `upgraded_archives::an_order_that_needs_an_archive_that_hangs_…` | One order had to end as `gap`. Now orders are made for up to 100 s until one does, and `timed-out` or `stalled` earns another try. But a hung archive that uses up the order's time would show as `timed-out` too. Each try must still end within 25 s, and nothing may be paid | Send a fare that needs no archive beside each order, and try again only if that has failed too |
| 4 | The `hedges` of `cases.json`: uneven waits, and a growing wait | Uneven waits of 110 to 200 ms got no hedge. Now the case has a spare that declines, and one hedge is sent to it. No case has those waits at gateways that decline none, as `32b0f75c`'s do. By the code, they get one. A growing wait gets two from such gateways, and got one | Add the uneven waits with no `usual_ms`. The old counts of 0 and 1 need a change to the rule, or else are its cost |
| 5 | The same: a silent gateway, and the end of a slow spell | Both bounds of 270 ms are gone, with their loads. The first is now 190 ms on quicker gateways. The second is 350 ms after two quick fares, and nothing shows that the delay goes on down to 150 ms | Put both old cases back with `last_from` 1, and 3 hedges for the second's 4. By the code, each takes 260 ms |
| 6 | `clocks::movements_keep_their_order_when_an_account_moves_…` and `a_closed_day_gains_no_movement_…` | They had the newest rules, and now have rules 8. Under rules 9, which date a move differently, they no longer check a history's order, or a day that closes during the move. The new test checks only a feed's dates against `as_of` | Play both under rules 8 and 9. Under 9, demand the same order, and that the day's statement is `behind` or equals the later one |
| 7 | `versions::an_upgrade_is_refused_by_name_…` | With two seats dead, `status` had to exit with 0 at once, and the draft had exactly three warnings. Now `status` is tried for 100 s, and any warning that shard 0 is stalled goes uncounted, also one that is always there | Draft again while that warning shows, and then demand exactly three. Let `status` fail only with the exit code for a lost quorum |
| 8 | `credentials::a_gateway_needs_a_list_…` | Its text is unchanged, but a list's age now goes on through a restart. An age of 15 s showed that the second gateway had been offered the older list for that long. Now that age can come before its first fetch | Wait until the age has grown by 15 s from its first reading |
| 9 | `ballots::a_gateway_with_few_of_a_shards_fares_…` | It counted every subscription, and now ignores repeats. The new test of "at most once a second" has a constant wait, and not a gateway's options. So it hardly tries the limit, and a gateway that tells each change of its wait, at seven packets each, may pass both | Count the repeats in the old test, and allow one a second for each seat |
| 10 | `deploy/check/rehearse.py` | A healthy network had no page at all. Now `ArchiveNotApart` must be there, since both archives share the machine. So no real Prometheus shows that it is silent for a lone archive | Keep the old network of one shard and one archive as a second, short scene |

## Weaker promises

| | Was | Is | To restore it |
|---|---|---|---|
| 11 | A leader that serves only its followers stayed for 40 s at most. The code had an unstated exception, for syncs of 750 ms | It stays for as long as every quorum has a disk that takes over 130 ms. So the system is worse between those two. No test shows it | Count detours up to 750 ms again, or add an expected failure |
| 12 | Patience for slow disks needed the word of an honest validator | After two failed views, two liars alone get a minute, with delays of up to 40 s. Unit tests hold the minute and the timeout, and no run has such liars | Add that lie to the lab, and hold it to those bounds |
| 13 | A payer could have its `payer_rate`, unless the shard was congested | It gets a sixteenth while its leader is short of processors and has riders. M7 says so. A lying leader can hold it to about that rate at any time, and stay, which the table of Byzantine leaders omits | Add that row |
| 14 | With three slow disks, "fares take as long" | A fare takes a few syncs, and the shard stops for about ten, or 30 beside liars. The old words were false, and the system is better. The tests allow 10, and 12 to 16 beside liars, in steps of a sync and a round trip | Nothing was lost |

Two new promises say more than is shown:

- **M7** says that admission is fair between tokens, and that fares which cannot be paid "never keep out a new fare that can be paid". In stormers-2, one token's empty accounts delay 65% of another's debits by over a second. M7 needs that exception.
- **The table of waits** claims 30 seeds for "one of the lab's lies". The new lie `limited` is in no row of `sim::timed::table`, and meets 550 ms on one seed elsewhere. It belongs in `STALLING_LIES`.

## As strict

| Tests | Verdict |
|---|---|
| `the_first_slow_syncs_hold_up_reads_…` | The old limit of 30 ms was wrong: the old code missed it on four of six seeds, since a leader may sleep for 12 ms. The new 33 lies 0.5 ms above the worst of three seeds, as 30 lay 0.4 above its one. A load with no sleep adds a limit of 22 ms, which lies 1.1 above its figure. Only a growth of under 3 ms in seed 1 alone would now pass |
| `flow/tests/pacer.rs` | Stricter. Each case pins a number of clients, where it pinned "unlimited or not", which could not tell 0 from 6. The intervals of 10 and 20 ms for 5 and 12 are the new rule's, and still exact. Pressure and restraint are unchanged. What the rule costs is 1 above |
| The other six cases of `hedges`, and their runners | The same loads, with equal or tighter bounds: 260 ms for 400, and two hedges for three. Each now also pins who answered, and how many were declined. A gate still must not dial |
| `failover.rs`, `front_tests.rs`, `spares.test.ts` | The doubling of the delay went with its rule. A late receipt comes 50 ms after the winner, since one within 30 ms is now a tie, which has its own case. It still must not bring a gate home |
| `custody::an_accepted_hole_holds_up_no_store`, `an_old_hole_and_its_acceptance_…` | The assertions are unchanged. They demanded what are now two bugs: a signature with no snapshot after a hole, and a store that is given up because it is empty. The added steps are what an archive and an operator must now do, and two new tests demand the wait without them |
| The rest of `rehearse.py` | Stricter. The five alerts that had to fire still must, now with their shard where they have one, and the three that had to end still must. Tickets count too, but for `DiskFilling` and `FastPathLost`. A Prometheus that does not answer no longer passes for one with no alerts. It stages 26 alerts, and each of the 15 in `NOT_STAGED` is in `alerts.test.yml` |
| `chain`'s `owed::a_rider_that_lends_…`, the lab's `check/keys`, `independent/stories/once.py` | Each still demands one exact outcome. A debit that some row shows to be paid is now `repeated`, whatever else its key was used for. Both checkers changed with the ledger, so their agreement on that is no independent evidence |
| `verdicts.json`, `vectors.json` | Every old case has its old bytes and verdict. The rest is new |
| `refund_shares::reports_at_once_…` | The same counts. A report with no answer now keeps its reservation, which a new test demands |
| `recovered_jobs::through_two_recoveries_…` | It names both old archives, and pays the same. A new test demands the refusal with one |
| `bad_input::init_names_every_bad_line_…`, `gateway_operations`, `truth.test.ts` | A balance of 0, and a close of nothing, are now allowed, and each has a case of its own. The old refusal of a real close stays. The console still learns of the wrong token from the tap |
| `straggling`, `records`, `backlog`, `departures`, `key_moves` | Another exact figure, exit code or refusal, by the new rules |
| `salvage`, `exports`, `monitoring`, `placement`, `validate.py`, the client's `shell` and `stage` | The same assertions. They wait for a retired shard's end, export as the command does, know `label!=""`, follow the example's hosts, or pass over the greeting |
| stops-x41, clocks-x8, N4, K52, booths-7, the virtual clock's stuck sync | Stricter. Two expected failures are now ordinary tests with their old limits, and two have caps. A refund waits 10 s longer. A sync of over a second now stops its validator |
| The lab's liars | Those that read fares also know `PayFor`. `limited` is kept out of the simulator's and the day's draws, so their lists of lies are unchanged |
| `--spare-after-ms`, from 150 to 50 in the scorecard and the lab | Each is a real gate's least delay in its build, and no target has moved. A run of `32b0f75c` needs 150 |

No range of seeds was narrowed, no timeout was lengthened, and no test was deleted or skipped. `make check` leaves out only the new `sim::timed::table`, and still has `bounds`.

`followers_that_return_to_a_full_machine_…` is unchanged, and the system was changed to pass it. It still passes by its seed, as 8 of 12 do.

## Since this reading

Row 2 now demands 9 of 12 seeds, where 10 pass, and holds every seed to a p99 of 700 ms and a window under 512. The other rows stand.
