# A bookmark that a move leaves behind vouches for an old folder (muster-3)

**Found by** an independent review of the muster. The other half of this bug, a stale bookmark that condemned the newest disk, was fixed with [agreement-1](../agreement/agreement-1-old-disks.md).

**How it showed.** Three validators move to other hosts, and make a fare final that two peers miss. They fall back to the folders that they left, on hosts that have not rebooted.
The bookmarks there match, and with those two peers they spend the money again.

**Cause.** The roll call (R1) asks only for ballots and reports, which few peers see, and ends at four answers.

**A wrong guess.** This page said that no fix is possible, since one host cannot know what its key has signed on another. But the key began there in doubt, and the shard took part in clearing it.

**Fix** (R10, `consensus/src/replica/elsewhere.rs`).

- *A rejoin that it did not ask for* puts a validator in doubt. The other process signed nothing in the epoch that its rejoin ended, so the old folder is right for that epoch, and nobody reaches the next
  without seeing the rejoin. That holds for any number of validators, and for a process that never stopped. The argument is not in the model, which has one process for each key.
- *An arrival* covers the time between a muster or `trust-disk` and the rejoin. It is a report that no view can start from, so peers keep it and give it back as they do any other. No format changes.
- *Another shard's floors* cover five or more that move together, and so have no peer who remembers. A final block has an honest signer among any five, whose lock is at most 8 blocks lower.
  So a floor above that is a false alarm only if the answers are older than it, and the roll is called once more.
- After `trust-disk` a validator now asks for a rejoin, as it does after a muster.

**What went wrong on the way.** The first version heeded every rejoin of another process. But a leader keeps the request of a process that an operator has stopped to give a word, and makes it final just after.
That undid the word, and `three_empty_disks_come_back_on_their_operators_word` failed. A validator that still owes its own rejoin now heeds no other.
Both traces lead to doubt, and not to a lost disk: three that were only tried on new hosts would otherwise need an operator.

**Later.** Every shard is asked, and not only governance ([tunnels-5](tunnels-5-governance-had-no-marks.md)). And a start that finds its shard stopped waits up to 2 s for every peer that can be dialled:
five used to answer each other before the two that remember them. `five_that_fall_back_together_wait_for_the_two_that_remember` spent the money twice without that.

**What stays open.** Five or more fall back, and nobody who has seen more answers within 2 s. Archives are not asked.
`nor_do_they_if_governance_falls_back_too` and `five_that_fall_back_together_spend_no_money_twice` are expected failures.

**The attempt at that.** Every start that finds its shard stopped was put in doubt, as after a power cut. It is one line, where `meets_outside_floors` returns true.

| Case | With it |
|---|---|
| five fall back, and cannot reach the other two | no fork |
| the whole network falls back | still goes on, since seven old folders muster each other |
| five are only killed, beside two that are dead | never go on |
| an operator vouches for a disk, beside two that are dead | the shard still does not pay |

The third breaks the promise for two faults, so it was not kept. No rule can have both the first and the third: in each, five processes find the same folders and bookmarks, and hear nobody else.

A review found one more case. A folder that is left while it owes a rejoin takes the other host's for one of its own earlier processes. Both are signed for the same epoch, with the same first token.
Only the roll call stops it then, and not if its four answers remember nothing of that key. To heed every rejoin was tried, as above. To tell them apart, the voting state would have to list each process's token, which is a new format, and was not built.
`a_folder_that_owes_a_rejoin_…` is the expected failure.

**K17.** A key that runs twice is covered if the second process began without a bookmark and rejoined: each rejoin shuts the other out. They then take turns, and governance replaces a seat that keeps rejoining.
A machine that is put back or cloned with its memory is not covered. Its process has the same nonces as the true one and calls no roll, so its peers see a validator that was paused, or that equivocates.
To notice in time it would have to ask five peers before every signature, and a copy from just after their answers would still sign. It is one of the two liars. So is a disk that is wrongly trusted.

**Cost.** One signature, and a message to each silent peer, with each roll call in doubt. One rejoin after `trust-disk`. A round trip to governance when a whole shard restarts, or 2 s if that is down. Nothing on a fare's path.

**Tests.** `validator/tests/sieges/moved.rs`. Without the fix, `three_that_fall_back_are_stopped_by_their_rejoins` spends the money twice.
The old expected failure is its first test. The stage now lets the arrival through before it separates the validators.
`nor_do_seven_that_move_together_…` is in `client/tests/governed/rollbacks.rs`. The simulator has the fault `fall_back`.
