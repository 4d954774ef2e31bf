# History files made an export misjudge the credits of a gap (hangars-7, hangars-8)

**Found by** an independent tester of recoveries, on real processes. The third was found while these were mended. **Fixed.**

Each takes `--accept-gaps`, and an archive with `--files`. A file keeps no place in a stream for a credit whose debit is in a gap.

| How it showed | Cause | Fix |
|---|---|---|
| A merchant that moved in the gap got 12 counted fares twice (hangars-7) | only credits with a place were matched with those on their way, as [K8](K8-credits-that-were-sent-on.md) has it | those without are too, at any shard with a gap but the one in which they landed |
| A merchant lost five fares as `credit-sent-on` (hangars-8) | a shard's cursors before a gap came from the database's rows alone, so credits that had long landed seemed to be on their way | they also come from the closed partitions, and from the file in which the gap begins |
| Of eight equal fares, five in the gap and three after it, the payee kept five | each credit with a place was taken for a second sight of one without | an archive's tally has all that it shows, so only another source can give a second sight |

**What stays.** The matching is by payee and amount, as before.

**Cost.** Such an export reads one more file for each shard with a gap. If files have credits without a place, it scans `movements` once more for each. Neither was timed.

**Tests.** `streams::tests::nor_is_one_that_a_gap_sent_on_…`, `gaps::an_export_learns_which_credits_had_landed_…`, and `lost_tails::equal_fares_in_a_gap_and_after_it_…`.
