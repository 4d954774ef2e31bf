# A row without its payee passed for a title

**How it showed.** An independent tester of the clients saw it once: `,500,bob` above a payout's heading was passed over. Sorting a sheet with its heading puts it there.

**Cause.** A row above the heading counted as data only with an address in it, or with every column filled.

**Fix.** The file's first column may be the empty one. The row is then refused by its line. Allowing the payee to be missing in any column was tried first: the drawn files showed that `Year,2027` is then no title.

**Cost.** None.

**Test.** `a_row_that_lacks_only_its_payee_is_no_title`, which failed before.
