# Cardholders of one stalled shard locked out all riders (stress-1)

**Found by.** An independent tester of the limits.

**How it showed.** At 300 reads a second, a third of a healthy shard's fares were `busy`.

**Cause.** Each read of a card held one of the 1,024 places for signature checks, for a fixed 5 s.

**Fix.** Each shard has places of its own for those reads, which wait for `wait_ms`.

**Cost.** A card's read may take half a second even if `wait_ms` is less, or a poll with `wait_ms=0` could never succeed.

**Test.** In `crates/cli/tests/processes/riders.rs`, `cardholders_of_a_shard_that_is_down_keep_no_other_rider_out`.
