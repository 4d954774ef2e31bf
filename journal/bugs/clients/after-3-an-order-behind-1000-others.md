# A second folder missed an order behind 1,000 others (after-3)

**Found by** an independent tester of recoveries.

**How it showed.** After 1,000 more payments with the reference `wages`, a second folder paid the first again, with no warning.

**Cause.** The check read one page. It also ignored a gap in the archive.

**Fix.** It reads every page, and warns of a gap.

**Cost.** The check grows with the payer's uses of that reference.

**Test.** second_folders.rs, `an_order_is_found_behind_a_thousand_others_with_its_reference`. For the gap, back_office.rs, `an_archive_with_a_gap_…`.
