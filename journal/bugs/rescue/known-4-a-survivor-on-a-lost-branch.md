# A rescue waited for ever for a survivor on a lost branch (known-4)

**How it showed.** A survivor's lock was above its tip, on a branch that had lost. It never testified, and with three survivors
nobody else could be named.

**Cause.** A survivor testifies only to blocks that it holds, and it had rightly dropped these.

**Fix.** It also testifies if its tip became final in a later view than its lock's. Five committed in that view, or seven voted,
so one of any three survivors has a higher lock, and this one is never the start.

**Test.** `a_survivor_whose_lock_is_above_its_tip_and_on_a_lost_branch_testifies`.

**Cost.** None.
