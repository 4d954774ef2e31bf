# A whole record made no export after a retirement (record-5)

- **Found by:** an independent test of the clients' record.
- **How it showed:** `export --record` named a gap in a shard that had retired since its daily snapshot.
- **Cause:** the export's index began that shard above the height in its notice, and so could not tie it to the notice.
- **Fix:** such a record is indexed again, from a snapshot that is not above the notice's height.
- **Cost:** a second indexing, until the next day's snapshots.
- **Test:** `export_sources::a_record_is_whole_though_a_shard_has_retired_since_its_snapshot`.
