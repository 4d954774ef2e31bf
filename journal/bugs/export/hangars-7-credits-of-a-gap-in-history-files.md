# History files made an export misjudge the credits of a gap (hangars-7, hangars-8, lockers-1 to lockers-4)

**Found by** two independent testers of recoveries, on real processes. The third was found while these were mended. **Fixed,** in the end by another design: see the last paragraph.

Each takes `--accept-gaps`, and an archive with `--files`. A file keeps no place in a stream for a credit whose debit is in a gap.

| How it showed | Cause | Fix |
|---|---|---|
| A merchant that moved in the gap got 12 counted fares twice (hangars-7) | only credits with a place were matched with those on their way, as [K8](K8-credits-that-were-sent-on.md) has it | those without are too, at any shard with a gap but the one in which they landed |
| A merchant lost five fares as `credit-sent-on` (hangars-8) | a shard's cursors before a gap came from the database's rows alone, so credits that had long landed seemed to be on their way | they also come from the closed partitions, and from the file in which the gap begins |
| Of eight equal fares, five in the gap and three after it, the payee kept five | each credit with a place was taken for a second sight of one without | only one that the archive itself shows without a place can be a second sight |
| With gaps in two shards, a credit that a backup showed too was paid twice (lockers-1) | the two sights were matched by the sender that the file's had been laid to | by payee and amount alone |
| So was one that both archives had in files (lockers-3) | each laid it to another gap, and their tallies added up | of equal credits, those of the archive that has most count |
| Fares that only a backup showed cancelled equal ones in files (lockers-4) | they were taken for second sights | only if the archive's cursor has passed them |
| A fare that a second archive had was also listed as a credit without its debit (lockers-2) | its credit landed after its gap had ended, and so was laid to a later one | each debit that is counted in an archive's gap stands for the first equal credit that landed after it. What had landed by the base is not judged again |

**What stays.** The matching is by payee and amount, as before. A counted credit that landed in its payee's own gap can so take the row of an equal one. Its payer then owes the payee. That has no test.
A credit from a gap that was on its way at the base, and landed only after a later gap had begun, is still paid twice. On real processes, a shop that was paid 705 got 1,405.
The base has counted its debit, so this export does not, and nothing takes its credit off those in the files. It is then laid to the later gap. With a base from after its landing, the shop gets 705.
The expected failure is `filed_credits::a_credit_that_was_on_its_way_at_the_base_…`. Not tried: to count the base's credits in flight among those that stand for a landing.

**Cost.** Such an export reads one more file for each shard with a gap. If files have credits without a place, it scans `movements` once more for each. Neither was timed.

**Tests.** `streams::tests::nor_is_one_that_a_gap_sent_on_…`, `gaps::an_export_learns_which_credits_had_landed_…`, `filed::tests`, `filed_credits.rs`, and `lost_tails::equal_fares_in_a_gap_and_after_it_…`.

**Ending.** All the matching in the table is deleted, and with it what stayed. [Files keep each credit's place](../../decisions/credits-in-files.md). The shop that was paid 705 gets 705.
