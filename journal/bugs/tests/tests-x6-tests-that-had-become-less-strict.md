# Six tests had become less strict (tests-x6)

**How it showed.** An independent review compared the tests with those of commit d2e97d9. Fixes had changed what six of them met, and they had been adapted to ask for less.
Each is as strict again. No seed, limit or workload was taken away, and none of them showed a fault in the system.

| What was lost, and why | Now | It fails if |
|---|---|---|
| Seeds 0..1500 no longer had to reach `StandbyGivenUp`. A silent standby used to be given up after 1.5 s. Since a leader can make block time gain 10 s (L6), it takes 10 s at least. Most storms are shorter, and a standby that is down comes back after them | Some seeds are played once more with a **desertion**: a standby dies for good as it is called to a seat. Both campaigns of 1,500 seeds must reach the mark again | the policy overlooks a standby's silence |
| The story of an added shard handed governance a slice with made-up signatures. A slice now takes five attestations (X2), and three of the seven must not know of a final block | One of the three attests, and is killed before it has written the certificate down. The slice goes through the real relay | the added shard's first committee sends no slice |
| The story of a follower that dies lost three seats at first, and not four. The policy no longer replaces a validator whom only three miss | It is played with four lost as well, and an operator commands the replacement | a rescue is refused while a seating is open |
| With real processes, no single bit cost a rejoin any more (disks-1), and kills at a segment's rollover were passed over | `one_flipped_bit_in_the_newest_vote_…` harms the newest batch, which no snapshot covers. `flipped_bits_after_a_kill_at_a_rollover_…` has a validator killed at a chosen write after a rollover | start-up ignores the bookmark |
| The store's test refused only an older format | It tries `VERSION - 1` and `VERSION + 1` | a newer version is read |
| Old snapshots were removed at once when `Output::Prune` came, so a seed's kills and power cuts never met that | The removal waits its turn, and a crash stops it after none, one or two files. The first seeds must reach the new mark `CrashedWhilePruning` | the kept snapshot is renamed while the others go |

The last column is what was changed in the system for a moment, to see the test fail.

Two more gaps were closed on the way.

- `the_policy_dismisses_no_standby_while_a_stalled_shard_…` had not been edited, but for the reason in the third row it had no seating left to dismiss. It is played with a commanded one as well, and fails if a stalled shard's standby is given up.
- Only seeds from 5,810,000 on keep `acquaintances.json` across restarts, and `make test` played none. It now plays the first 750. They fail if the file names a wrong block.

**What the tests do not judge.** A kill in the middle of a write leaves a batch from which nothing was signed. If that batch is harmed, a rejoin and going on are both safe, and both pass.
Peers may expose a lost vote too. So without the bookmark only the test at a rollover is sure to fail: there the vote has not left.

**Cost.** 750 more seeds, the desertions, and two tests with real processes of about 20 s each. Of seeds 0..1500, 51 give up a standby, and 53 crash while snapshots are removed.
