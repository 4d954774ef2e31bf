# A voter can hold a run that it cannot serve after a rescue (rescue-x3)

Open. A fix was tried, and undone.

**How it showed.** By reading, in [runs.md](runs.md), and then in a test of the blocks alone: a validator 13 MiB behind a rescue's
start votes for a child of 2 MiB, and a run may have 15. It has not been seen to harm a network.

**Cause.** The start's first child gets a vote at any distance.

**The attempt.** Such a voter first had to get a nearer certificate. But none need exist. A lying leader shows the final certificates only to
three others, who alone vote for its last blocks. The next view opens on those, and then the four are destroyed. The survivors are 14 MiB
behind the start, and with that rule the rescue never ended. That is worse than the bug.

**Left to try.** A leader that is so far behind could keep the start's first child small.

**Tests.** `a_voter_far_behind_a_rescues_start_makes_no_run_that_it_cannot_serve` is expected to fail.
`a_rescue_ends_though_every_survivor_is_over_13_mib_behind_its_start`, in `governed/rescue.rs`, failed with the attempt, and passes without it.
