# A lost write hides a transfer from the search by reference (K20)

**Found by** a review, and reproduced. **Open.** The disk acknowledges a write, and keeps the older page, whose checksum is good. If that is a page of the index by reference, the search finds nothing.

**Tried.** [An earlier attempt](../clients/clients-x35-a-list-can-lack-a-damaged-line.md) kept a second copy of the index and the movements. It worked, and made writing 30% slower. No new attempt was built.
Two more indexes, which each search compares, would do for references alone, and need a new format of the database. Checking a search against the movements would read all of a merchant's history.
Only a checksum in each page's parent covers every table, and that is the file system's to keep.

**Test.** `a_write_that_the_disk_has_lost_hides_no_order`, which is expected to fail.
