# With the old folder, `--so-far` was behind for ever (depots-4)

**Found by** an independent tester of the operator's tools. **Fixed.**

**Cause.** The folder's read token had seen the last second of a lost network, which no archive has. A statement required that whatever it was asked.

**Fix.** `--so-far` ends at the archive's last block, as its help says. `history` still includes all that its token has seen, or fails, so it needs a new `--state`.

**Cost.** With `--so-far`, a statement that ends in `so far` may lack a payment that the caller has just made.

**Test.** `the_last_day_is_given_on_request_to_one_who_has_seen_blocks_that_are_lost`, in `archive/edges.rs`.
