# The old archive program spoiled the new one's Parquet files (U34)

**Found by** a test of history under faults, and left. An independent test then showed that every look-up fails. **Fixed.**

**Cause.** Both used one `--files` folder. The old program sets aside what it does not list, and writes other rows under the same names. The new one's merges deleted the old one's files in turn.

**Fix.** In a folder that an earlier archive owns, the migration makes `migrated/`, with hard links to the old files. Where that exists, `--files` stands for it. `views.sql` is linked from the folder itself, so the analysts' command stays the same.

**Not chosen.** Another text in `owner` would shut the old program out, but `32b0f75c` too, and the old database would still lose its files to merges.

**What stays.** An archive that `32b0f75c` has migrated goes on in the shared folder, where its analysts expect it. If the old program is started on that, `--reindex` mends it.

**Tests.** `migration::it_goes_on_from_its_checkpoints_…` and `an_archive_finds_its_files_whenever_…`.

**Cost.** The old files take room of their own once the new archive has merged them, until the operator deletes them. Whoever reads `debits/` and `credits/` of a migrated archive finds them in `migrated/`.
