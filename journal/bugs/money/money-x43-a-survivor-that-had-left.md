# After a restart, a validator believed a survivor that it knew to have left (money-x43)

**How it showed.** In an independent review of [money-x24](money-x24-catching-up-by-old-keys.md). A validator goes down just after a rescue, while its shard is still marked. Three survivors are replaced. It comes back, hears of that, and restarts.
Their keys and two liars sign a block, and one of those keys vouches for it as a survivor. The validator took the block as final.

**Cause.** One survivor's word is enough in a rescue. After the restart the validator took the survivors from the directory in its log, though it remembered a newer one.

**Fix** (M5, `validator/validator/succession.rs`). A halt names no survivors, for blocks or for snapshots, while the validator remembers a newer directory than the one that lists it.

**Test.** `a_restart_gives_no_credit_to_a_survivor_that_has_left_since`, in `client/tests/governed/stolen_keys.rs`. It shows a block. No test shows a snapshot.

**Cost.** Such a validator needs a bulletin before it takes a survivor's word. As a rule it learns of a halt only by bulletin anyway.
