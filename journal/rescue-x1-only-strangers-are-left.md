# A validator that knows nobody who is left needs contacts (rescue-x1)

**Open. A fix is possible, and was not tried.** It would have to relax the rule that only listed keys may connect (N1).

**How it shows.** A validator is down while every validator and standby that it knows is replaced. It has nobody to ask. Governance knows
its address and dials it, and is turned away. The file `contacts` gets it out, and a test shows that.

**Why.** To find the network it must get at least one message from somebody who has the news. It can take that in four ways:

1. From a key that it knows as a validator's. All of those are erased, as G3 demands. Keeping one alive until every sleeper has woken would let one
   dead machine keep retired keys in use for ever.
2. From a key that it was told of in advance. In this case the new keys were made after it went down.
3. From an operator, by a file or under an access key. That is what `contacts` is.
4. From a key that it does not know, whichever side dials.

Only the fourth needs no operator, and N1 forbids it. A bulletin proves itself from the genesis, so it would be safe to believe. But the proof
is as long as governance's history, and until it is checked its sender looks like anyone else. A validator also cannot tell this case from one in which governance is merely
down. So in every outage of governance, all validators would read and verify what any host sends them, while they carry fares. Today a host
without a key costs a validator one handshake. A door for strangers, with limits that keep them from slowing fares or crowding governance
out, would be a new part of the protocol. It was not built.

**What it costs.** Time, and no money: the validator signs nothing false meanwhile, and a shard of such validators is marked stalled, which `status` shows.

**Test.** `a_lone_shard_finds_a_governance_of_strangers_by_itself` is expected to fail.
