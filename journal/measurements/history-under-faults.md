# History under faults

The [record](../decisions/the-record.md) and the [index](../decisions/index-engine.md) were tried from the manual, by someone who wrote neither.
No answer was wrong, and nothing was lost. Six faults were found around them, and are mended.

It ran on real processes, in the `dev` profile, on 32 cores with a load of about 100. The networks had two shards, two archives and two gateways, and took 70 to 150 payments a second.
So this says nothing of speed, or of an index that is larger than memory.

## What is promised, and how it was checked

Clients wrote down each payment before they sent it, and its verified outcome. They paid fares, refunds, split fares and by cards, were declined and denied, and signed some fares that they never sent.

| Promise | Check |
|---|---|
| The feeds miss and repeat nothing, at any archive | One reader followed `events`, and one the busiest merchant's feed. Each chose a gateway at random for every page. At the end both were held to the clients' record |
| Nothing that was executed is "not found" | Settled ids were looked up throughout, with and without their expiry |
| No list is wrong | Searches by reference were held to their `as_of`, and pages of history to their balances and to the feed |
| Histories, statements and totals agree with what was paid | After each fault, for 17 accounts, from their opening balances |
| A rebuild or a migration keeps cursors, closed statements and receipts | 430 to 670 answers were saved before, and compared after. `day_starts` closed a day at a chosen minute |
| A record is enough for a recovery | Every exported balance was held to the sum of the payments |

| Network | Settled | Events missed, repeated | The merchant's movements | Missed, extra | Look-ups answered, wrong |
|---|---|---|---|---|---|
| new, for 30 minutes | 207,522 | 0, 0 | 95,515 | 0, 0 | 19,769, 0 |
| of `054f3004`: migrated, rolled, upgraded, a shard retired | 52,825 | 0, 0 | 24,247 | 0, 0 | 9,971, 0 |
| the same, migrated while validators drop blocks | 12,510 | 0, 0 | 5,758 | 0, 0 | 3,502, 0 |
| that again, after findings 1 to 5 were mended | 24,311 | 0, 0 | 11,234 | 0, 0 | 2,690, 0 |

## The faults

| Fault, under load | What happened |
|---|---|
| Over 60 kills of archives, also in a move, a rebuild or a migration; a pause; gateways and leaders killed; a shard stalled | `archive-down` or `behind`, and then the same answers |
| The index deleted under its archive; bits flipped in tables and in a journal; a journal deleted from among others | It was made again, unasked |
| Bits flipped in Parquet files | Errors that name them, and a line in `status`. `--reindex` mended it |
| A segment damaged, and the index lost | The rebuild waited there, and went on once the backup's file was put back |
| The newest three segments lost, and the index kept | The blocks were fetched again |
| Two records' segments mixed, by the tester's mistake | Noticed, and named |
| A full disk, with a kill meanwhile | It waited, and went on |
| S3 added later, taken away, and the archive's machine lost | The same answers from the store. See 6 |
| The record lost, and restored from a backup, the other's folder, and the other's bucket | The same answers |
| A backup older than the validators' logs, and `--accept-gaps` | 185 lost ids were `gap` with their expiry, and `gap` or `behind` without. The statement, the totals and `events` said `gap` |
| SQLite and PostgreSQL with history files, after a kill of the old archive | Every saved answer was the same, receipts' bytes too. Also after the old database and its files were gone, and the index was lost |
| A migration of a database in use, or with a damaged history file | Refused, with the cause |
| `ridgeline up` restarted with the new build | Both archives migrated by themselves. The old `history` then says `behind` |
| All stopped, and `export --record` from a migrated record's copy, and from S3 | All 305 balances were right in both. The first opened a network, whose audit balanced |

## Findings

1. `--reader` and `ridgeline://` refused keys in the form that `keygen` prints, so the manual's steps failed at both ends.
2. After a good migration the log said to go on backing up the old database.
3. A command beside a file that was not migrated advised `--reindex`.
4. A migration of a PostgreSQL database in use copied all of it into the record before it was refused.
5. **The record's migrated files were never checked.** They are the only copy of the earlier years, and a flipped bit showed only in a rebuild, once the working index was gone. It is now named within a pass.
6. An archive that started while its store was away showed a `stored_lag_seconds` of 0 for ever, so no alert told that it signed for nothing. The lag now counts from the start.

Left as they are:

- After a kill, the index waits for a store that is away, since it reads again from its checkpoint. The manual now says so.
- The old program, started again on a migrated archive, tidies the folder of `--files` that both use. The new index then names missing files until it is made again.
- A damaged Parquet file's error says to put it back from a backup, though the runbook makes the index again.
- While an index is made again, commands exit with 1, and not with 6 as for an archive that is behind.

## The tester's mistakes

- For the first quarter of an hour no validator dropped a block, since the default logs were too long for this load. A restore could then lean on the validators. The migration, the restore and the gap were tried again with `retain_bytes = 0`.
- The first script of faults killed no validator and no gateway, for a shell variable that was overwritten. The second and the third did.

## The tests that were replaced

The names of all removed tests of the archive and the commands were read against the new ones. So were the changes to `damage`, `migration`, `recovery`, `versions`, `stored_5`, `archives`, `archive_damage`, `two_archives` and the independent stories,
and the assertions of `checked_lists`, `retirements`, `model`, `exports` and `salvage`. The other files were not read.

- Those that are gone tried SQL pages, sessions, replicas and dumps. The new `damage` flips, zeroes, cuts, swaps and loses each file of a tree, and allows only the true answer or an error.
- The story `damaged-lists` had come to accept a short list that says `behind`. No reader gets in during a rebuild now, so it is strict again, and passed with seeds 1 to 3. It no longer edits single rows; `checked_lists` still does.
- `recovery` is a little looser: two of its four refusals need only say "damaged".
- `a_damaged_segment_is_shown…` failed once readers were kept out, since it expected `behind`. It expects that refusal now.
- No test holds the index to a speed any more. That is left to the benchmark.

Not tried: power cuts, a real midnight, archives of formats 4 and 5, three archives, PostgreSQL over TLS, and the deployed units.
