# A voter can hold a run that it cannot serve after a rescue (rescue-x3)

**How it showed.** By reading, in [runs.md](../../decisions/runs.md), and then in a test of the blocks alone: a validator 13 MiB behind a rescue's
start votes for a child of 2 MiB, and a run may have 15. It has not been seen to harm a network.

**Cause.** The start's first child gets a vote at any distance.

**A first attempt, which was undone.** Such a voter first had to get a nearer certificate. But none need exist. A lying leader shows the final certificates only to
three others, who alone vote for its last blocks. The next view opens on those, and then the four are destroyed. The survivors are 14 MiB
behind the start, and with that rule the rescue never ended. That is worse than the bug.

An independent review put that rule back, and saw the rescue hang; without it the rescue ends. The undo left nothing of the rule behind.

**Fix.** The start's first child is empty: a leader can draft no other, and a voter refuses any other. Without a final certificate a
validator holds 256 KiB less than a run may have, so that child always fits. It is held however far its start is. That also mends a hang that
the old rule allowed: a second rescue that started from such a child could be too far for its newcomers to hold.

**Tests.** In `validator/src/block_tree.rs`, `a_voter_far_behind_a_rescues_start_makes_no_run_that_it_cannot_serve` puts the start as far away as a
voter will hold, has a peer take the run, and goes on through three rescues in a row. It replaces an expected failure that asked for the first attempt's rule.
`a_lying_leader_gets_no_vote_for_a_first_block_that_is_not_empty` is beside it.
`a_rescue_ends_though_every_survivor_is_over_13_mib_behind_its_start`, in `governed/rescue.rs`, fails with the first attempt, and passes with this fix.

**Cost.** A rule of blocks. The first fares after a rescue go in its second block. An empty block has under 1 KB with 48 shards, so the room lasts for over
250 rescues in a row of which none finalizes a block.
