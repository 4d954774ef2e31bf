# `credential revoke` skipped the rows above a heading (admin-4)

**How it showed.** An independent tester of the operator's tools sorted the file that `issue` wrote, with its heading. 20 of 40 devices stayed valid, with exit code 0.

**Cause.** Only a payee made a line data, and that file has none. So the devices above the heading were its title.

**Fix.** For a revocation, a line is data if it has a device or an id that the issuer knows, or anything in the form of an id.

**Cost.** `revoke --from-file` reads the issuer's records twice.

**Test.** `devices_that_were_sorted_above_their_heading_are_revoked_too` in `processes/saved_files.rs`.

**It fails without the fix.** A review took out the issuer's names and ids, and only one device was revoked.

**A later tester** (counters-11) had a device above the heading pass for a title under `--unrecorded`, since the folder did not know it. With that flag no line is a title. The test is `devices_that_were_sorted_above_their_heading_…`.
The next (signals-1) did the same without the flag, and had `bus-b;North` revoked as a name. A line that fills all the heading's cells is now no title, and an unknown name with a separator is refused.

**Ending.** `bus-l,` above the heading still passed for a title. A list of devices to revoke now has [no title](../../decisions/control-totals.md#titles-above-devices), unless it is a comment.
