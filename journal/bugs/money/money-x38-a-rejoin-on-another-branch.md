# A rejoin on a false branch let a validator sign twice on the true one (money-x38)

**How it showed.** In an independent review of [money-x32](money-x32-an-emptied-validator-attests-a-false-branch.md). Two honest validators of B miss a replacement. A third loses its disk and all news of the change.
The key that has left and two liars let it rejoin on a false branch, beside the first two. Then the liars give all three a snapshot of the true log, from a few seconds ago.

Those five went on from that snapshot, under the true `signers`. The third had already signed other blocks at those heights. Shard A and governance had heard everything, and A still took their credit.
The shards held 64,000,001 of a supply of 64,000,000.

**Cause.** A final rejoin shows that a validator has signed nothing in later epochs of that branch (R3). The validator stayed cleared when a snapshot took it to another.

**A first fix was not enough.** The validator refused a snapshot that had neither its own rejoin nor one of a later epoch. But a later one may be from before the disk was lost, and liars can bring that about (S2).
And a validator that had lost its state again had nothing to compare. Both made money.

**Fix** (R3, `consensus/replica/presence.rs`). A rejoin's nonce is two tokens. The second is drawn by the process. When a rejoin clears a validator, the voting state keeps that token, and later processes put it first in their nonces.
So a rejoin that shows the token was signed after the loss, and clears the validator on whichever branch holds it. A snapshot has only each seat's last rejoin, and that is now enough.

After a snapshot, or a restart, the log's epoch may have begun with another block than the voting state's. If the seat's last rejoin then lacks the token, the validator is recovering again. The first fix is gone.

- **Crashes.** The rule is applied at every start too, and its verdict is in the same record as the new epoch. So the snapshot and the log may reach the disk in either order.
- **Musters, and `trust-disk`,** keep the token. They show that a disk is the newest, and not that its rejoin was true. A disk that is known to be lost has no token, so the rule cannot undo what then clears it.
  A muster can itself be false, and so clears nobody for other keys: [muster-x30](../muster/muster-x30-a-muster-of-the-old-keys.md).
- **Rescues** are no exception, as they were for the first fix. A survivor that the directory lists keeps its seat, and so its last rejoin.
- **Why not just remember the last rejoin that the log has shown?** Liars can repeat a true rejoin on the false branch, since its signature covers only the epoch and the nonce.

**Tests.** In `client/tests/governed/standstills.rs`, `a_rejoin_on_a_false_branch_clears_no_validator_for_the_true_one` and the seven after it. Four of those made money under the first fix: a later true rejoin, a lost state, and a crash after either write.
Each ends with the misled validator rejoining the true shard by itself. In `rejoins.rs`, `a_validator_that_has_rejoined_takes_a_true_snapshot_…` shows that a rescue, or a rejoin that it asked for and never saw, costs it no other.

The [model](../../../model/README.md) gives each epoch one committee, so it has no false branch, and it takes a nonce to be fresh. It needed no change, and does not cover this rule.

**Cost.** The voting state takes 1 byte more, or 9 once a rejoin has cleared it, so the log's format changes. No message changes. A nonce has 64 new bits, where it had 128.

One rejoin is needless, if a validator catches up by snapshot while its seat's last rejoin was asked for from another folder, such as a copy that was put in its place for a while. So is one after a rescue has given it another seat.
A validator that jumps to a snapshot in which it has no seat counts as recovering too, and so gives no testimony (G5).
If the false branch has reached a later epoch than the true one, the misled validator stays one of its shard's faults until the true one gets there, or an operator empties its `data/`.
