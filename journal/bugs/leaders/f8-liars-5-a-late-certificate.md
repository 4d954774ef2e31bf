# A late certificate gave a mute leader 1.5 s (f8-liars-5)

**Found by** an independent test beside liars, slow disks, wrong clocks and long links.

**Cause.** Any newly final block ended the deadline for opening a view, even by a certificate of an earlier view.

**Fix.** Only a certificate of the present view counts for its leader. On real processes the longest waits are 332 to 367 ms, where they were over 1,500. It costs nothing.

**Tests.** `the_leader_is_slow_and_its_successor_is_mute` and `the_leader_lies_and_its_successor_is_mute`, in `sim/timed/table.rs`.
