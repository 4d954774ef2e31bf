# A statement closed with lines missing (archive-11)

**How it showed.** Between two pieces of a long statement, the database was replaced by a copy that lagged. The statement said `closing`, with wrong totals.

**Cause.** Any short piece was taken for the last.

**Fix.** A short piece fails as `behind` unless it reaches the movement that was the day's last when the statement began. Each piece also checks that the day has no gap.

**Test.** `a_statement_does_not_close_early_when_its_database_goes_back_between_two_pieces`, in `crates/archive/tests/archive/hard_cases.rs`.

**Cost.** None.
