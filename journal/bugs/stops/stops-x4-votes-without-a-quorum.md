# Votes without a quorum hide a standstill (stops-x4)

**Open, as a case of [money-9](../money/money-9-money-from-old-keys.md#why-it-has-a-price). No rule makes such a shard safe.** It takes `admin go-on-without`, a thief of the keys that leave, and a shard that is not switched off as the runbook asks.

**How it shows.** Three of shard A are down for 21 s, and the other four are cut off. B is rescued, and the operators go on without A. When one of the three is back, A takes a credit under B's lost keys.

**Cause.** The four go on voting, for up to eight blocks (S1). Those are carried into the next view, so the log has no long step, and the rule of money-9 sees nothing.
An honest leader hides 8 s that way. By our reading a liar can hide about 20 s, after which the voters want new answers about their clocks (L6). If the shard lacks a quorum only because its liars abstain, it can hide about two minutes.

**What we tried.** A limit of 10 s in place of 15 notices this standstill, and that run makes no money. But the same thief, with the same faults, still makes money by showing the credit sooner.
And a leader could then invent a standstill ([stops-x3](stops-x3-a-leader-hid-a-standstill.md)). So we kept the limit.

**Why no rule on standstills is enough.** The thief shows the credit to the four while they still vote.

1. In one world the other three are only slow, B is sound, and governance is down. A must take B's credits in the end (money-9), so the four vote for such a block.
2. In the other, the three are down and the credit is false. The four have had the same bytes, and vote too.
3. The next view hears the four and one more. That one may be a liar who did vote, as may the two who are silent. Seven votes are final (S3), so the block must be carried over (S5).

So A takes the credit however long it then stands still, and whether or not it notices. If A's own liars make up its quorum, they need only vote, and it never stands still at all.

A rule could still stop a thief whose keys leave only after the four's last vote. Those who were down could refuse blocks until one says that the shard has stood still.
We did not build that. It would be a new rule of agreement, each restart of a single validator would set it off, and operators would have to take the same care as now.

**What to do.** Destroy the keys that leave. Or switch all seven off before `go-on-without`, and keep them off for a minute or more.

**Tests,** expected to fail, in `client/tests/governed/standstills.rs`. `nor_if_four_of_it_went_on_voting_without_a_quorum` is the run above.
`nor_if_four_of_it_voted_for_the_credit_before_…` plays the proof: A notices a standstill of a minute, nobody in it lies, and the money is made.
