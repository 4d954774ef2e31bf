# A hole before a retirement left a record that made no export (f8-stokers-3)

**Found by** an independent test of the archive's holes. **Fixed.**

**How it showed.** The archive was ready and signed, but `export --record` and `export --archive` failed with "segment is missing", even with `--accept-gaps`.
A second test found the same for a hole long after a retirement (f8-vaulters-8), and for a replica that lacked its last segment but one (f8-vaulters-7).

**Cause.** A retired shard gets no snapshot after a hole. Four readers of an export followed it from its last one, and none could pass a hole.

**Fix.** They all pass over holes, and go by heights. An export that needs none of the lost blocks is whole. Otherwise the record counts as showing blocks that no source has, which takes `--accept-gaps` and is listed as `blocks-lost`.
If the other shards' snapshots are older than the retirement, they are executed up to it.

**The same mistake elsewhere.** An export from an index that had stopped before a hole only warned, and called itself whole. It now reads the record too.

After any retirement, every export also read all segments since. It now leaves out those between a shard's end and the others' snapshots.

**Tests.** `export_holes`, and `retention::a_reader_leaves_out_the_days_between_a_shards_end_and_the_others_snapshots`.

**Cost.** Blocks after a hole that no snapshot follows cannot be executed, so their payments are not listed one by one.
