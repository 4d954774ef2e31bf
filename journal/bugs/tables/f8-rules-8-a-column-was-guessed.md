# A column was guessed (f8-rules-8, U2)

**Who found it.** An independent test of the back office. U2 was known, and had been left.

**How it showed.** `refund --file` with the heading `fare,route` and `--amount 100` refunded 38, 7 and 214, the routes' numbers. `Account,Debt` opened as balances, and `Address,Balance (EUR)` was read as cents. A file with the heading `fare` alone was refused.

**Cause.** Of two columns, the one without a known name was taken for the other.

**Fix.** Under a heading, a column is read only by its name. With `--amount`, a list of fares may lack the column `amount`, unless another column has that word in its name: `Amount (EUR)` would otherwise be ignored in silence.

A later independent test got the routes refunded by the heading `# fare,route`, which passed for a comment (f8-porters-6). A comment that names the first column, and then another than is expected, is now refused.

**Tests.** `no_other_column_stands_in_for_an_optional_one`, and four rows of `no_row_is_dropped_in_silence`, in the crate `input`. Two files of `tables_are_read_as_they_are_saved` relied on the guess, and now have the right names.

**Cost.** A heading such as `Wallet;Balance` must be renamed, and the error says so.

**U2's typo.** `w1,1,O00`, with a letter, is a well-formed row that pays 1 with the reference `O00`. No reader can tell it from a row that means just that, so it is a doubt, as `1,000` is: quotes, semicolons or `--total` settle it. That holds for any group of three digits or `O`, `o`, `l` and `I`. Its test is `letters_that_look_like_a_group_of_digits_…` of `input`.
