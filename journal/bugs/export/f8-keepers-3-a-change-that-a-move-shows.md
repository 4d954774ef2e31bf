# A freeze or a new key that only a move showed was undone (keepers-3)

- **Found by:** an independent test of the operator's tools.
- **How it showed:** the changes were in lost blocks, the accounts then moved to a shard that survived, and the archive was killed. An export from its index brought the old keys back.
- **Cause:** an index has no rows of what a move brings, and its checkpoint was older than the move.
- **Fix:** the export goes on from that checkpoint through the record that lies beside the index.
- **Cost:** an index whose record is elsewhere does not show such a change. Give `--record` too, as the manual does.
- **Test:** `recovered_archives::a_key_stays_replaced_if_only_the_move_of_its_account_shows_that`.
