# A test flipped a bit in a batch that was not the newest (f8-tests-x1)

**How it showed.** `one_flipped_bit_in_the_newest_vote_costs_a_rejoin_only_if_its_copy_is_harmed_too` failed once on a busy machine. A validator rejoined though no copy was harmed.

**Cause.** The test means to kill between two writes, and judged that by the log and the bookmark alone. Since the ring, a batch and its copy are written at once, and a kill can leave only the copy.
The guess that [disks-x31](../disks/disks-x31-a-copy-that-was-not-used.md) rejected has so become true. In 167 kills, 3 gave the symptom, and each had the next batch in the end mark and not in the log.
The test then harmed the batch before the newest, so the log lacked two.

**Fix.** Such a kill counts as one in mid-write. As with the others, the test demands that it costs no rejoin, and kills again. Its assertions are unchanged.

**Not chosen:** taking both batches back from their two copies. R3 promises only the newest, and `the_loss_of_two_batches_is_damage_…` demands a rejoin for two, since a log that has gone back looks the same.
