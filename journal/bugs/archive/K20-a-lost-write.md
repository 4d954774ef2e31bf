# A lost write hid a transfer from the search by reference (K20)

**Found by** a review, and reproduced. **Fixed.**

**Cause.** The disk acknowledges a write, and keeps the older page, whose checksum is good. In an index, that hid a transfer from its list. In `movements`, it hid lines whose amounts cancel out.

**Fix.** `ids` gets one more row for each list that a transfer is in: by payee and reference, by payer and reference, by authorization, and among its account's debits. A reader requires all of those within the span that it has read.
Credits need none, since they cancel out only with a debit. The rows go where `ids` goes, so partitions, dumps and `4eb78bfe` need no new format.

**Not chosen.** [An earlier attempt](../clients/clients-x35-a-list-can-lack-a-damaged-line.md) copied whole tables, and was dropped for its 30%. Two more indexes would not do in PostgreSQL, where both pass over a row whose own page is old.

**Cost.** Up to three more rows for each fare, and one more query for each page of a list. Writing 60,000 fares with references to SQLite took 4.4, 5.0 and 4.4 s, against 3.2, 3.7 and 3.3 s without them: 35% longer.
That was a test build on a busy machine. PostgreSQL and reading were not timed.

**Older rows** get their entries from the housekeeper (`housekeeper/relisting.rs`). It reads the table by its primary key, so an index that had lost a write earlier is found out too.
A step of the migrations was rejected: it would stop the archive for hours, shut `4eb78bfe` out, and miss what that build writes later. So each start looks at the blocks since the last look, and a row of `ids` says how far that has come.
The cost is one more read of each row of `transfers`, after the next start, at a quarter of one connection's time.

**What stays.** Two lost writes that hit both copies of one transfer still hide it, as with the two tables of ids. Any number of copies has that limit. A row that was lost before it had a second entry leaves no trace.

**Tests.** Two that begin `a_write_that_the_disk_has_lost_hides_no_`, and `rows_that_postgres_has_lost_hide_no_order_…`, in `archive/checksums.rs`. `archive/relisting.rs` has those of older rows. The expected failure is `two_writes_that_the_disk_has_lost_hide_no_order`.

**The ending.** The [new index](../../decisions/index-engine.md) overwrites nothing, so a lost write leaves no older page with a good checksum. It leaves a bad block, or an older list of tables, which is an earlier index that catches up from the record.
The second entries are gone, with their tests. `archive/damage.rs` has the new ones.
