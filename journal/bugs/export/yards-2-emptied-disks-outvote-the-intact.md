# Backups of emptied disks outvoted the intact ones, and an export lost final fares (yards-2)

**How it showed.** An independent tester of the runbooks destroyed four of a shard's disks under load, and let those validators fetch the state. An export from all seven backups left out 12 to 21 fares with receipts, and said `whole`. From the three intact ones it was right.

**Cause.** [D4.5](depots-1-the-last-final-block.md) took every backup that holds the last certified block for a witness that nothing more was voted for.

**Fix.** A witness is a distinct key of the committee, whose log has its end and owes no rejoin. Only witnesses show that the shard stopped there.

**Cost.** An export from other backups alone lists the shard as `blocks-lost`.

**Tests.** Four cases of `every_block_that_may_have_been_final_…`, and `exports::a_validator_that_came_back_on_an_empty_disk_vouches_for_no_end`.
