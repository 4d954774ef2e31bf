# History left with the validators that were replaced (archive-3, promises-2)

**How it showed.** A shard's seats were replaced while its archive was down, or the archive was killed once afterwards. It then said that
the validators no longer had the next blocks, and a paid fare was `behind` for good. Lost disks did the same with fewer replacements.

**The cause.** A validator that began from a snapshot had only later blocks, and whoever left took the earlier ones along.

**The fix** is N3's backfill, in `validator/backfill.rs`. A validator knows which heights its log holds, and fetches those above the
archives' height that it lacks. It checks each run against its shard's committees, and files it apart in its log, so that reads of newer
blocks do not meet it. A standby reports that it is backfilling, and governance seats it only afterwards, unless the seat's holder has failed
([history-x1](../history/history-x1-seats-changed-faster-than-copies-were-made.md) narrows that).
Each peer gets an equal share of the time, and one honest holder is enough.

Refusing `replace` would have left out the policy's replacements and lost disks. A checkpoint at each change of keys would have helped
only an archive that runs.

**Tests.** `stories/backfilling.rs` in `validator`: all seven disks are lost in turn; five of six peers forge, deny or keep silent.
`governance/archives.rs` in `governance`. On real processes, `all_seven_seats_change_hands_while_the_archive_is_down_and_it_misses_nothing`.

**What it cost.** A new validator fetches what the archives have not signed for, at 10 MB a second at most. With an archive that is well
that is up to 64 MiB and 30 s of blocks, so replacing a live validator takes up to some 8 s longer (by arithmetic). With one that is down it takes longer,
and a standby is dismissed after an hour. A validator with no hole does nothing new. Formats: four messages between validators, a kind of record in
the log, and a condition in health reports.

**What remains.** Copies can be lost faster than they are made: if every holder's disk is lost before one newcomer has fetched the blocks,
they are gone ([history-x2](../history/history-x2-the-last-holder-is-down.md)). At first a run was believed on the keys of its own time, which
[history-x3](../history/history-x3-old-keys-plant-a-false-past.md) mends.
