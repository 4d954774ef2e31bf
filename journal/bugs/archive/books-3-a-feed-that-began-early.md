# A feed from a later time gave the present's fares (books-3)

**Found by** an independent tester of the archive, on PostgreSQL, in about one page of a thousand. From then on the feed gave everything.

**Cause.** One query turned the time into a position, and the next read what followed. A write between them was given, whatever its date.

**Fix.** If a row is dated before the time, the position is looked up again, and what lies before it is left out. One snapshot for each question would do too,
but questions rely on seeing the catalog change under them. It costs a query only in that race.

**Two more cursors that skipped movements.** One from a fresher archive made `history` pass what a lagging one lacked, and is now `behind`. One from the network before a recovery
named a height that the new one had not reached, so its feed stayed silent. It now begins at the first movement.

**Tests.** `a_feed_from_a_later_time_gives_nothing_that_is_written_meanwhile`, and the two after it in `edges.rs`.
