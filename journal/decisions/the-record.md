# The record: validators wait for files, and not for a database

**Problem.** The archive was one SQL database, and both the only lasting copy of history and its index. SQLite took 11,000 fares a second and PostgreSQL 31,000, of rush hour's 60,000.
Validators keep their logs until the archives sign, and refuse fares once their disks are full, so a slow index stopped the main job. It also signed only for checkpoints, which a large
state takes once in four times its size: after one had caught up, validators had freed 6% of their logs. Verifying and executing were 17% of its CPU, so tuning could not help.

**Choice.** A keeper verifies certificates and hash links, executes nothing, and appends to one log of checksummed frames. Validators wait for sealed segments of that. The index reads the log.

## Figures

A Zen 5 with IFMA, `--profile measure`, and a disk shared with other work. The lab had eight cores to itself.

Four shards at 5,000 fares a second in four sites, with two archives on SQLite. Seats 0 and 4 are cut off for 10 s of 20. Old and new ran in turn, twice each.

| | `728cd815` | The record |
|---|---|---|
| on both archives' disks: p50, ms | 398, 471 | 273, 260 |
| p99 | 6,111, 6,113 | 495, 510 |
| the longest | 6,525, 6,719 | 748, 790 |
| can be found in both: p99 | the same as on disk | 717, 733 |
| validators' CPU a fare, µs | 653, 610 | 621, 595 |
| both archives' | 162, 163 | 190, 192 |

The lab reads heights ten times a second, so these err long by up to 100 ms. The gain at p99 is the hedge's, and not the record's: 6.1 s is two silent seats at 3 s each. The two were not measured apart.
The archives' 14 µs more each are the frame's compression, its second decoding and hashing, and twenty syncs a second. Validators did not get dearer; their figures also hold other changes of that hour.

With 16 shards and four gateways over HTTPS, and a gateway cut off too, one run had fares on both disks in 598 ms at p99, and 992 at most. That was at 6,000 a second, all that eight cores carry, and not the deployed set-up's 20,000.
SQLite was 8.5 s behind at p99 in that run, and no validator waited for it.

**Catching up,** once: 48 shards had made 1,082,000 fares, and the keeper fetched them from the validators' logs, with no index. It took 4.1 s after its 1.7 s of loading openings: 260,000 fares a second, at 4.6 µs of CPU
and 230 bytes each. The validators were on eight cores and the keeper on shared ones. A trial from files took 726,000, so the rest is the links and the validators' reads. Blocks were large in that run,
since the machine was full. With small ones, the header and the certificate of each weigh more.

## What was decided

| Question | Chosen | Against |
|---|---|---|
| One log, or one for each shard | one | 48 files are 48 syncs on the disk that validators may share, and 138,000 objects a day in place of 2,880. A total order also gives the index one position |
| How a segment reaches the default store | a rename in the same folder | putting it through `object_store` writes every byte twice. Only `--store` uses that |
| When to seal | every `--sign-after`, between 1 and 60 s, or at 64 MiB | a fixed minute plus the wait would make a drain take 90 s. A shard that holds no bucket, or has ended, has its segment sealed within a second |
| Compression | Snappy, which Parquet had brought in | zstd is another C build, and two thirds of a fare are keys and a signature. It was not measured |
| Who makes the daily snapshot | the index, which has the state | the keeper would have to fetch it from a validator, and hold it |
| Where snapshots lie | files beside the segments | as frames they would come after the blocks that follow them, since the index lags |
| Whose keys a run must have | governance's directory, or else the client's lineage | deriving committees takes execution. Keys that have left count only if three seats give the block, as before, so finding them needs no trust |
| What a reader may see | only what it has synced itself | a watermark would serve only readers in the keeper's process. A write that fails is repeated with the same bytes at the same offset, so nothing that was seen changes |
| What a checksum covers | the frame and its place; each head names the seal before | otherwise a lost or misdirected write, or another archive's segment of the same number, would pass |
| Shares | they narrow only the index. One process has the record, by a lock on its folder | a record for each share would make a backup, a restore and "one key, one copy" depend on how the shards were split. The price: no hot standby on another machine, and a frozen holder holds up its standby. A third archive does that job |
| An existing database | its checkpoints become the record's bases | old archives kept no signatures, so no segments can be made of their past |

**A recovery from snapshots of different moments.** An export's base needs states that fit: none has received more than its peer has sent, or less than its peer has forgotten. Cutting at one time does not give that, since clocks differ.
Executing whole runs overshoots, and each overshoot makes another misfit. Block by block it ends, since the states of any real moment fit, and each step is needed by all fitting sets above it.
Reading the record as one more kind of backup was simpler, and was dropped: that keeps a hash of every block in memory and in the export, some 20 GB for a day of rush hour. The export indexes the record into a temporary database instead.

**The hedge.** At the tip a request goes to one more follower after each 150 ms of silence, up to three in all, and a seat that is still silent at the next request is left alone for 30 s. While catching up there is none,
since a slow link would then carry every run several times. An idle shard answers only with its next block, so it gets all three requests, once a second.

## Wrong guesses

- *Spares can be only the seats that have not failed.* On an idle shard every seat but the quickest looks silent, so soon none would be left when that one is cut off. Seats that have failed go last instead.
- *The index can stop wherever it is.* A retired shard's last blocks and its end were one step, and are now two frames. An archive that stopped between them said `behind`, which an existing test caught. An index that is up to date now takes the keeper's last frames first.
- *A bounded queue for each shard is enough.* In SQL, a thief's row can block a true shard's write until the thief's shard is ended, and that frame would wait behind the full queue. The threads get positions, which are small, with no bound.
- *`--share` is only for speed.* A dozen tests use it to make one shard lag. One then found the keeper holding blocks that it had meant to lose.

## Tests

`archive/record.rs` cuts the open segment at and around every frame, stops a seal at each step, and damages, swaps and removes sealed files. `processes/records.rs` has kills under load, a full disk, and SeaweedFS behind a proxy
that refuses every third put and loses the answer to another third. The power cuts are edits of the file: no test drops unsynced pages of a real disk.

## Not done

Nothing deleted old segments then. [Now an operator can have that done](deleting-history.md).
