# The mended reader took a device with a comma in its name for a title (taps-1)

**How it showed.** An independent tester of that change sorted a list with its heading `device`. `"Bank, gate 3"` was not revoked, with exit code 0. `4eb78bfe` had revoked it.

**Cause.** The fix for [cards-3](cards-3-rows-were-dropped-in-silence.md) cut each cell at every separator, and never tried it whole. And a heading of one column, newly allowed, let a mistyped name above it pass for a title.

**Fix.** The whole cell is tried too. A list of one column has no title.

**Cost.** None.

**Test.** `a_name_above_its_heading_is_no_title_though_it_has_a_comma_or_a_typo` in `crates/input/tests/input.rs`.
