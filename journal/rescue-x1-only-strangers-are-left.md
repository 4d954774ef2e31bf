# A validator that knows nobody who is left needs contacts (rescue-x1)

**Open. A fix is possible, and was not built.** Each one that we know of adds a way into every validator (N1).

**How it shows.** A validator is down while every validator and standby that it knows is replaced. It has nobody to ask. Governance knows
its address and dials it, and is turned away. The file `contacts` gets it out, and a test shows that.

A whole shard gets into this state only by an operator's order. Governance replaces no third key of its own while a shard has not heard of the last two, until
it is told `admin go-on-without`. The [runbook](../docs/runbooks.md#an-order-is-stuck) for that order says to give the shard contacts.

**Why.** To find the network it must get at least one message from somebody who has the news. It can take that in four ways:

1. From a key that it knows as a validator's. All of those are erased, as G3 demands. Keeping one alive until every sleeper has woken would let one
   dead machine keep retired keys in use for ever.
2. From a key that it was told of in advance. In this case the new keys were made after it went down.
3. From an operator or a client, by a file or under an access key. That is what `contacts` is.
4. From a key that it does not know, whichever side dials.

A bulletin proves itself from the genesis, so it would be safe to believe from anyone. But the proof is as long as governance's history, and until it is
checked its sender looks like anyone else. A validator also cannot tell this case from one in which governance is merely
down. So whatever it does here, all validators do in every outage of governance, while they carry fares. Today a host without a key costs a validator one handshake.

| Option | Why it is not enough |
|---|---|
| Dial the old addresses, and ask whichever key answers | It helps only if a new validator has an old one's host and port. In the test none has. Whoever rents a host that was given up could feed frames of 16 MiB to every validator that knew it. |
| Ask one unknown caller at a time | The work is bounded, but keys cost nothing to make. Strangers could take every turn, so it promises nothing. |
| The caller shows the successions from a committee that the sleeper knows | That is the long proof again, read before the caller is known. |
| The caller shows the operators' command that admitted it | It is short, and no stranger can forge it. But governance's state does not keep those signatures, and the hello has no room for them (N4). It fails if the operators' keys have changed too. Every retired key has such a command for ever, so the callers would need [a line](rescue-x6-retired-keys-crowd-out-another.md) at every validator. |
| A gateway or an archive passes on its contacts | It lets no stranger in, but needs a running client whose access key the sleeper knows. And a stolen access key could then have any validator dial a host of the thief's, and read from it as from a peer. |

The operators' command is the one to build on, if this is ever needed. It is a new part of the handshake and of governance's state.

**What it costs.** Time, and no money: the validator signs nothing false meanwhile, and a shard of such validators is marked stalled, which `status` shows.

**Test.** `a_lone_shard_finds_a_governance_of_strangers_by_itself` is expected to fail.
