# The loss of the oldest kept segments led into deleted ones (f8-vaulters-3, f8-vaulters-4)

**Found by** an independent test of the operator's tools. **Fixed.** The fix for [f8-stokers-1](f8-stokers-1-a-lost-segment-brought-deletion-nearer.md) had caused it, and was not released.

**How it showed.** A new index waited for ever for a segment that `--delete-after` had removed. The next deletion took a retired shard for a running one, and gave up a healthy index that did not fit that.

**Cause.** The search for a height ended at the last segment that it knew to be early, though that was deleted. A deletion learned which shards had ended only from its first segment's head.

**Fix.** The search never ends at a deleted segment. A shard that has ended in one base has ended in every later one.

**Test.** `retention::the_loss_of_the_oldest_kept_segments_leads_no_base_and_no_reader_into_what_is_deleted`.

**Cost.** None.
