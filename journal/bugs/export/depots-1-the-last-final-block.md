# An export from all seven backups lacked the last final fares, and said `whole` (depots-1)

**How it showed.** An independent tester of the operator's tools stopped a shard under load, backed up all its disks, and exported. After 9 of 15 stops, 16 to 20 fares with receipts were missing, and no row listed them. Started again, the same disks had them all.

**Cause.** A receipt needs only the votes. A validator logs the certificate later, and the export counted no block without one.

**Fix.** With `--shortfalls-from`, the export reads each backup's voting state, and chooses as a new leader would (S5): the highest lock, and above it each block that half of its parent's holders voted for. Such a block's signatures are checked, since no certificate vouches for them.
If a block with transactions is left over and fewer than five backups can speak, or every newest log has lost its end, the shard is listed as `blocks-lost`.
Without `--shortfalls-from` the network may still run, and drop such a block. It is then not counted, and the export is only a base.

Only listing those blocks was weighed. It is simpler, but loses fares of a shard that lost no disk. Counting a block that never became final harms nobody: its payers had signed, had no answer, and are told by the cut that they paid. That was [wrong for a lone backup](cellars-1-a-lone-vote.md).

**Cost.** One backup of each busy shard is read once more. An export from the backups of a busy network that still runs is `base-only`.

**Test.** `a_fare_is_counted_whose_validators_all_stopped_before_they_logged_its_certificate`, which fails without the fix, and the table in `export/src/voted.rs`.
