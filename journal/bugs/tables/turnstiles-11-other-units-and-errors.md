# A payout paid `1,200 kr` as 1, and dropped a row of `#VALEUR !` (turnstiles-11)

**How it showed.** An independent tester of the clients typed them. `1,200EUR` and `12,5` went the same way.

**Cause.** Only a unit of three capitals, or a symbol, made two cells look like one amount. And any `#` line with a space in its first cell was a remark.

**Fix.** Digits with any unit, or a single digit, are doubted if that row has more cells than another. A spreadsheet saves rows of one length, so a reference such as `12 March` is still read. A second tester showed that a lone `1,200 kr` then still paid 1, so three digits with up to three letters are doubted as `200 EUR` is. A first cell in capitals beside other cells is no remark.

**Cost.** A typed file with uneven rows and such a reference is refused by its line. So is any file with commas in which a reference such as `221b` follows an amount under 1,000. A file in which every row has an amount like `12,5` and no reference cannot be told from one with references.

**Test.** `an_amount_with_any_unit_or_fraction_is_doubted_…`, and two cases of `no_row_is_dropped_in_silence`. Both failed before.

**A third tester** (kiosks-4) got `1,200 kr.`, `1,200:-` and `1,200¥` paid as 1. Listing units was the mistake. Now whatever follows the last digit of three is a unit, so a reference such as `200 Main Street`
beside an amount under 1,000 needs semicolons. The test is `thousands_with_any_unit_are_refused_…`.
A fourth (wages-10) passed that with `1,200 (week 3)`, and with a numeric reference in another row. So the unit is all that follows the first number, and no other row excuses it.

That refused ordinary files (counters-1): one id in eleven begins with three digits and a letter, as in `250,785f3ec7-…`, and quotes did not help. Now a word that is an id is no unit, and a quote between the two cells ends the doubt.
For that the reader keeps each row's raw bytes. The tests are `ids_after_small_amounts_are_no_units` and `a_quote_between_two_cells_…`.
A rate such as `1,200/8h` was still read as 1 (counters-10), since `200/8` passed for a joined number. Before a unit, the number now ends at the slash.

`1,200x40h`, `12,50/8h` and `1,200/8` were then read as two cells, even in a row that is longer than another (signals-3). There, whatever follows three digits is now doubted, but for an id.
`250,123/45 Main St` stays refused ([signals-2](signals-2-a-reference-like-a-rate.md)). Nothing tells it from `1,200/4 weeks`, and quotes or semicolons give the same payout.
