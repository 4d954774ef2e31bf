# A payer could put a formula in a statement (archive-9, security-8)

**How it showed.** The reference `x;=cmd|' /c calc'!A0;` gave a cell that begins with `=`, in a spreadsheet that splits lines at semicolons.

**Cause.** Only the reference's start was guarded.

**Fix.** Every `;` gets a `'` after it.

**Test.** `a_reference_puts_no_formula_in_a_spreadsheet_that_splits_at_semicolons`, in `crates/archive/tests/archive/hard_cases.rs`. It splits the text itself; no spreadsheet was run.

**Cost.** A program that reads references from a statement must turn `;'` back into `;`.
