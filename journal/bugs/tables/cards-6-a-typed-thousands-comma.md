# A typed `1,200` was paid as 1 (cards-6)

**How it showed.** An independent tester of the back office found it. `w1,1,200,` and `w5,wages,1,200` were each paid 1.

**Cause.** Two checks, one in the reader and one in the payout, each trusted what the other let through. Neither compared a row with its neighbours.

**Fix.** One rule, in `input/src/commas.rs`. Such a pair is two cells only if every row has as many cells as the heading, and the second column has a number in every row, or in one where that cannot end an amount.
The payout's own check is deleted.

**What the drawn files found.** The first form read `12,000,43` as 12, with the reference `000` and the name `43`, in a file of numbered references where that row alone lacked its last cell. A second cell of `000` is now always refused.
`1,200` in such a row cannot be told from an amount of 1 with the reference 200, by any reader: the bytes are those of an ordinary file. The test was narrowed to leave that one case out.
An independent tester of the change then had `1,200 EUR` read as 1, so a currency after the digits no longer hides them.

**Cost.** A file with commas and one short number among references of text is refused, and must be saved with semicolons.

**Test.** `a_typed_thousands_comma_never_gives_a_smaller_amount` in `crates/input/tests/drawn_files.rs`, which fails with the reader of `4eb78bfe`. `an_ordinary_file_gives_its_rows_…` holds that numbers as references are still read.
