# Maintenance that costs no keys

## The problem

Governance replaced whoever was missed for 10 s, and a replaced key is erased. In an independent review, a host that was away for 16 s lost all its
keys and emptied the pool of standbys. So did a plain restart after 300 MB of log: a validator greets no peer while it reads its disk, and the
replacement went on though it had rejoined 2 s earlier. Each new standby then took a round of signatures of its own.

## How long to wait

With one seat empty a shard takes two rounds, and can bear one more fault. With two it can bear none.

| Option | Verdict |
|---|---|
| 10 s, and tell operators to pause first | a kernel panic or an automatic update does not pause |
| Five minutes | the host is then back just in time to lose its keys while it reads its disks |
| Ten minutes | chosen, for what `init` and `deploy` make |
| Ten minutes, but 10 s once two seats are empty | a site holds two seats of every shard. Its short outage would retire 49 keys, or as many as there are standbys, and leave none for a true death |
| Greet peers while loading | it does nothing for a host that is off, and a validator that hangs in its start would need a second limit |

The price is time without a spare fault. This is an estimate, not a measurement: if each host fails once in 90 days, by itself, the chance that one of five fails within
ten minutes is 4 in 10,000. The shard then stalls until any of the three is back, and with three intact disks nothing is lost. Against that stood a certain loss of keys at every reboot.
`ShardOneFailureFromStopping` pages after a minute, and `admin replace` does not wait.

The number is written into the genesis. The lab, and a genesis that leaves the setting out, still mean 10 s. `deploy check` holds a genesis of rules 4 to the defaults of its time.

Other waits were tied to the same setting:

- A key stays set aside that long for a stalled third shard, and its shard's credits wait meanwhile. Under rules 5 that is at most 10 s.
- A standby that would crowd a host or a site waits 30 times as long, which is now five hours. We left that: crowding outlasts the outage, and an operator can order it.
- A standby that is chosen and then falls silent is given up by `catch_up_limit_ms`, after two minutes. We left that too, since a seat is waiting for it. It is the one key that a short absence can still cost.

## One that is back in time

The replacement is called off until the key is set aside (X5). After that other shards have been told, and the rest takes about a second.

| What becomes of the standby | Verdict |
|---|---|
| It is dismissed | that only trades one key for another |
| It becomes spare again | it has read one shard's travel, and R6 relies on no key ever following two |
| It stays with the shard as a reserve | chosen. It is caught up when it is next needed, and a liar that comes and goes ties up one standby, not all |

The first draft wanted three peers who see the validator take part. But one that is back catches up first, in a race with the standby. Peers already
take a minute off such an absence, so "three no longer count it as dead" covers both, and cannot hold together with the four that make it dead.
The test then still failed: peers told governance only with their next report, up to 2 s later, while a standby reports at once. Now such a return is news too.

An independent review found that a reserve could be neither removed nor given a new endpoint: any standby with a shard counted as being seated, so operators were told to wait, for ever.
Now only a seating or a rescue holds it. A reserve that has lost its disk reports as any other does. We left that, since it rejoins as soon as it sits.

## What an operator signs

`add-standbys` is one action that lists all or none. A general batch of actions would need each planned on the state after the last, and a recursive encoding.

Commands name validators by key, since seats change hands while signatures are collected. Putting shard and seat under the signature would have changed
the bytes of format 4, or needed a second variant of six actions. So a draft carries them beside the command. Offline they are marked as the drafter's word,
unless the signer's genesis bears them out, and `submit` refuses a file whose description is false. A drafter who lies about a later validator, and sends the command by other means, is not stopped.

## G3 in detail

[The manual](../../docs/governance.md) states the rule. These are its steps and constants, under rules 8.

A **standby** is a validator whose configuration names no shard. It asks governance for a **bulletin** twice a second,
reports that it is spare, and writes nothing to its log. Once assigned, it follows its shard without a seat: a snapshot, then blocks.
It has caught up once its newest block is under 12 s old by its own clock, which allows for the skew of L6.
When it reports that, governance orders the shard to end its epoch (S8) with the standby in that seat.
One seat of a shard changes at a time, governance's own too. A new endpoint changes the same way; a new key is a standby.

The replacement of a dead validator is called off if it is back before its key is set aside (below): it reports, and three peers no longer count it as dead.
The key is set aside only while three peers still miss it. If they do not when the standby is ready and its two minutes are over, the replacement is called off too.
The standby stays with that shard as a **reserve**, and is preferred to an equally well placed spare at its next replacement. Until then operators can remove it, or change its endpoint. A replacement that operators have ordered is never called off that way.

