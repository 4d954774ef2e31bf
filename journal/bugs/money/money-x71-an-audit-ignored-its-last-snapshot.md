# An audit called books unbalanced on the word of keys that it had just seen leave (money-x71)

**How it showed.** In an independent review of [money-x70](money-x70-an-audit-ignored-its-own-snapshot.md). The story is the same, but governance's first snapshot is from just before the seat
changed hands. One liar can serve such a snapshot for 20 s. The audit reported a credit without a debit in true books, though its last snapshot of governance showed that the thief's keys had left.

**Cause.** An audit that finds a fault fetches governance's snapshot again. It looked there only for added and retired shards.

**Fix** (G1, `audit/lib.rs`). If it has found a discrepancy and that snapshot lists other keys, it begins again, and judges by them.

**Tests.** `books_are_not_called_unbalanced_on_the_word_of_keys_…`, in `audit/tests/audit/old_keys.rs`. The test after it checks that a real fault is still reported.

**Cost.** Books that are really wrong are read again for as long as a seat changes hands during each reading. If the audit's time runs out first, it says "unknown". No format changes.

**Limit.** An audit that balances does not begin again, or replacements could keep it from ever ending. So five old keys can still show it false books that add up, if neither its client
nor its first snapshot of governance has heard that they left. That is [clients-17](../clients/clients-17-a-new-client-and-old-keys.md).

**Review.** An independent review saw the first test fail without the fix. A source that served governance's older and newer snapshots in turn neither kept the audit from ending nor hid a real fault.
