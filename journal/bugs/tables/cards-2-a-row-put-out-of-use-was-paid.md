# A row that was put out of use was paid (cards-2)

**How it showed.** An independent tester of the back office found it. With a name, a staff number or the reference as the first column, `#Bob,w2,2000,wages` was paid, with exit code 0.

**Cause.** `is_comment` guessed from the look of the first cell. `#Bob` was no comment, so it was a row.

**Fix.** A `#` line is passed over in two cases only. It holds no address, device or amount; or the `#` stands before the row's address or amount, which cannot begin with one.
Any other is refused by its line.

**Cost.** A reference such as `#1041` in the first column was paid, and is now refused. Nothing tells it from `#1042` put out of use. The message says to move the column.

**Test.** `a_row_that_was_put_out_of_use_is_never_read` in `crates/input/tests/drawn_files.rs`, which fails with the reader of `4eb78bfe`. `a_payout_refuses_by_its_line_each_row_that_it_might_misread` in `processes/saved_files.rs` has the tester's files.
