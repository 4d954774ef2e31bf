# Damage to the end of the log went unnoticed (disks-10)

A copy of the batch has since taken the place of most marks, and of their second sync: see [one-sync.md](../../decisions/one-sync.md).

**How it showed.** A validator whose last batch was damaged went on as if it had never written it, though a vote from that batch had left.
Within one boot the bookmark (R5) exposed that. After a reboot nothing did: a muster cleared the disk, and `trust-disk` accepted it.

**Cause.** A damaged last batch and a torn one can be the same bytes. To distrust both would stop a shard at every power cut.

**Fix.** The **end mark**, `data/end-mark`, says how many batches the log has had. An append syncs its batch, then syncs the mark, and
only then returns. A log that ends before its mark is damaged (R3): the validator signs nothing until it has rejoined, and `trust-disk` refuses it.

- **No crash looks like damage,** since a mark is begun only once its batch is synced. For that reason the two writes cannot share a sync.
- **A torn mark is harmless.** The file has two pages, which are written in turn, and the higher one that is intact counts.
- **A start brings the mark up to the log.** A crash may have come between the two writes, and what is replayed may now be sent.
- **Segments do not matter.** The mark counts batches, and its file is never renamed or recycled.
- **A backup needs no mark,** since whoever starts from one is recovering anyway. `restore` copies none.
- **A full disk** has room for the mark, which is written in place. If it has none, as when the file is missing, the validator still
  starts, and its first write waits for room. Until then its last batch may have no mark.

## What it catches

Let a signature have left from batch *n*. Then one page of the mark covers *n*, and the other covers at least *n* − 1, unless a crash tore it, or
it was harmed or put back and has not been written since.

| While the machine is off | Then |
|---|---|
| any batches up to the last are damaged, cut off or deleted, or the segments alone are put back from a copy | noticed |
| the mark alone is harmed, deleted or put back | nothing is lost, and the start writes it again |
| the last two batches or more are lost, and one page of the mark | noticed, if the other page is intact |
| the last batch is lost, and so is every page of the mark that covers it | **not noticed** |
| the whole folder or volume goes back, or the disk drops both writes that it had called synced | **not noticed** |

So no single harm to one file is missed.

**No rule can notice the last row.** Compare two runs. In A the validator writes a vote, sends it, and reboots on a disk that has
dropped all writes since some moment before that vote. In B the power goes at that moment. The disk holds the same bytes in both, however many marks there
are. In B the validator must not take its disk for lost, or no shard would go on after a power cut. So it does not in A. The row above it is the same
case if the harm leaves the old bytes. If it leaves other bytes, two places were harmed at once; more copies of the mark would only raise that number.

**The bound of [agreement-1](../agreement/agreement-1-old-disks.md) is still four.** What changes is which disks count. One with a damaged end used to be cleared by
a muster, and so counted as an old disk, or as a liar after `trust-disk`. Now it is a lost disk that knows it: it is silent, and no muster clears it unless an operator
says so. Three such disks beside two liars stop a shard, where they could have forked it. Five faults still fork it if the disks are old as a whole.

## Tests

- The sieges `a_log_whose_end_is_damaged_during_a_reboot_is_noticed` and `a_power_cut_that_tears_a_write_on_all_seven_needs_no_operator`.
- In the store: `a_log_that_is_cut_short_anywhere_…`, `no_crash_hides_the_loss_of_a_batch_…`, `harm_to_the_end_mark_alone_…` and `a_full_disk_without_an_end_mark_…`.
- The simulator runs the real log, so its processes now also die before, within and after the write of a mark. It no longer excuses a validator
  that contradicts itself after one of its files was damaged.
- `a_log_that_loses_its_end_and_its_end_mark_during_a_reboot_is_noticed` is the last row, and is expected to fail.

An independent review found no sound disk that was taken for damaged and no lost end that was missed, in 1,500 random histories of a log (crashes, pruning,
full disks, damage) and in real processes (power cuts under load, `backup`, `muster`, `restore` beside an old mark); it made the tests of the
spare segment and of the bookmark do without the mark, which had begun to pass them in their place.

## Cost

**Every write of the log takes two syncs, one after the other.** `write_path` appended 10 KB every 20 ms to each of several logs on one disk, on an
idle machine of 32 cores. Old and new code ran in turn, three times each. Times are p50 / p99 of one append, in ms.

| Logs | Before | With the mark |
|---|---|---|
| 7 | 0.27 / 0.48; 0.27 / 0.54; 0.28 / 0.50 | 0.56 / 1.3; 0.56 / 0.75; 0.48 / 0.72 |
| 28 | 0.30 / 0.87; 0.25 / 0.63; 0.33 / 0.79 | 0.72 / 1.5; 0.63 / 1.2; 0.53 / 1.4 |
| 343 | 2.4 / 13; 2.9 / 8.7; 1.3 / 4.2 | **24 / 43; 29 / 56; 28 / 52** |

**One disk no longer carries 343 logs that each append every 20 ms.** The 343 logs made 11,800 to 13,800 appends a second, of the 17,150 that were due. Validators
put more into each batch when their disk is slow, but a whole network on one disk must expect to wait tens of milliseconds longer for each fare. Rush hour
still [pays 60,000 fares a second](../../decisions/format-4.md#what-all-the-fixes-cost-at-rush-hour). A validator with a disk of its own pays about 0.3 ms a write.

Four shards paid 5,000 fares a second for 10 s, three times each in turn, and all six runs passed. p50 / p99 were 74 / 193, 80 / 177 and 119 / 504 ms before,
and 84 / 715, 95 / 213 and 84 / 375 with the mark. Other programs kept that machine's cores busy, so these runs cannot show the difference.

- A damaged last batch costs a rejoin even if it held no new vote. Three at once stop a shard [until an operator speaks](../../../docs/runbooks.md#three-disks-are-lost).
  So can a power cut on disks that keep the mark and drop a batch that they had called synced.
- The data folder has one more file. A folder without it is opened as before, and gets one. Nothing changes on the wire.

## The case that one sync gave up

A review of [one-sync.md](../../decisions/one-sync.md) found that `6ab2237` noticed two lost batches beside a mark that was put back to before the last, and `4eb78bfe` did not.

**A second sync would not bring it back.** The two files then hold the same bytes as when the last batch alone is cut off, and that is now mended from its copy. One of the two would have to go.

**Fix** (`store/src/log/last_begun.rs`). A third file has the number of the last batch that was begun, which proves that all before it had been synced. No copy of an earlier batch is then used, and the log is damaged.
Its page is written just before the batch, and has no sync of its own. With direct I/O the log's flush covers it. Without, a power cut may drop it, and the case is missed as before.

**Cost.** One more write of 4 KiB in each append, and no flush. Two tests that count an append's writes and a folder's files count one more.

**Test.** `the_loss_of_two_batches_is_damage_though_the_end_mark_is_put_back_…`, in `store/tests/log.rs`.

**What stays.** A disk that drops the last writes to all three files. A second reader agrees with the argument above for a validator by itself. After a reboot such a disk is in doubt, and signs only by R6 or after `trust-disk`.
