# An unknown heading was called a bad address (small-4)

**How it showed.** An independent tester gave opening balances under `Account,Balance`, and read "`Account` is not an address".

**Cause.** A heading is known by its first column's name, so this was a row.

**Fix.** A first line with no address and no number is refused with the names of the columns that are expected.

**Cost.** None.

**Test.** `no_row_is_dropped_in_silence` in `crates/input/tests/input.rs`.

**Later.** `account` is taken for `address`, and of two columns it is enough that one is named. So that file is read.