Before that order, the standby also backfills the blocks that the archives lack (N3). It gives up on a block only when all seven have
said that they lack it. If the validator whose seat it takes is dead or has misbehaved, it is seated at once, and backfills afterwards, provided that
three of the others report that they hold those blocks. And a shard changes only one seat that way in half an hour (15 times the time to catch up),
or short outages in turn could take every copy.
A standby that has begun to backfill has 30 times as long as the time to catch up, unless its seat's holder is well and another's is not.

Before that order too, every ledger shard must confirm that it has set the leaving key aside (X5). That key, two liars and two honest validators that miss the change
would be five, and could sign for a shard that misses it too. While a key is set aside, the seating cannot be called off. So governance does not begin while another shard is marked stalled, or is being founded.
The standby's time does not run meanwhile. A shard need not confirm for a dead key of its own. Three of its reports can stand in for its other confirmations, in case it has no five who attest:
that it has set its own key aside, and that the seat has changed hands. Reports of the second kind carry a certificate by five of the new committee.
If an awaited shard stays marked stalled for `dead_after_ms` (or for 10 s, if that is less), or was added that long ago and has not started, the shards are told to count the key again, unless it is governance's. It is set aside anew later, and only confirmations of that attempt count.
A shard is not awaited between its survivors' testimony and its charter (G5). Its first block takes governance's keys from the charter, and counts as a standstill.
While a ledger shard's key is set aside, its credits wait (X5). A replacement in governance is done only once every shard has shown that it knows the new committee.
Until a replacement is done, the old key must be kept as safe as those that sit.
`admin go-on-without` ends the wait for one shard until it is heard again. It does the same for a rescue or a retirement.

A standby's disk was made with its key, so R1 to R3 apply as to any validator. After a restart it finds its shard in its
snapshot, its log or a bulletin. A key follows one shard in its life, and governance never takes a retired key again.
One whose machine has rebooted is in doubt, until five of governance tell it that it is still spare, or its seating clears it (R6).
A charter clears nobody. So a new or rescued shard may need all seven, if its standbys restart just as they are given it.
A spare that has lost its disk reports that it is **wiped**. It must rejoin before it votes (R3), so it is given only the seat of a validator
that is absent, and no part in a new shard.

**Finding the network.** Whenever the directory's validators change, a validator writes them to `acquaintances.json`, beside its key, with its own shard's committee. It also notes there the last block of its log that changed a seat (X5). A checksum shows damage, and the file then counts as missing.
It attests nothing more, and casts no new vote, until the file is on disk. If the disk is full it waits for room, and any other failure stops it.
While it knows only an older directory, as a spare does at every start and anyone does on an empty disk, it asks those too. A seated
validator whose reports go unanswered asks other shards and the standbys who governance is, and once in 128 reports it does so anyway.
Both searches include the [contacts](../../docs/cli.md#finding-the-network-after-its-validators-have-changed) beside its genesis. Every answer is verified.
A ledger shard's bulletin is **hearsay**, since its keys may have left. It only tells a validator whom to ask for governance's own. So a standby finds its shard
only while governance answers. Governance's bulletins must be signed by the keys that the validator remembers there, or by their successors.
So must the warrant of any later charter in a snapshot. An older directory than the one that it remembers names no survivors (G5).
The state root in such a bulletin covers its changes of keys, and the validator keeps no others from the warrants in a stranger's snapshot.

The departing validator keeps serving until a block of the next epoch is final and governance lists it as leaving. It then
overwrites and deletes its key file, and exits. A standby that dies or does not catch up is dismissed in the same way.
After an hour the directory forgets a key that has left. From then on only governance's validators let it in, and only to ask for a bulletin.
Such keys wait in line for eight links, so stolen ones cannot keep another out. They can delay it, and [hundreds can do so for hours](../bugs/rescue/rescue-x6-retired-keys-crowd-out-another.md).
A validator also erases its key if a directory lacks it that is newer than one which had it. So it may be down for any length of time.

Governance counts a standby's two time limits afresh after a stall of its own. When its leader changes, reports may have been lost, so it counts
the standby's silence afresh. The time to catch up runs on.

Governance picks the standby that shares no host with another seat and no site with two, if there is one, and refuses a
named standby that does worse. It refuses to replace a working validator while two others are absent.
Crowding outlasts an outage. So if the best standby would crowd a seat that is not crowded now, the policy waits 30 times as long, in a new network five
hours, before it takes the validator for dead. `status` names a site that holds three of a shard's seats.

A retired key that comes back after an hour must know a validator of governance, or be given contacts, to learn that it has left.
A standby that the genesis lacks, and that never heard of its admission, keeps its key.
