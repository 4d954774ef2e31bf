# One liar stopped an archive that was behind a rescue (archive-8)

**How it showed.** A validator sent true blocks across the end of an epoch and a later rescue, in one run. The archive could not execute them, and ended with all its shards.

**Cause.** A run under a rescue's certificate was accepted, whatever epochs it crossed.

**Fix.** A run is refused as forged, and another validator asked, unless rescues alone lead from the archive's epoch to that of each of its blocks. Checking only the certificate's epoch
would miss a rescue that starts in an epoch of which governance never heard.

**Test.** `one_liar_cannot_stop_an_archive_that_is_behind_a_rescue`, in `crates/archive/tests/archive/hard_cases.rs`. An independent review added
`no_run_of_true_blocks_stops_an_archive_…`, which tries every run in every short history of rejoins and rescues.

**Cost.** None.
