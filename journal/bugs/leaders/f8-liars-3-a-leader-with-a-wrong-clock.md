# A leader with a wrong clock cost 260 to 370 ms, for 170 (f8-liars-3)

**Found by** an independent test beside liars, slow disks, wrong clocks and long links.

**Cause.** Followers dropped its blocks in silence. They had signed nothing, so only a forwarded fare could fall due.

**Fix.** A follower suspects a leader whose block it refuses for its time, until it votes again. It also suspects one whose clock is over 10 s from its own, while four peers bear its own out. On real processes the longest wait is 23 to 99 ms.

**Cost.** A follower whose own clock is 5 to 10 s wrong suspects every leader. It is one of the two faults anyway.

**Test.** `the_leader_has_a_wrong_clock`, in `sim/timed/table.rs`.
