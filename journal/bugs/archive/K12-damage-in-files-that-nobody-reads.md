# Nothing looked for damage in history files that nobody reads (K12)

**Found by** a review. **Fixed.**

**How it showed.** A flipped bit or a deleted file went unnoticed until a question needed it. By then the other archive's copy and the backups could be gone too.

**Fix.** The process that has the folder reads every listed file against its checksums, for a twentieth of its time. It drops the file from the kernel's cache first, or it would check memory.
What it finds is in its log, in `ridgeline_archive_damaged_files`, in the alert `HistoryFileDamaged`, and in `status`, by the reports of [K11](K11-archives-that-are-not-apart.md).

**Cost.** Up to 5% of a core and of the disk's time. A file's first reader after each pass reads from the disk. A restart forgets the finds until the next pass reaches them.

**Test.** `damage_to_files_that_nobody_reads_is_shown_until_it_is_mended`, in `processes/archive_files.rs`.
