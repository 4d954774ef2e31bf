# `# old, 7` was taken for a comment (K28)

**How it showed.** A review of the reader noted it, and it was left.

**Cause.** A `#` cell with a space made its line a comment, whatever the other cells held.

**Fix.** A line with a number in the column of amounts may be data, so it is refused.

**Cost.** A remark must not end in a comma and a bare number.

**Test.** `no_row_is_dropped_in_silence` in `crates/input/tests/input.rs`. `tables_are_read_as_they_are_saved` had pinned the old behaviour, and now has `# old, gone` in that place.
