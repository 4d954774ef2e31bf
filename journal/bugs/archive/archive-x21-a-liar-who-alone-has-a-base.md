# A liar who alone had a base could fill a validator's disk (archive-x21)

**How it showed.** In an independent review of the fix for [archive-x10](archive-x10-a-liars-very-old-base.md). The archive was down, and no honest peer offered a base. A liar that had pruned nothing offered its
first snapshot, and a standby stored every block since, until its disk was low and it refused transfers.

**The cause.** Nothing bounded how far below the archives' height a validator backfills for a base.

**The fix.** A validator is told the room on its disk once a second: the free space above `min_free_bytes`. It keeps a run for a base only if, after that run,

- the room is at least as large as all such runs together, so they take at most half of it;
- the room is four times as large as those from that peer, so one peer's take at most a fifth, and two liars leave some for an honest base;
- the run joins the blocks above it, since a base needs every one.

The log records what was spent, so a restart gives nobody a new share. A run that does not fit ends that peer's turn. A standby then takes its seat, and asks again every minute.

**What was not chosen.** A fixed bound would turn down an honest base that is far down and may be the last, however large the disk. The first test of this bug asked for just that:
that a standby with unlimited room does not fetch the old blocks. But the liar sends the same bytes as an honest last holder would. To delete those blocks again when the disk is low would lose what may be the
last copy by then. The log also drops only its oldest segments, and these blocks lie among unarchived ones.

**Tests**, in `governed/history.rs`. Without the fix, the standby refuses transfers in `a_liar_who_alone_has_a_base_cannot_fill_a_newcomers_disk` and in
`a_very_old_base_that_is_the_last_is_copied_once_there_is_room`. The first also fails if a restart forgets what was spent.
`old_blocks_that_do_not_lead_up_to_the_unarchived_ones_are_not_kept` fails without the third rule. The shares are tested in `validator/budget.rs`.

**What it cost.** A new record in the log. A base is not copied while its blocks do not fit those shares, and it keeps no seat for its holder meanwhile. A usual one has up to 256 MiB of blocks.
From a single holder that takes about 1.3 GiB of room. Blocks that fit stay until the archives pass one of the validator's own snapshots. So while an archive stays down, which fills the disks
anyway, they bring that day forward: by up to a fifth of the time if one peer gives them, and by up to half if several do. The base's snapshot is not counted.

## The last base went uncopied

**Fixed.** Any share that is less than the whole room turns some honest holder down, so this was first called impossible. But nothing is lost by not copying a base. It is lost when its holder leaves, or its disk is emptied in turn.

So a validator that has turned down a base's blocks for lack of room goes on saying that it backfills. As a standby it takes no seat from a validator that works. With a seat it is not ready, so no operator goes on to the next disk.
That ends when it has a base. A seat that has failed is still filled.

**Cost.** While no honest peer has a base, a liar can hold up a replacement that is not urgent, and a newcomer's readiness. The operator gives room, or stops the validator that is to leave.

**Test.** `no_seat_changes_hands_while_the_last_base_does_not_fit_the_newcomers_disk` takes the place of the expected failure. `a_liar_who_alone_has_a_base_cannot_fill_a_newcomers_disk` pinned the seating, and now asks for it once the leaver has failed.
