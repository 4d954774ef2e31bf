# A validator that knows nobody who is left needs contacts (rescue-x1)

**Open. A fix was built, and [undone](#the-fix-that-was-undone), because it let a thief erase keys that are safe without it.** Each fix that we know of adds a way into every validator (N1).

**How it shows.** A validator is down while every validator and standby that it knows is replaced. It has nobody to ask. Governance knows
its address and dials it, and is turned away. The file `contacts` gets it out, and a test shows that.

A whole shard gets into this state only by an operator's order. Governance replaces no third key of its own while a shard has not heard of the last two, until
it is told `admin go-on-without`. The [runbook](../../../docs/runbooks.md#an-order-is-stuck) for that order says to give the shard contacts.

**Why.** To find the network it must get at least one message from somebody who has the news. It can take that in four ways:

1. From a key that it knows as a validator's. All of those are erased, as G3 demands. Keeping one alive until every sleeper has woken would let one
   dead machine keep retired keys in use for ever.
2. From a key that it was told of in advance. In this case the new keys were made after it went down.
3. From an operator or a client, by a file or under an access key. That is what `contacts` is.
4. From a key that it does not know, whichever side dials.

A bulletin proves itself from the genesis, so only a thief of old keys could forge one. But the proof is as long as governance's history, and until it is
checked its sender looks like anyone else. A validator also cannot tell this case from one in which governance is merely
down. So whatever it does here, all validators do in every outage of governance, while they carry fares. Today a host without a key costs a validator one handshake.

| Option | Why it is not enough |
|---|---|
| Dial the old addresses, and ask whichever key answers | It helps only if a new validator has an old one's host and port. In the test none has. Whoever rents a host that was given up could feed frames of 16 MiB to every validator that knew it. |
| Ask one unknown caller at a time | The work is bounded, but keys cost nothing to make. Strangers could take every turn, so it promises nothing. |
| The caller shows the successions from a committee that the sleeper knows | That is the long proof again, read before the caller is known. It was built in short pieces, and [undone](#the-fix-that-was-undone). |
| The caller shows the operators' command that admitted it | It is short, and no stranger can forge it. But governance's state does not keep those signatures, and the hello has no room for them (N4). It fails if the operators' keys have changed too. Every retired key has such a command for ever, so the callers would need [a line](rescue-x6-retired-keys-crowd-out-another.md) at every validator. |
| A gateway or an archive passes on its contacts | It lets no stranger in, but needs a running client whose access key the sleeper knows. And a stolen access key could then have any validator dial a host of the thief's, and read from it as from a peer. |

**What it costs.** Time, and no money: the validator signs nothing false meanwhile, and a shard of such validators is marked stalled, which `status` shows.

**Test.** `a_lone_shard_finds_a_governance_of_strangers_by_itself` is expected to fail.

## The fix that was undone

**What was built.** Governance sent **letters** to the listed validators that did not report. A letter was a run of its successions, of at most 32 KiB, right after the hello.
A validator read one from any key, and followed it from the newest committee of governance that it knew. It let in the seven to whom that led, and asked them for a bulletin.
The test above then passed, and so did one in which a spare with only the genesis found the network on real processes.

**How it failed.** It widened [money-x26](../money/money-x26-a-node-that-knows-only-the-genesis.md). An independent review played this in simulated time. A shard is down while all of governance is
replaced, and five of the new keys are then replaced in turn. A thief has those five retired keys, and no key that the shard has ever known. As the shard starts, the thief sends the true
successions, and one more that seats seven keys of its own. It then answers the shard's questions with a false bulletin. Governance is up and can be reached throughout.

| The shard | Without letters | With letters |
|---|---|---|
| knows nobody who is left | waits for contacts | all seven erase their keys within a second |
| has been given contacts | finds governance | all seven erase their keys within a second |
| knows another shard | finds governance by itself | all seven erase their keys within a second |

A shard without keys cannot be rescued (G5). With a false charter in the bulletin, the two validators that were started took a committee in which the thief had five seats.
Validators that had stayed up ignored the letter.

Without letters, that thief cannot even connect. It needs one more key, which the sleeper knows, and with one it erased all seven keys too. That is money-x26.

**Why that cannot be mended.** The sleeper gets the same bytes as if those five keys had truly handed over to the thief's seven. It could wait for a true letter that contradicts them, but a cut link
would then decide between a delay and a false history. It could ask a key that it knows to vouch for the letter, but in this bug it knows none that is left. The operators' command that
admitted a caller would not help either, since each retired key has one. Only something that the operators say afterwards tells the two apart, and that is what `contacts` is.

This bug costs time and an operator's action. The fix could cost a shard, also where this bug does not arise. So it was undone.

**What did not fail.** Floods of letters, from a host without a key, at three validators of a shard on real sockets. A false letter took about 300 µs of a validator's time, and a bare handshake about 180 µs.
Its memory grew by 3 MB, and no fare took 0.1 s. That was a test build on a busy machine.
