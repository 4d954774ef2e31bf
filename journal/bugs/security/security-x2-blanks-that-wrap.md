# A stranger's file could still begin a line of its own (security-x2)

**How it showed.** An independent review attacked clients-3. A terminal wraps long lines, so thousands of spaces in a false receipt's field
pushed `verify`'s true words off the screen, and 190 in a draft's site began a false line. A false genesis could put whole lines into the error
of `deploy check`, such as the words with which it passes. The exit codes were right.

**Cause.** Only control characters were guarded against, and not in the errors about a genesis.

**Fix.** `protocol/src/quoting.rs`. A command's names show runs of spaces escaped. An error that quotes such a file is one line of printable
ASCII, with single spaces, and about 400 characters of the quotation at most.

**Tests.** `spaces_in_a_file_begin_no_line` in `crates/cli/tests/security`, and `a_false_genesis_cannot_have_the_check_seem_to_pass` in `processes`.

**Cost.** A long complaint of the parser loses its middle. A draft's names are shown whole, however long; governance refuses those over 255 bytes.
