# A validator that catches up believes keys that have left (money-x24)

**Fixed for a validator that has heard of the change. Open for one that has not.**

**How it showed.** B's leader keeps four honest votes for a block, and has it dropped, as in [money-x9](money-x9-three-keys-and-a-dropped-block.md). One voter goes down. The leader is replaced,
and its key and two liars complete the certificate. The voter comes back, hears of the replacement, and asks a liar for blocks. It took the dropped block as final.
So two honest validators held different blocks at one height, after one replacement and with no shard cut off. And in a rescue, a standby took a false snapshot by the lost keys from any member.

**Cause.** A validator judged a certificate by the committee of its own tip, whatever its directory said.

**Fix** (M5, `validator/catch_up/inquiry.rs`, `validator/validator/succession.rs`). A validator that knows of later keys takes a block by earlier ones as final only once three holders of the later keys
say that it is in their final logs. One of three is honest.

- The rule holds for runs, and for every certificate that reaches agreement. There it only sets a certificate aside, which is like losing a message. So the model is as it was.
- The validator keeps its shard's latest committee in `acquaintances.json`. A restart does not undo the news, for blocks or for snapshots.
- In a rescue too few may be left, but operators vouch for the survivors (G5). So one survivor's word is enough, and nobody else's counts alone, for a snapshot either.
  To name them, the directory now lists the halt until the shard runs again. Other shards still refuse its slices only until the charter (X5).

**Why catching up still ends.** Outside a rescue, the directory lists new keys only once they have made a block final. Five of them signed it, each with the earlier blocks final on its disk. With two faults, three of those answer.
If three say that they have forgotten so old a hash, the validator takes a snapshot, which the present keys sign. It also does so if its tip has stood for 20 s and a block is still unconfirmed.

We also built a second way to confirm: five members that either hold the block or are behind too. It was dropped, since a member that has lost its state would count against the truth.

**Tests.** In `client/tests/governed/standstills.rs`, `a_validator_that_catches_up_across_a_replacement_…` was the expected failure. Two more bring the certificate through agreement, and after a restart.
Each ends with both liars and governance down, and the validator must catch up without a snapshot. `a_validator_whose_blocks_by_old_keys_nobody_confirms_…` and `a_survivor_that_has_missed_…` are about the ways out.
`a_standby_in_a_rescue_…` is in `stolen_keys.rs`.

**Cost.** Two messages, and a round trip for each run before a change of keys. A validator that is behind such a change by more than its peers remember (M3) takes a snapshot, where it could replay the log before.
One whose news is itself out of date may find too few of that committee left, and then waits for governance.

An independent review saw no longer waits for fares during ordinary replacements, on real processes with 4 shards. It found one more cost. A rescue stops if two survivors are lost before its first block, the third is far behind, and fewer than three standbys have caught up.
It used to go on from the snapshot of one standby, which might have been false. Now the operators must order it again and name that standby: see `a_rescue_that_loses_two_survivors_…`.

## What remains, and why

A validator that has not heard of the change still takes the dropped block. It is then a third fault of its shard, until it takes a snapshot.

Take two worlds. In one, the leader was honest and all seven voted. Nobody was replaced, and governance is down. In the other, the block was dropped and the leader replaced, and the validator's links to all but the liars are slow.
In both it has voted for the block, and is shown the same seven votes. So a rule that takes a certificate as final (S3) takes it in both.

A rule that waits for more must wait for other validators, at every block, since any may be the one. Let it wait for three peers that hold the block as final. Then nobody could be the first to hold one.
Let it wait for any other fresh word. With two members down it can ask for no more than five, itself included, and those may be old keys, liars and validators that are left behind like itself.
That is [money-x12](money-x12-a-validator-left-behind.md), which no such rule escapes. It would raise the thief's need from three keys to four, for a further round before every block is final, so S3 would be gone. That was not tried.

The same holds for one that has heard of one change and not of the next: a key that left in the second, and two liars, are three of those whom it asks.

`nor_if_the_liar_speaks_before_it_has_heard`, in `standstills.rs`, is an expected failure.
