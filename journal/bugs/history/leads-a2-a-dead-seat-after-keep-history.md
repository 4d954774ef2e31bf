# A dead seat was not replaced after `keep-history` (leads-a2)

**Seen once** by an independent tester, with one archive. **Not reproduced** by those steps alone: `a_dead_seat_is_replaced_after_history_was_given_up_and_is_kept_again`, in `processes/two_archives.rs`, passes.

By the code, it takes restarts too. With one archive, all blocks are owed again. A validator that has restarted knows that it lacks the dropped ones, and the dead seat may hold them.
That wait is in [the guarantees](../../../docs/guarantees.md), as "A shard has dropped blocks that an archive is still owed".
