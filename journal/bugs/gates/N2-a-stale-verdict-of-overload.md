# A stale verdict of overload could end a fare as `busy` (N2)

**Found by.** A review, whose note gives no case.

**How it showed.** By reading. It was not seen on real processes.

**Cause.** What three followers had said counted for a second, through a change of leader. So two liars and the honest successor, while it still followed, could make the three witnesses against that successor.

**Fix.** A change of leader clears their word.

**What else was tried.** The note also says that refused fares fill a token's places at a gateway. They do, up to the documented 4,096, and the excess is a true `unknown`. That stays: a share for each shard would let one stolen token take half of a gateway. `docs/system.md` now says so.

**Cost.** Under a true overload, three must say it again.

**Test.** In `crates/flow/src/service.rs`, `a_new_leader_is_not_judged_by_what_was_said_under_the_last`.

## A token's places

They were mended later. Beyond its 4,096, a token may have 64 fares for each shard, or one in a crowd. That is 3,072 more with 48 shards, and not a whole share for each.
The test is `a_tokens_fares_that_wait_for_one_shard_leave_it_room_for_another` in `crates/cli/tests/processes/gateway_threads.rs`, which was the expected failure.
