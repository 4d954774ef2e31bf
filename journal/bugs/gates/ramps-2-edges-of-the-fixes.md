# More finds in the wait for top-ups and in `give-back` (ramps-2 to ramps-8)

**Found by.** An independent tester of those fixes, on real processes.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| ramps-2 | Three followers of the top-up's shard paused for 1 s, and 5 of 10 cards were declined | The same five seats were asked, so only two said yes | All seven are asked | `any_three_seats_of_a_top_ups_shard_keep_its_fare_waiting` |
| ramps-5 | With two top-ups and two fares of one account, 9 of 150 were declined | The first credit released both, and a fare waited only once | One that was released as funded may wait again, four times in all | `a_fare_waits_for_a_second_top_up_if_another_has_taken_the_first` |
| ramps-4 | `give-back --timeout 2` took 30 s | The clock was read only between passes | A pass is cut short, which is as safe as a kill | `give_back_keeps_to_its_timeout_however_many_fares_are_in_doubt` |
| ramps-3 | `give-back` never settles a fare of a moved account, or one that was declined unseen | It asks no archive | [It asks one](ramps-3-give-back-asked-no-archive.md) | `give_back_settles_a_fare_whose_outcome_only_the_archive_knows` |
| ramps-6 | With a key that only pays, a funded payer waited for strangers' credits | Such a key sees no balance, and [a list's mark is now kept](../clients/kiosks-1-unnamed-top-ups-were-dropped.md) | [Open](../clients/ramps-6-a-key-that-only-pays.md). A wait is better than the declines that it replaces | An expected failure |
| ramps-7 | The rider's own shard stalled for 1 s, and 3 or 4 of 30 cards were declined | The credit's block was dropped with its leader, and the next had to take the forwarded fare | [A new leader asks first](../clients/ramps-7-a-stall-of-the-riders-shard.md) | `a_stall_of_the_riders_own_shard_declines_nobody` |
| ramps-8 | A proof of payment is given for any account of the payer's shard | A tombstone has no account | [A proof takes the signed fare](ramps-8-a-proof-under-another-account.md) | `a_gateway_proves_a_payment_only_under_the_account_that_made_it` |

The tests of ramps-2, ramps-4 and ramps-5 were later run with each fix undone, and each failed. That of ramps-4 then took 180 s.
