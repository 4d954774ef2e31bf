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
