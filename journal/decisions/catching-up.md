# Coming back without being noticed

**The problem.** Losing a validator in every shard at rush hour cost little. Getting them back cost seconds: when 48 came back
on empty disks, 48,311 fares got no receipt and there were 37 view changes; 96 that had been paused did about as badly. All
figures here are single runs of full rush hour on 32 Intel Xeon cores with IFMA, made while searching.
[The benchmarks](../measurements/earlier-figures.md) have the final ones.

**How we knew.** A timeline of each run's waits beside its busy cores, and profiles of single seconds. Waits are flat up to
about 25 busy cores of 32, and ten times longer at 28. Rush hour with a second round takes 24. A second of missed blocks costs
40 to 60 ms to execute, so 96 validators that were away for 15 s want about 70 core-seconds, and they all wanted them at once.
That work cannot be avoided: a snapshot costs about as much as ten seconds of blocks. But no fare is waiting for it.

## What was tried

| | p99 of the worst second, ms | |
|---|---|---|
| as it was | never, for four seconds | |
| fetch blocks at a set pace; load the disk at `nice` 10 | 1,540 | the fetching was quiet, and the loading was not |
| load the disk under `SCHED_IDLE` | never | no better. Not kept |
| **rest between pieces of the loading too** | about 300 | chosen, with all that follows |

**Our wrong guess was that priorities would do it.** A thread of the lowest priority takes only idle processors, and yet the
others slowed as if it had been their equal. We think that this machine's 32 processors are 16 cores' threads, and that
clearing fresh pages, which was 18% of the profile, waits on the host; we could not see either from inside. Only using less
helps.

## The rule

A validator holds back only if **all three** hold, and otherwise goes at full speed as before:

1. *It is behind:* by more than a window of blocks and 350 ms.
2. *The shard gets on without it:* a height that is certainly final has risen in the last 1.5 s. A `Suspect` of its view ends the rest.
   While it is loading its disk it knows no heights, so it spends its rests listening for five peers that take part.
3. *The machine is crowded:* other processes use over 40% of the processors, by `/proc/stat`.

