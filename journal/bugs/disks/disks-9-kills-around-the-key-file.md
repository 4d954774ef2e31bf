# A kill while a key was made or erased left a command that failed for ever (disks-9)

**How it showed.** After a kill, every `deploy keys` ended with "data already exists". A validator that was killed while it retired
ended every later start with "cannot read the key file".

**Cause.** The disk was made before the key, and nothing showed that it was unfinished. The key was erased before the note was written.

**Fix.** A new key is first written as `unfinished.key`, and renamed once its disk is made. Nobody has seen a key of that name, so a
later run throws it away with its disk. Any other disk without a key is still refused. Retiring writes the note first, and the next
start finishes the erasure.

**Tests.** `the_making_of_keys_can_be_run_again_after_it_was_killed`, on a real process;
`a_retirement_is_noted_before_the_key_is_touched`; `an_erasure_of_the_key_that_was_cut_short_is_finished_by_the_next_start`.

**Cost.** Two more syncs for each key that is made.
