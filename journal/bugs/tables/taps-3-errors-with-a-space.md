# A row of a French spreadsheet's errors was a comment (taps-3)

**How it showed.** An independent tester of the reader typed `#VALEUR !;#VALEUR !;salaire-18`. The payout left it out in silence.

**Cause.** White space after `#` made a remark of any line with no address and no number.

**Fix.** A line is no remark if another column that is read begins with `#` too.

**Cost.** None.

**Test.** `no_row_is_dropped_in_silence` in `crates/input/tests/input.rs`.
