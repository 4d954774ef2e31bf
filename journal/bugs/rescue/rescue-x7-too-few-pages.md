# An archive took too few pages of an added shard's snapshot (rescue-x7)

**How it showed.** By reading, in an independent review of [rescue-x2](rescue-x2-snapshots-after-many-keys.md). An archive that
[goes on after a gap](../archive/archive-x2-a-gap-that-is-too-wide.md) from a snapshot by old keys took one further page for each committee of the shard.
An added shard can have one committee and many pages, once governance has had some hundreds of changes of keys. Its true snapshot was then refused.

**Cause.** The pages also hold governance's successions, for the shard's warrants.

**Fix.** The limit counts governance's committees too (`Committees::most_pages`).

**Test.** `a_snapshot_can_be_sent_after_thousands_of_changes_of_keys` holds such a snapshot to the limit, and fails with the old one. It runs no archive.

**Cost.** Old keys can make an archive read that many more pages before it gives up.
