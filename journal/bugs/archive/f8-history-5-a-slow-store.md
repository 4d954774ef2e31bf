# With a slow store, the index never caught up after a kill (f8-history-5)

**Found by** an independent test of the archive. **Fixed.**

**How it showed.** With 300 ms for each request, the index read 3.3 frames a second, and a shard made 4.2.

**Cause.** The reader fetched a segment whole, and passed on only positions. Each shard then fetched every frame again.

**Fix.** The reader passes on the frames.

**Test.** `stores::a_rebuild_fetches_no_frame_by_itself`.

**Cost.** Up to 256 MiB of frames wait in memory.
