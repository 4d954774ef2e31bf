# A liar who alone has a base can fill a validator's disk (archive-x21)

**Open.**

**How it showed.** In an independent review of the fix for [archive-x10](archive-x10-a-liars-very-old-base.md). The archive was down, and no honest peer offered a base. A liar that had pruned nothing offered its
first snapshot, and a standby stored every block since. By the code, that goes on at up to 10 MB a second until the disk is low, and the validator then refuses transfers. It can be done to every validator that lacks a base.
Nothing is lost, and the blocks may go once the archives pass one of the validator's own snapshots.

**The cause.** Nothing bounds how far below the archives' height a validator backfills for a base.

**Why it is not fixed yet.** A bound in bytes would stop it, but none was tried. An honest base can be far down too, if its holder could not save snapshots for a while, and it may be the last. A bound would give that one up.

**Test.** `a_liar_who_alone_has_a_base_cannot_put_the_whole_past_on_a_newcomers_disk`, in `governed/history.rs`, is expected to fail.
