# Messages and exit codes that misled (U46, and the pilot's table)

**Who found it.** It was known, and had been left. The table is from an independent pilot from the manual alone.

**How it showed.** A question exited with 1 while the index was rebuilt. A damaged Parquet file's advice was not the runbook's. A keyed payment that was run again exited with 1 because of its own `--receipt`. `init` refused balances of 0, and did not know a row of totals. A restart made a stale revocation list look fresh. `--keep` showed 35 days in months.

**Cause.** Each was worded for the usual case alone.

**Fix.** A rebuild is `unknown`. The advice goes by the kind of file. A receipt's file may exist if it is of the same keyed payment. Empty accounts are left out and counted, and a last row that is the sum is named. The warning for `unchecked` names its one cause. The list's file keeps the time of its last fetch.

**Test.** `messages::`. In `bad_input::init_names_every_bad_line_…`, the row of 0 is now a repeated address.

**Cost.** One change of a file's time for each fetch. A gate with another network's genesis still says `unknown`, and logs why: a lying gateway looks the same. A gateway does not say why a list is `unchecked`, and a gate that does not trust its gateway's certificate still says `unknown`.
