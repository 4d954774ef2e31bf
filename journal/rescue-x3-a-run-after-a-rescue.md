# A voter could hold a run that it cannot serve after a rescue (rescue-x3)

**How it showed.** By reading, in [runs.md](runs.md), and then in a test of the blocks alone: a validator 13 MiB behind a rescue's
start would vote for a child of 2 MiB, and a run may have 15.

**Cause.** The start's first child got a vote at any distance.

**Fix.** Such a voter first gets a nearer certificate. As a rule there is one: a survivor voted for the start, within 8 MiB of its own final
block. The exception stays whole for a start that an earlier, unfinished rescue has added, since no nearer certificate need exist.
It would take three rescues in a row, with full blocks, to make a run too long that way.

**Test.** `a_voter_far_behind_a_rescues_start_gets_a_nearer_certificate_before_it_votes`.

**Cost.** Such a voter catches up before its first vote.

**Still open.** The fix can hang a rescue. No survivor need have voted for the start: signing `Open` for it is enough. A lying leader shows the final
certificates only to three others, who alone vote for its last blocks. The next view opens on those, and then the four are destroyed. The survivors
are 14 MiB behind the start, no nearer certificate is left, and nothing is final 30 s after the order.
`a_rescue_ends_though_every_survivor_is_over_13_mib_behind_its_start`, in `governed/rescue.rs`, is an expected failure. The same story with one
block fewer passes. There was no time to try a fix.
