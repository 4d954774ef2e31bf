# No old receipt could be checked if a backup was ahead of the archive (ops-1)

- **Found by:** an independent tester of the operator's tools.
- **How it showed:** `verify` exited with 6 and "ask again shortly", of an archive that could never go on.
- **Cause:** it wanted a proof against the root at the cut's height, which the archive did not reach.
- **Fix:** `claims.bin` keeps the root at which each source ended, and the hashes and committees of the blocks that no archive had. The cut holds its hash.
  They were not put in `cut.json`, which other commands read.
- **Cost:** 40 bytes for each such block.
- **Test:** `lost_tails::blocks_below_a_backups_newest_snapshot_are_counted_and_their_receipts_are_checked`.
