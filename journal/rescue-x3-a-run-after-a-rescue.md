# A voter could hold a run that it cannot serve after a rescue (rescue-x3)

**How it showed.** By reading, in [runs.md](runs.md), and then in a test of the blocks alone: a validator 13 MiB behind a rescue's
start would vote for a child of 2 MiB, and a run may have 15.

**Cause.** The start's first child got a vote at any distance.

**Fix.** Such a voter first gets a nearer certificate. There is one: a survivor voted for the start, within 8 MiB of its own final
block. The exception stays whole for a start that an earlier, unfinished rescue has added, since no nearer certificate need exist.
It would take three rescues in a row, with full blocks, to make a run too long that way.

**Test.** `a_voter_far_behind_a_rescues_start_gets_a_nearer_certificate_before_it_votes`.

**Cost.** Such a voter catches up before its first vote.
