# An audit believed keys that its own snapshot of governance showed to have left (money-x70)

**How it showed.** In an independent review of [money-x51](money-x51-an-audit-believed-a-copy.md). A seat of shard A has changed hands, and the audit's client has only the genesis.
Governance does not answer the client's question in time, but does serve its snapshot. A thief of A's old keys answers for A. The audit took the thief's snapshot, and
reported a credit without a debit in books that were true.

**Cause.** An audit verifies a recent snapshot of governance, but took only the list of shards from it. It judged keys by its client's directory, which may be far older.

**Fix** (G1, `Informed` in `audit/source.rs`). It judges keys by the newer of the two directories. Both are governance's own.

**Test.** `keys_are_not_believed_that_the_audits_own_snapshot_…`, in `audit/tests/audit/old_keys.rs`. The same story through a real client gave the same results, before and after.

**Cost.** None that we know of. No format changes.

**Review.** An independent review saw the test fail without the fix, and found [money-x71](money-x71-an-audit-ignored-its-last-snapshot.md). With that fixed too, 2,068 audits of real processes all balanced, through four replacements and a rescue.
