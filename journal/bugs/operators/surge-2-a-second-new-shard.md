# A second new shard was done without its share (surge-2)

**How it showed.** An independent tester of the core added a shard while another was filling. They ended with 5,461, 6,764 and 4,159 buckets.

**Cause.** The fix for [admin-11](admin-11-a-new-shard-without-buckets.md) waited only for a silent donor. One whose buckets were still on their way to it had none to give yet.

**Fix.** Under rules 6 a shard stays filling while it is short, and any serving shard will have more than its share.

**Cost.** None.

**Test.** `a_shard_that_is_added_while_another_fills_…` in `processes/interrupted.rs`.
