# A reserve never drops its log or its snapshots, and fills its disk (surge-3)

**Found by** an independent tester of the core, on real processes of `d34f6996`.

**What it takes.** One ordinary fault, in a network that lists an archive. A validator is away for longer than `dead_after_ms`, and returns before its standby has caught up.
That standby then follows the shard as a reserve (G3), perhaps for months.

**How it shows.** With a healthy archive, a seat stayed at 3 to 6 MB and 1 to 3 snapshots. The reserve had 4, 8, 18, 31 and 41 MB at intervals of 10 s, and 20 snapshots.
It logged "keeping the log above height 0 for the archive …, which is far behind or down", which is false. `status --standbys` said only "following shard 0".
No money or history is lost. But N3 keeps a block only until the archives have signed for it, and `docs/sizing.md` allows each validator 20 GB, with 9 to 17 on a disk.
So seats of other shards would find that disk full too. That is inferred, and was not played.

**On real processes,** in 70 s:

1. Start a network with `--shards 1 --wallets 1000 --standbys 1 --archive --policy dead_after_ms=5000`, and its archive with `--sign-after 1 --checkpoint-every 100000`.
   To save time, set `snapshot_every_bytes = 200000`, `segment_bytes = 262144` and `retain_bytes = 500000`.
2. Kill a seat. After 4 s, pause the standby with SIGSTOP, which stands for the fetching of a large state.
3. Once the replacement is ordered, start the seat. Once it is called off, resume the standby.
4. Pay on 16 connections for 46 s, and compare the `data` folders.

The control leaves the seat down, so that the same standby is seated. The tester's report gave no figures for it.

**Cause.** An archive tells its signed height only to the seven seats (`tell`, in `archive/src/follow/source.rs`). Anyone else hears it only in answer to `WantPast`,
while it backfills (`on_catch_up`, in `validator/src/validator/messages.rs`). A reserve that keeps up never asks again, so `Retention::prune` releases nothing more.

**Fix.** Each seat passes every new word of an archive on to the standbys of its shard. They check one unasked word at a time, from seats only, and under a ration. So it rests on no single peer.

**Cost.** Seven small messages to each such standby for each word.

**Test.** `a_reserve_drops_the_blocks_and_snapshots_that_the_archive_has_passed`, in `client/tests/governed/history.rs`, was an expected failure.

**A wrong guess.** A draft of the test then handed the same word to the reserve, as a client's `Request::Archived`. A second later it had pruned nothing, and why was not traced.
Most likely the draft was at fault: it gave the reserve no `Input::Connected`, and an unknown client is refused as `NotReady`.
