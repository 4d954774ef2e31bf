# Rows that change or vanish under a good checksum (U6)

**Found by** a review of the tests that went with SQL. **A changed transfer is fixed. A lost row is open.**

**What it takes.** A batch gets its CRC-32 as it is written, each block of a file has one in its parent, and the manifest has the roots'. So no damage to a disk passes, but for one in 2^32.
What is left is memory that changes a row before its checksum is taken, and bugs. The tests do it with `fixtures::Harm`.

**A changed reference or nonce.** A movement's copy of its transfer had zeros for its id, which was worked out again from what was read. Four bytes of the id are now kept, in the same place, and are checked whenever a transfer is read.
No format changes: zeros mean an older row, which is not checked, and older builds ignore those bytes. It costs four bytes that do not compress for each copy, and no more hashing. That was not timed.
The test is `checked_lists::no_list_shows_a_transfer_with_another_reference_or_nonce`.

**A lost entry of a listing, or two lost movements that cancel out.** No fix was built this time. These were weighed:

| Way | Why not |
|---|---|
| A second entry for each list | It was built for SQL ([K20](K20-a-lost-write.md)), and made writing 35% slower. Here both would be in one batch, under one checksum |
| A running count in each movement | The writer would keep a number for every account, or read its last row for each fare. Its state has only balances |
| A count for each partition, checked as it goes to Parquet | It finds the loss a day later, and not as the list is read. It is the cheapest next step |

The record has every block, so `archive --reindex` mends either. The expected failures are `no_search_lacks_a_transfer_whose_entry_is_lost` and `no_list_lacks_two_lost_movements_that_cancel_out`.
