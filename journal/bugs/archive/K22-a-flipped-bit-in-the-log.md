# A flipped bit in SQLite's log went unnoticed (K22)

**Found by** a review, and reproduced. The page was served, and later got a good checksum in the main file.

**Cause.** Pages get our checksum only as they leave the log. SQLite sums each frame, but looks at that only after a crash.

**Fix.** Our layer checks SQLite's sum whenever a page is read from the log. A writer's own uncommitted frames are left out, since SQLite may sum those only as it commits.

**Cost.** Two small reads and a sum for each page that is read from the log. It was not measured.

**What stays.** A database that was made without checksums has none until it is copied, as its archive's log says at each start.

**Tests.** `a_flipped_bit_in_the_log_is_noticed`, `a_transaction_that_outgrows_its_cache_is_not_taken_for_damage`.
