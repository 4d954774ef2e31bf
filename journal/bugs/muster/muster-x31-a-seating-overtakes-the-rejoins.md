# A seating can overtake the rejoins that follow a muster (muster-x31)

**Open. Two fixes were built and failed, and in one case no fix is safe.** It is the price of [muster-x30](muster-x30-a-muster-of-the-old-keys.md), and costs only time.

**How it shows.** In an independent review of that fix. A shard loses power while an order to seat a standby is on its way. All seven come back and muster.
The next two leaders are liars. They leave the rejoins out, let the seat change hands, and fall silent. The shard stops, although five honest validators run with their newest disks.

**Cause.** A muster clears a validator only for the keys that answered it (R6). So the four honest ones that stay are in doubt again. They are too few to make a rejoin final, and a second muster needs the liars.

**What was built.** Both rules only withhold a `Vote` from a new proposal (S1). So they are safe, and refuse no block that is carried over. Each made the first test below pass, and then failed against liars that did a little more.

1. *A validator that rests on a muster votes for no change of keys that lacks its own rejoin.* The liars left out only one validator's rejoin. The other six needed no vote of that one, and changed the keys.
   Beside two silent liars, one validator in doubt is enough to stop the shard.
2. *Also, nobody votes for a change of keys that lacks a rejoin which it has passed on to the leader (L3).* That held against those liars. But a rejoin lapses with its epoch, and the others' rejoins end the epoch.
   The liars sent their victim no proposals or certificates, and changed the keys before the voters held a new request of its. The shard stopped again. It did too when the network lost the victim's requests until the change.

Voters cannot wait for all seven rejoins instead, or a validator that is dead or lying would never be replaced. Five are too few, since two may be the liars'.

**One case in which no rule can help.** Say that all seven have voted for the seating, under X as leader, when the power fails. The muster must adopt that block, so no rejoin can come before it. Call the validators that stay P, Q, R, S, X and Y, and the newcomer N. Compare two runs.

- X and N are the liars. All seven muster, the seating becomes final, and X and N fall silent. To go on, P, Q, R, S and Y must sign without them.
- X and Y are the liars. They showed the seating's certificate only to P, Q and N, and those five made a fare final under the new keys. Then the power failed, and P and Q came back with their disks from just after the vote.
  X and Y act as in the first run, and the messages of N are slow. That is two liars and two old disks, which R4 allows.

P, Q, R and S see the same in both runs. If they go on in the first, they lose the fare in the second. Nor can another shard tell them, since none need have heard of the fare.

**What the proof leaves open.** It needs votes from before the power cut, and a newcomer that is silent. The case that first showed the bug has neither, so a fix for that may exist.
A newcomer that answers would tell these two runs apart. No rule was built on that: it would be a muster with fewer than six answers, and the [model](../../../model/README.md) would have to prove it first.

**What it costs.** The shard waits for all seven, or for [`trust-disk`](../../../docs/runbooks.md#a-shard-waits-after-a-reboot). The liars gain little, since they could have kept the first muster waiting.
With no seating on its way, two such leaders held the rejoins up for 120 ms in simulation.

**Tests.** In `client/tests/governed/power_cuts.rs`, `two_liars_cannot_stop_the_shard_by_…` is expected to fail. So is `nor_if_the_muster_has_adopted_that_change`, which is the first run of the proof.
In the test before those all seven answer, and the shard goes on.
