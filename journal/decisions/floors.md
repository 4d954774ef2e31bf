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

## Why a muster is enough

All six answers come from processes that ran at one instant, and within R4 any five signers
include one that remembers. To cast a ballot in a view you needed five signatures of it, so the fence is at least that
view, and you can have forgotten only a report for the next. A commit certificate up to the fence has a signer that remembers, and
its lock is among the seven. A fast certificate has three, who list the block, and no honest validator lists a rival in that
view. So your reports cover all that your forgotten ones would have.

## R6, R7 and R10 in detail

[The manual](../../docs/protocol.md) states the rule. These are its steps and constants, under rules 8.

- **R6 The muster.** A disk that may be old signs again only once it holds all that it can have forgotten, or in an epoch in which it cannot have signed.
  In doubt, sign no ballot or report, and answer no read. Call the roll until all six have answered,
  and ask for a `Rejoin`. If five others work, that clears you at once. Meanwhile call a muster, which clears you otherwise:
  1. All six peers answer your nonce with their view, lock and tail, as these are on disk, or say that they are recovering.
     Enter the highest view. That is your **fence**. An answer names its process; on hearing a new one, begin again.
  2. Suspect every view up to the fence, and ask until you and all that are not recovering are above it. A `Suspect`, from
     anyone, leaves only once its view is on disk.
  3. Take the highest of the seven locks. Step on while three list the same next block, counting only tails of that lock's
     view. Fetch and check those blocks. If they meet the floors (R7), make them your own lock and tail. Keep what your own tail lists above them.
  4. If the last of them ends the epoch, be in doubt again in any later epoch, unless you take a lock on another block first.
     Meanwhile give the greatest height as the one that you have signed.
  5. Keys that have left may have answered. So be in doubt again as soon as your log has other `signers` than those that did.
     Go on asking for your `Rejoin` meanwhile, since only that clears you for them. Until then, if your disk was lost, give no testimony (G5).
  6. *A standby* in doubt cannot wait for a `Rejoin`, since beside two faults the shard needs its vote for that. So it reports a nonce, and the order
     that seats it names that nonce and counts as its rejoin (G3). It keeps the nonce on disk until it is cleared, and draws another whenever the bookmark is missing.
     The nonce's second half is its token (R3). Since an old disk may hold that nonce, the newcomer still waits for its roll call (R1).
  7. *A charter* names no nonces. So a standby in doubt reports one while it has no shard yet, and asks governance's validators about it. Each answers `StillSpare` if its
     final state holds that report and has given the key no shard. Five answers end the doubt, since such a key has never signed. That holds for this process only,
     and only if those five still sit in the directory that gives the standby its shard (M5). Until then it asks again whenever fewer do.
  8. *Operators* have [two words](../../docs/runbooks.md#a-shard-waits-after-a-reboot), and each acts once. `trust-disk` ends the doubt
     about a disk that is not known to be lost, and so skips R7. `muster` lets a recovering validator answer roll calls, and be cleared by a muster.
     Neither outlasts the bookmark, or a copy of the disk would repeat it.
- **R7 The floor.** A muster ends only on a chain that holds all that outsiders have seen of it. A rejoin needs no floor.
  1. In doubt, call the validators of every other shard, governance included, if fewer than five peers are active, or nothing has become
     final for 2 s, or your muster waits for nothing else. Call four shards at a time, and each validator again 5 s after its answer.
     Links that have carried nothing else are closed 15 s after the last call.
  2. A validator answers from its disk, in doubt or not, so that a whole network can start. One that knows its disk is lost does not, as in R1.
     Its **floor** is the caller's height in the last slice that moved its cursor, how many of the caller's entries it has applied, and how many
     of its own the caller has acknowledged. It gives the highest over its tip and the executed blocks above it.
  3. An archive that has written nothing new of a shard for a second tells its seven validators, once a second, the height that it has
     written. It signs that with its listed key, and for a validator that takes no part also with the random id of its process.
     Any word can show that blocks are missing, but only one that names the process ends the wait for that archive. This word lets no block go (N3).
  4. Hold each floor against the state after the last backed block of R6's step 3. A shard **agrees** once that meets the floors of five of it.
     Go on when every shard agrees and every listed archive's height is met. After 10 s, half of the other shards, rounded down, are enough, and no archive is waited for.
     If R6 brings the doubt back before a rejoin, ask everybody afresh. Those who were silent for this process's 10 s then get only 3 s, unless one of them says that it has seen more.
  5. Never go on while it misses the floors of three validators of one shard, or a listed archive's height. If it still does when all six
     peers have answered afresh, you are **rolled back**. Stay in doubt, and go on calling. Nothing is written down, so the newest disks can be put back.
  6. A survivor in doubt (G5) holds the floors against its own lock and tail in the same way, and gives no testimony until they are met.

  With intact disks no true floor is missed. A floor comes from an attested slice (X2) or from an archive, so its block is final, and a muster
  adopts every final block. [What R7 does not cover](../../docs/guarantees.md#old-disks-r4).

- **R9 Marks** (rules 5). A fare within one shard would leave no trace outside it. So after a block with a settlement, if no stream has grown in it or since, the
  shard sends governance an empty **mark**, as soon as all that it has sent there is acknowledged. A mark is not urgent (X3). A busy network of many shards sends almost none.
- **R10 A key that has run elsewhere.** A bookmark knows only its own machine, so it still vouches for the folder that a move left behind. On the new host the key began in doubt, and that leaves two traces.
  1. Be in doubt once your log has a `Rejoin` of your seat that your process did not ask for, unless you still owe one after a muster or `trust-disk`.
     Its author signed nothing before it, and you sign nothing after it. A rejoin that only ends the epoch has no token of its own, and so names no process.
  2. At a start in doubt, and at `trust-disk`, raise your mark for reports to the top of your view. Send that with your roll call as a signed **arrival**, once it is on disk.
     Peers keep it in memory as they do a report (R1). Be in doubt if one shows you an arrival above your own mark.
  3. Your peers may all have fallen back with you. So if you have ever voted, and fewer than three say that they take part, wait up to 2 s for every peer that can be dialled, and ask every other shard for its floors (R7).
     Wait for five of each, or until 2 s after all were called. Hold the floors of any three of one shard against your tail, and against every lock and final block of the answers. If you hold all those blocks, one must meet the floors.
     Otherwise one must be within 8 blocks of their height. If not, call the roll afresh. If that still holds, be in doubt.
