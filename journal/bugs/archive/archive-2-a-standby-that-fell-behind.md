# A standby that once fell behind never took over (archive-2)

**How it showed.** A standby was paused while the first archive signed for blocks, which the validators dropped. When the first died, the standby
stayed behind for good. With `--accept-gaps` it recorded a gap, though no block was lost.

**Cause.** It read the checkpoint once, and ever after asked for the blocks after its own state.

**Fix.** When the blocks are gone and the database has a later checkpoint, it resumes from that. And before it records a gap, it waits for as
long as another archive is still writing that shard.

**Tests.** `a_standby_that_once_fell_behind_takes_over` and `a_standby_that_may_accept_gaps_makes_none_where_no_block_is_lost`, in `crates/cli/tests/processes/databases.rs`.

**Cost.** A true gap is recorded 5 s later.
