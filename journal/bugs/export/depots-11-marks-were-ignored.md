# An export said `whole`, though governance's backup showed later fares (depots-11)

**How it showed.** An independent tester of the operator's tools lost a lone shard while its archive was behind. 5,000 fares had no row.

**Cause.** A fare within one shard leaves only a mark, in governance (R9). The export passed governance's backups over.

**Fix.** A shard is listed as `blocks-lost` if governance has received more from it than the cut has sent.

**Cost.** A mark comes up to a second after its fare, so a shard may be listed whose fares are all counted.

**Test.** `a_backup_of_governance_shows_that_a_lost_shard_paid_after_its_archive_stopped`.
