# A shard without a quorum keeps its load (promises-11)

**Open: no fix is safe.** Three validators of a shard died, with the policy on, three spares and a healthy second shard. After 70
s its riders could not pay, and no bucket had moved.

**The argument.** Governance sees four validators answer and three stay silent. It sees the same if the three are only cut off
from it, and two of the four lie. Then those five can still finalize fares and give receipts, and the two honest ones that answer
know nothing of it. If governance gave the accounts to another shard from what the four report, a rider could spend one balance in
both shards, and final fares would be lost. No timeout tells the two cases apart. Only a person can know that the three are gone,
and that is the rescue (G5).

**Test.** `the_riders_of_a_shard_without_a_quorum_are_moved_to_another` is expected to fail.
