# Snapshots on a shared disk slow other validators' votes (K52)

**Found by** the developers, with 84 large validators on one disk. [The trace](../../decisions/national-stalls.md) has the figures.

**How it shows.** While snapshots are saved, syncs are slow for all, and p99 rises from 60 ms to several hundred.

**Fix.** None was tried: it only misses a time.

**Test.** `fares_do_not_wait_while_snapshots_are_saved_on_a_shared_disk` requires every fare to be paid, and has a p99 of 100 ms as an expected failure.
It stages only the effect, as slow syncs on all seven. A fix that made snapshots gentler would need a model of a shared disk to show in it.

**Mended in its cause.** Whole snapshots are rare and paced, and [the changes](../../decisions/saving-changes.md) between them are a ninth of the bytes. The run of 84 validators was not repeated. The test stays an expected failure, since it stages slow syncs and no snapshot.
