# Three empty disks stopped a shard, and governance for good (agreement-10, promises-5)

**How it showed.** Three validators of a shard and three of governance came back with empty disks. All seven of each ran, nobody
lied, and no fare was paid. The shard's rescue needs governance, and governance has none.

**Cause.** A rejoin needs five that have forgotten nothing (R3). Three old disks that are known for old stop a shard in the same way.

**No automatic fix is safe.** Two liars and three validators can finalize a fare that the other two never see. If those three
then lose their disks, everyone honest sees just the same as above. A shard that goes on by itself in one case spends the money
twice in the other. So `three_validators_that_come_back_with_empty_disks_cost_only_time` is an expected failure.

**What was mended.** With `ridgeline muster FOLDER`, an operator vouches that liars and lost disks are together at most four.
The validator is then cleared by a [muster](agreement-1-old-disks.md) (R6). That needs no governance and no standbys. The word is a
record in the log, and a further loss cancels it. With five lost disks no muster ends, whatever is said.

**Tests.** `three_empty_disks_come_back_on_their_operators_word`, in the sieges, and
`three_empty_disks_in_a_shard_and_in_governance_come_back_on_their_operators_word`, with real processes.

**Cost.** A new command. All seven must run.

Three old disks that the roll call exposes wait for the word too: `three_old_disks_come_back_unaided_after_a_reboot` is an expected failure.
