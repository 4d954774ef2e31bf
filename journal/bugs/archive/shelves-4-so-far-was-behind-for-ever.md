# `statement --so-far` was `behind` for ever (shelves-4)

**How it showed.** An independent tester of the changes to the archive found it. When a network stopped under load, up to 5 of 9 merchants got no statement of its last day.

**Cause.** A credit waited for its debit's block, which the archive will never get.

**Fix.** With `--so-far` that credit is shown without its transfer, as after a gap.

**Cost.** None.

**Test.** `the_last_day_has_a_credit_whose_debit_the_archive_never_got` in `edges.rs`.
