# Votes without a quorum hide a standstill (stops-x4)

**Open. No fix was built.** It takes `admin go-on-without`, a thief of the keys that leave, and a shard that is not switched off as the runbook asks.

**How it shows.** Three of shard A are down for 21 s, and the other four are cut off. B is rescued, and the operators go on without A. When one of the three is back, A takes a credit under B's lost keys.

**Cause.** The four go on voting, for up to eight blocks (S1). Those are carried into the next view, so the log has no long step, and the rule of [money-9](money-9-money-from-old-keys.md) sees nothing.
An honest leader hides 8 s that way. By our reading a liar can hide about 20 s, after which the voters want new answers about their clocks (L6). If the shard lacks a quorum only because its liars abstain, it can hide about two minutes.

**What might help.** Those who were down know how long it was, and any quorum has one of them. They could refuse blocks until one says that the shard has stood still. But each restart of a single validator looks the same to that validator.
Nor would it close the risk: a shard that runs on while it is cut off takes such credits in any case, and [no rule can stop that](money-9-money-from-old-keys.md#why-it-has-a-price).

**What to do.** Destroy the keys that leave, or keep all seven switched off for a minute or more.

**Test,** expected to fail: `nor_if_four_of_it_went_on_voting_without_a_quorum`, in `client/tests/governed/standstills.rs`.
