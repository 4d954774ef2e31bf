# Two tests asked an archive that had not made its database yet (tests-x4)

**How it showed.** Only when an independent review delayed the archive's start by up to 6 s. `an_archive_that_last_saw_a_shard_drained_…` and
`only_the_true_receipts_of_an_earlier_committee_…` then failed in three runs of four: "archive.sqlite does not exist".

**Cause.** `lookup` and `verify` wait for an archive that is behind, but a missing database is an error at once. Both tests counted on
the archive starting faster than one command of the operators ends.

**Fix.** They wait for the database first. No assertion has changed. With delays of up to 9 s, they passed 12 of 12.
