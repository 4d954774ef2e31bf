# The tests that went with the SQL back ends

The archive's and the commands' tests were compared between `728cd815` and `e2cee67a`, by someone who wrote neither. Files that changed were read as diffs.
Of the deleted files, `partitions` and parts of `checksums` were read. `migrations`, `relisting`, `sessions` and `sqlite_restores` were judged by their tests' names.

| Case that still applies | It had | Now |
|---|---|---|
| An older index is put back beside newer files (books-1) | only the loss of the whole index | `nor_does_an_older_copy_of_the_index…`. **It needed a fix:** the merged file was set aside, and its sources were gone. Such an index is now made again |
| An archive that cannot write as it stops exits with 1 (books-2) | no test | `an_archive_ends_well_only_if_its_record…` |
| A reader whose files are merged away (books-4) | no test | `a_reader_finds_every_fare_while…`, which is a race of eight readers |
| History, the feed and statements with a changed transfer | only look-ups and searches | `no_list_shows_a_transfer_with_another_amount…` |
| Readers while gaps and marks are written | no test | `progress_is_told_while…` |
| A gap, or an older copy, during a question | four tests, which went with `01241a6b` | The fourth is the row above. Two withheld an answer that a gap had overtaken; a question now sees one moment, so `index::moments` requires the whole earlier answer instead. It has the third too |
| Another network's copy is refused | only for an index | `a_copy_of_another_networks_record…` |

No test of the ops bugs was removed, nor those of books-3, 6 and 7. Books-5 has the zeroed sectors of `damage`.

Weaker than before, and left so:

- A movement's copy of its transfer has no id beside it. A changed reference or nonce there is caught only by the block's checksum. So are a lost entry of a listing, and two lost movements that cancel out.
- Damage in the middle of the index's journal reads as a power cut. An archive then catches up, but an export from the index alone is short. The runbook now gives the record too.
