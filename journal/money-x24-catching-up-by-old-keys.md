# A validator that catches up believes keys that have left (money-x24)

**Open. A fix for part of it is possible, and was not tried.**

**How it shows.** B's leader keeps four honest votes for a block, and has it dropped, as in [money-x9](money-x9-three-keys-and-a-dropped-block.md). One voter goes down. The leader is replaced,
and its key and two liars complete the certificate. The voter comes back, hears of the replacement, and asks a liar for blocks. It takes the dropped block as final.
So two honest validators hold different blocks at one height, after one replacement and with no shard cut off.

No true run follows from that block. In the test's story the validator got back to the true log by a snapshot, some seconds after it heard its peers again. It takes one only if a peer says that the blocks are gone.
Until then it is a third fault of its shard. To make money takes more such validators, and a shard that has not heard: [money-x12](money-x12-a-validator-left-behind.md).

**Cause.** A validator judges a certificate by the committee of its own tip, whatever its directory says. For the same reason, five old keys could lead it onto any branch.
In a rescue it also takes a snapshot by such keys, since the survivors may have no other. Those two cases were found by reading.

**What a fix would take.** One that has heard of the change could ask three members for each such block, as [an archive](money-x25-an-archive-took-a-block-by-old-keys.md) does. Certificates also reach it through agreement,
so the rule would belong there, and in the model. It would not help if the liar speaks before the news arrives, which is money-x12.

**Test.** `a_validator_that_catches_up_across_a_replacement_…`, in `client/tests/governed/standstills.rs`, is an expected failure.
