# After a move, a movement was dated before an earlier page's `as_of` (f8-auditors-2)

**Found by** an independent test with one leader's clock 4 s ahead. **Fixed under rules 9,** for one move at a time.

**How it showed.** A page was complete up to a time. The account moved, and a later movement was dated 3.7 s before that.

**Cause.** A shard dates no movement before a time that it has passed, but a new owner did not inherit that floor.

**Fix.** A block that takes a title raises its shard's floor to the old owner's steady clock, which the title has, by 10 s at most. Blocks of older rules keep their dates, since cursors hold them.
To lower `as_of` by 10 s instead would have called every page behind.

**Test.** `clocks::after_a_move_no_movement_is_dated_before_an_earlier_pages_as_of`.

**Cost.** For those seconds the new owner's other movements are dated as if its own leader were ahead.

**What is left.** A title has the old owner's own clock, and not a floor that it has inherited. So a second move within those seconds can still show it.