It begins with its longest rests, since dozens may have come back together, and shortens them while the machine stays under
73%. However full the machine is, it gains on the shard: at least 3 s of blocks a second, 4 after a lost disk, and more
the further behind it is; down to half of that above 76%. (At first it was 1.5 and 2.5: see [the second attempt](#the-second-attempt).)

## What else the profiles showed

- **The sockets held the whole absence.** A validator that was resumed verified, executed and voted on ten seconds of stale
  proposals. It now drops them, and fetches the final blocks, which need no signature checks but one certificate's.
  Applying this to absences as short as 350 ms is what mended flapping: p99 197 became 71 in the next run, and 144 in the final one.
- **Returners deposed honest leaders.** Their links had timed out, and their round trips included their own pause. So two of
  the three suspicions that depose a leader were there at once. A stall of our own now voids both reasons for 200 ms.
- **Huge pages.** In the first second after a return, 21% of the machine was clearing pages: each new buffer touched two fresh
  megabytes. A validator now keeps huge pages for the accounts that it loads, and takes none afterwards. Memory fell from 31
  to 28 GB as well.
- **Runs of 2 MB** were executed in one piece, on top of a thousand unfinal blocks. They are 256 KB now.
- **A second round checks a second third** of the signatures (S9), in a batch of its own with lanes to spare, after hashing the
  block again. A follower that expects that round now checks both thirds at once. We did not time this apart.
- **Two stalls were the lab's own.** Linux wrote the lab's record out in one burst of 1.2 GB, 35 s into a run, and deleting
  48 lost disks held up every sync for a second. The record now trickles out, and a lost disk is only put aside.
- **A validator with monitoring on never rested** between blocks, nor did one that the lab had wrapped: the wrappers did not
  pass the question on. It cost only processor time, so no test noticed.

## What the first attempt cost

**A shard is short of a validator for longer,** on a crowded machine. After 15 s of history, a lost disk rejoined in about 5 s
before and takes about 17 s now. If another fault comes meanwhile, a straggler hurries, but one that lost its disk cannot
be let in without five others. An independent review saw that this would outlast `dead_after_ms`, and turn a restart
into a replacement; so a peer that is heard, and is on its way, now gets a minute more. A validator with a machine to itself is not affected, but for a first rest of 250 ms while it loads.

We saw that price in a run: two more validators of every shard began to flap 10 s after two had come back, and 11,633 fares got
no receipt in time. A straggler hurries only once somebody suspects the leader, and then all 96 hurry at once.

**The first second still showed:** starting 48 processes, or resuming 96, put that second's p99 at 300 to 500 ms.

That review also found, by reading, that a long `leader_timeout_ms` made a healthy validator think that it had been paused, that
rests on top of a long round trip could keep a straggler behind for good, and that a liar could bank rests by sending a snapshot
unasked. All three are mended.

The peers that a loading validator listens to are those of the genesis. Once two of them have been replaced, it no longer rests.

## The second attempt

Going gently had only moved the harm. We thought of hurrying sooner; but with four of seven away a shard waits, whoever hurries.
The stragglers had to be *done* sooner, and so catching up had to cost less. Single runs again, on the same machine; they
also have [cheaper execution](cold-code.md), and from `51dcf24` on its one codegen unit:

| Commit | `followers-then-flapping`: return; flapping after it | `flapping` | |
|---|---|---|---|
| `f8c1b45` | never, in the flapping | 144 | |
| `0006685` | 114; 150 | 135 | skimming, three times as fast as the shard |
| `51dcf24` | | 64 | the backlog is sifted |
| `c5b36a5` | 66; 62 | | no stop at each certificate |

**Skimming** (`chain/skimming.rs`). A straggler hashed the state after every block, and checked every slice's proofs, though
honest voters had done both. Now it only applies the blocks, and hashes once, where a certificate makes one the tip. That root
covers all before it, so nothing is taken on trust for good. By a count of hashes it saves about a third of the work; we did not
time it apart from the higher speed that it pays for.

**The backlog.** We believed that a resumed validator dropped what had waited for it. A profile by twentieths of a second showed
that it did not: it verified every stale lock, executed every block in full, and checked two thirds of their signatures. For 200 ms
the machine was full. Most likely a poll, which came before the sockets were read, had already forgotten the pause. Now a pause is
remembered until the stale proposals stop, and all below the newest final certificate is dropped (`catch_up/waking.rs`). The first
version dropped the proposals above it too. An independent review saw that one slow sync would then cost a shard of five a resend,
so they are kept.

**Stopping at each certificate.** While it straggled, a validator had collected the certificates that went by, and applied them
lowest first. Each made a skimmed block the tip, which had to be put together again from the newest: five cores, just as the
stragglers finished.

**Starting a process took 45 ms** in the crypto library, gathering entropy from timing jitter besides the kernel's. That is
turned off. With the last two changes, the worst half second of 48 restarts on empty disks went from p99 281 to 126.

**What remains.**
- When two seats that had both led return, thousands of TLS handshakes that waited for them take nine cores for 0.4 s, and that
  half second has a p99 of about 400 ms. Answering the door more slowly would mend it, and help a flood keep honest clients out.
- Without IFMA the machine has no room for any of this. On the Xeon with the portable verifier, two returners a shard gave p99
  1,119 at the full speed and 606 when it is halved on a full machine (one run each), which is why it is.

## Without the host's load

This replaces the third condition of the rule. A follower reads the pacer's verdict off the proposals: blocks of eight entries or more that are 10 to 25 ms apart
give it from no restraint to all. It then fetches at three times the shard's speed, and at half of that if its answers have queued.
A validator that loads its disk hears no proposals. It rests for twelve times as long as its own thread has queued for a processor, and at most three quarters of the time.
It no longer listens to its shard meanwhile, nor tells it that it is on its way. `catch_up_gently` gives full restraint always, for a host that has other work.

| 32 shards on 32 EPYC cores, once each | By the host's load | Now |
|---|---|---|
| two followers a shard return after 4 s: p99 of the worst 100 ms | 175 | 167 |
| one a shard restarts: the same; until the last votes | 191; 8,621 | 211; 2,404 |

**Not mended.** On the virtual clock, with 4 shards on 2 processors, the half second in which eight stragglers finish has p99 about 400 ms, by either rule. Their last run seems to reach
the proposals that they have kept, and up to two seconds of blocks are executed in one turn, which the model never interrupts. Resting longer after a slow answer, which came after the runs above, did nothing for it.

The stories of stragglers and the simulator's seeds now set `catch_up_gently` where they told of a crowded machine. The stories' assertions are the same. In a seed, restraint no longer comes and goes.

## An independent review

- **Loading rested without end,** even if its shard needed it, and no longer says that it is on its way. So 2.5 s of work could reach the 10 s after which a validator is replaced (G4).
  It now rests for 4 s in all, so it takes a load of 6 s; the greeting is not back. What that costs riders when long logs are loaded on a full machine is not measured.
- A running straggler always gains on its shard, and a `Suspect` still hurries it. A lying leader can bring on the restraint, and no more.
- With `catch_up_gently`, no story reached the default rule. `by_default_a_straggler_takes_its_time_if_the_leader_spaces_its_blocks` does. Its first form failed:
  a validator that has seen no proposals yet fetches at full speed until the third. The seeds stay weaker: only in a quarter can restraint come and go.

## A shard that outruns its straggler

"A running straggler always gains on its shard" stopped being true when `shard_rate` rose to 30,000. It asks for one run at a time, and a run was cut at 256 KiB.
That is 4.4 MB a second over 60 ms, less than such a shard writes. An independent review found it on the virtual clock, where only all seven make a fast receipt:

| One follower is paused | Runs of 256 KiB | Runs of half a second's blocks |
|---|---|---|
| for 0.6 s, at 24,000 fares a second and round trips of 60 ms | not back when the load ends, 5.4 s later; p99 164 ms | back within 1.5 s; p99 128 ms |
| for 1.2 s, at 14,000 and 100 ms | no fast receipt in the last second; p99 251 ms | all are fast; p99 196 ms |

The server now cuts a validator's run by the rate of its own latest blocks, between 256 KiB and 2 MiB. Below 512 KiB a second nothing changes.
Several questions at once would serve too, but the asker does not know where a run will end, so that needs a new message.

The same review compared the pacer before and after [chained rounds](packed.md), on one shard with room. Each second's p99 differed by 1 ms at most with two followers silent,
a leader killed or paused, or two random liars on uneven sites, and by 4 ms with a new leader on a slow disk. With one follower silent and syncs of 10 ms everywhere, it was 101 to 130 ms, against 110 to 117.
With syncs of 25 ms it was 175 to 197, against 169 to 193.
