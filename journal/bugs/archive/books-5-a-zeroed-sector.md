# A zeroed sector switched its page's checksum off (books-5)

**Found by** an independent tester of the archive. 30 of 100 paid orders were not found by their references, and a refund was paid twice.

**Cause.** A checksum of zero means "none", since any `sqlite3` that opens a crashed database moves pages out of the log without one. It is the page's last four bytes, so the damage erased it too.

**Fix.** A page of a table or an index that has no checksum fails if a row begins in the zeros at its end, or if its whole last sector is zero and the page does not list that as free.

**Not chosen.** Refusing every page without a checksum, or every one that ends in a zero sector, would condemn sound files that users have: empty pages, and the last page of a long value, end so.
Checksums cannot be put in the log, since SQLite sums a frame before our layer sees it, and other programs would then throw the log away.

**Cost.** None for a page with a checksum. One without, whose last row truly ends in 508 zeros, would be called damaged.

**Tests.** `a_zeroed_sector_is_noticed_though_it_held_the_pages_checksum`. Its first form had two fares, and passed without the fix.
`no_page_that_another_program_has_moved_out_of_the_log_is_taken_for_damaged` guards the other side.
