# A list skipped rows when its next page came from another archive (sheds-1)

**Found by** an independent tester of [an earlier fix](../export/yards-1-a-failover-during-an-export.md), on real processes. **Fixed.**

**How it showed.** A merchant paged through a search by reference behind a balancer. The second archive's process for one shard was down. Of seven payments the pages showed four, all with 200 and `behind: false`.

**Cause.** A search checked only that its cursor's own shard was written. The two lists of operations, and that of overdue holds, checked nothing.

**Fix.** The next page's database must have all that the page before was complete for, or it fails as behind.

| List | What its cursor requires |
|---|---|
| transfers by reference | every shard past the cursor's time. If the page's `as_of` was not past it, the cursor has that as a fifth number, and requires only so much |
| operations by reference | the same, of the account's owners |
| operations under an authorization | the cursor's generation and height, as history does |
| overdue holds | the page's `as_of`, which is in a place of the cursor that was zero |

A cursor of `4eb78bfe` has no `as_of`, so it requires its own time of every shard.

**Not chosen.** To require the cursor's time always would let one stalled shard stop all paging. A fifth number in every cursor would fail at each gateway that is not rolled yet.
To pack it into the four would make such a gateway repeat rows in silence. A height for each shard would be exact beyond `as_of`, which no page promises, and as long as the network is large.

**Cost.** A gateway of `4eb78bfe` refuses a cursor of five numbers. An archive's own `as_of` can go back, when a shard is added, or stalls twice within half an hour. A list that is under way then says `behind`, and must be begun anew.

**Tests.** `archive/paging.rs`, and `a_search_does_not_go_on_in_a_copy_that_is_behind_in_another_shard`.
