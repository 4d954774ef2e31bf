# Snapshots fail after thousands of changes of keys (rescue-x2)

**Open: there was no time.** A snapshot's first part carries every succession of its shard. With the longest addresses, 6,500
replacements in governance make it larger than a frame. [governance.md](../docs/governance.md#where-the-growth-ends) has the other
limits. Liars cannot raise the count.

**A fix** would send successions in pages, in snapshots, bulletins and warrants, as slices and clients already do.

**Test.** `a_snapshot_can_be_sent_after_thousands_of_changes_of_keys` is expected to fail.
