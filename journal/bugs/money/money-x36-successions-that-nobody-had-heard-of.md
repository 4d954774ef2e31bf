# A validator took false successions that went beyond those it knew (money-x36)

**How it showed.** In an independent review of [money-x31](money-x31-a-detour-spoilt-every-snapshot.md). A shard is added, and three keys then leave governance. One of its validators falls behind, and hears no bulletin.
A liar gives it a true snapshot with another warrant of the true charter: the first keys hand over to the thief's, and those list it. After a later rescue, that validator could not read its own snapshots.

**Cause.** The validator compared a warrant's successions with those that it knew. It believed any that went further, though its directory named other keys.

**Fix** (M5, `validator/oversight/bulletins.rs`). It keeps no succession from a stranger's warrant. For each charter it puts in its own warrant, or one that it makes from governance's bulletin.
Failing both, it takes the warrant only if keys that it already knows have signed it.

**Test.** `nor_do_successions_of_which_a_validator_has_not_heard`, in `client/tests/governed/detours.rs`. `a_survivor_that_loses_its_disk_takes_a_snapshot_…`, in `rescue.rs` there, shows that the wait below ends.

**Cost.** A validator may have no warrant of its shard's founding or rescue, as when its disk is empty. If governance's keys had changed by then, it takes no snapshot until governance has answered it.
