# A removed token went on working (clients-7)

**How it showed.** A new `tokens.json` arrived with the wrong mode. After that was mended, the removed token still got 200.

**Cause.** The gateway noted the file's time even when reading it had failed, and so never tried again.

**Fix.** It notes the time only after a read that succeeds.

**Test.** `a_removed_token_stops_working_though_the_first_read_of_the_new_file_failed` in `crates/cli/tests/security`.

**Cost.** One warning a second while the file cannot be used.
