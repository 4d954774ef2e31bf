# Stopping a shard whose disks were all put back (R7)

## The problem

An independent review restored a shard's volumes from one instant, five or seven of them, and rebooted its machines. A wallet of 10,000
paid 10,000 twice, and `status` said `well`. The muster (R6) cleared the shard, since all seven agreed on the old state.

We had listed this as [impossible to fix](../bugs/agreement/agreement-1-old-disks.md). That argument compares two runs in which the seven hear the same, and it
is right about the seven. It overlooked that another shard had applied the credit, and an archive had written the block.

## Options

| Option | Verdict |
|---|---|
| Every vote waits for an outsider | loses nothing, but puts a second shard on every fare's path |
| Halt on a slice that acknowledges more than was sent | a validator that is merely behind sees the same. And once the new branch has sent as many entries, the stream goes on in silence |
| Ask outsiders before a muster ends | chosen. A fare pays nothing, and nothing stored changes |

## What the rule had to get right

- **The height is not enough.** A receiver notes the sender's height only when its cursor moves. A shard that has only taken credits has height 0
  there, and would lose them for good. Hence the two counts.
- **The adopted chain, and not the tip.** After a power cut a final block may be only in tails, so a sound shard's tip misses true floors.
- **Five that agree, and not five that answer.** The first draft let a shard count once five had answered, unless three had seen more. Two liars and two
  that lag then outvote the three who hold the credit. Five that *agree* always include one of those three.
- **Fresh answers before the verdict.** Five peers may go on after answering a muster, and outsiders then see more than those answers hold. The
  muster just waits. It says `ROLLED BACK` only if answers to a nonce drawn after the floor still miss it. The fence is kept, so this costs no view.
- **The bookmark.** It tells an old disk by its count of writes. An old disk in doubt writes a few batches at each start, and could overtake the
  newest one, which would then pass for a copy. Writes in doubt no longer count.
- **A word of its own for archives.** Their existing word lets validators drop blocks, and is held back on purpose. The new one is sent beside the followers,
  which wait for governance and so are stuck when the whole network is down.
- **A retired shard gets no floor.** All that was sent to it counts as acknowledged, whether or not it arrived.

## What was left out

- An archive's word has no nonce. Whoever holds an access key can replay an old one, and so cut short the 10 s for which that archive is awaited. That matters
  only beside five old disks.
- A survivor in doubt holds the floors against its own blocks, since survivors call no muster. One with an intact disk that missed the last block, beside peers
  who lost its final certificate in the same power cut, waits for `trust-disk`. The simulator's seed 8800024 later met just that, and failed for want of an operator
  who follows the runbook. Its operators now do.
- A fare within one shard leaves no trace in another. Only an archive witnesses it, until the next slice.

## Measured

One power cut of 48 shards and governance: 343 processes on one machine of 32 cores, of which other programs kept 26 busy. It was a development build, with
5,000 wallets, 200 fares a second, and a listed archive that was off.

| | |
|---|---|
| Validators that said `ROLLED BACK` | none, and all five promises held |
| From a restart to its first vote | median 23.7 s, longest 28.7 s. The missing archive accounts for 10 s |
| Open files of a validator, on average | 44 before the load, 520 at the highest sample, 238 about half a minute later |

Every validator dials every other, and those handshakes saturated the machine. Calling five of a shard first would save two sevenths of them. That was not tried.

## An independent review

It found nothing to mend within two faults a shard. What needs more is in [the guarantees](../../docs/guarantees.md#old-disks-r4).

- **The bookmark.** Only the hash of the voting state can vouch for a disk, and that is unchanged. The count only chooses between *old* and *in doubt*,
  and neither signs. Nothing is signed in doubt, and the write that ends it counts again. So all that changes is that a copy made during
  a doubt, and put back before that ends, is in doubt again.
- **Five that agree.** Two liars leave five who do. With a dead validator beside them their shard has three faults: it is awaited for 10 s, like one that is down. One that lags gives
  a lower floor, and so holds nothing up. A lying leader cannot make honest validators give a false floor, since a block is held only once an honest voter has checked it.
- **New tests of power cuts,** which all passed as the code stood: two liars in every shard; three of four shards still being founded; and in the middle of replacements, a drain and a retirement.
- **With the rule taken out,** the ten in-process tests of a rollback or of an archive's word fail, and so do the three with processes and the simulator's story.
- **The changed tests are as strict as before.** The stories' stage answers with a floor of zero, which holds nothing back, so its musters end as they did. The four
  `standstills` tests that now let floors through keep every assertion. Two still fail without R6's step 5, and the other two without R3's token.
- **The links do close.** On an idle network of four shards a process had 22 sockets, 51 after a power cut, and 24 from the 16th second on. The 238 files above are set against
  a count from before the load, which opens links of its own. The 48 shards were not measured again.
