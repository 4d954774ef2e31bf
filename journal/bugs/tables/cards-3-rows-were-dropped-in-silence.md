# A payout dropped good rows in silence (cards-3)

**How it showed.** An independent tester of the back office found it. Of two joined files, one with commas and one with semicolons, 2 of 302 rows were paid, and "2 of 2 lines are paid".
Rows whose first cell was `#1042 overtime`, `#W12`, `#Error` or `#Name?` vanished too.

**Cause.** Semicolons were tried first, and a heading was taken from anywhere. Each line above it was then one cell, and passed for the title. A `#` cell with a space was a comment, whatever followed it.

**Fix.** The earliest heading decides the separator. A line is split at every separator when it is searched for an address, and the title ends at the first line that may be data.
Rows above a heading are read only if its columns are in the documented order: `w1,100,17` above `payee,reference,amount` was paid 17. For `#`, see [cards-2](cards-2-a-row-put-out-of-use-was-paid.md).

**Not chosen.** Calling any title with a number in it data would refuse `Year,2027` above a payout. A title is data if it has an address, or fills every column that is read and has a number for its amount.

**Cost.** Such files are refused by a line, and must be saved with one separator.

**Test.** `joined_files_lose_no_row_…`, `a_row_whose_text_begins_with_a_hash_…` and `a_row_with_a_spreadsheets_error_…` in `crates/input/tests/drawn_files.rs`, which fails with the reader of `4eb78bfe`. `a_payout_refuses_by_its_line_each_row_that_it_might_misread` in `processes/saved_files.rs` has the tester's files.
