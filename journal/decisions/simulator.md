# A simulator that can be believed

**The problem.** A campaign that passes proves little by itself. The simulator's first 300 seeds ran on agreement code that
had hardly run before, and 299 passed. Either the code was good or the simulator was blind.

## Can it see?

We weakened the real code, one rule at a time in a throwaway build, and played seeds from 0.

| Weakening | Seeds that failed | Mostly caught by |
|---|---|---|
| ballots leave before the sync | 100 of 100 | durability |
| a transfer may repeat in unfinished blocks | 100 of 241 | agreement |
| an overlapping slice is credited again | 100 of 298 | money |
| entering a view forgets the tail | 100 of 342 | forks, agreement |
| a block's signatures are not checked | 38 of 500 | agreement |
| a receipt's path to its certificate is not checked | 38 of 500 | receipts |
| the client ignores its read token | 25 of 500 | reads |
| opening a view forgets the tail | 22 of 500 | equivocation |
| a lost or old disk is trusted | 11 of 500 | equivocation |
| backing of 4 | 9 of 500 | forks |
| a restarted leader proposes on | 8 of 500 | equivocation |
| a voter goes on after a conflicting lock | 3 of 500 | equivocation |
| a view may be opened twice | 2 of 500 | equivocation |
| fast certificate of 6 | 6 of 1,500, two of them forks | recovery, agreement |
| **backing of 2** | **0 of 1,500** | |
| **reports' locks ranked by height alone** | **0 of 1,500** | |

The fast certificate of 6 first passed 500 seeds. The liars that hid certificates and the liars that chose the least
knowing reports were different liars, and the fork needs both; `withhold` now does both. The last two rows are why the
scripted stories exist (see `weakenings.md`).

## Choices

- **A lull before the calm.** The plan was to demand progress once all faults have ended. But the promise is progress with
  two liars, so liars now go on after the network has healed. Every liveness bug in `bugs.md` needed that, or a validator
  that stayed down.
- **Poll only when due.** A validator is polled on input or at its own deadline, never for good measure, which would hide a
  forgotten deadline.
- **Liars collude through messages alone**, so the same code lies in real processes.
- **Bugs are kept as stories, not as seeds.** The next change of the mix makes a seed another run. Four of the first seven
  stories passed without their fix at first, and had to be sharpened; the story of the dribbling peer failed without its
  fix under one draw of the liars' choices and not under the next, so it is a weak guard.
- **A panic parks its thread.** Release builds abort on a panic, which would end a campaign at its first one. The hook
  reports the seed and never returns.
- **Real signatures, verified once a seed.** They are about a third of the time. Nothing else stood out in the profile.
  What cut a seed from about 0.4 to 0.2 s was bounding the bursts: one seed had 88,000 transfers.
- **Governance is drawn apart, for two seeds in five.** The other three draw what they drew before. With it a seed costs
  about 0.35 s on average, and the profile is flat. Drains and new shards move thousands of buckets, so they are rare.
- **The books follow an account through its owners**, and work out each parcel themselves. They take only governance's
  orders on its word. Three of the stories of governed seeds' bugs passed without their fix at first, and were sharpened.
- **The simulated operators were wrong once.** They tried to rescue a shard that was still being founded, which is never
  marked stalled. They now retire it.

## Counts

On 2027-01-01, while the code was still changing: seeds 0..1500 and a further 22,606 from 1500 on, with shared signature
checks (S9) in, and none failed. Earlier builds had played some 35,000 more, which found the bugs in `bugs.md`. Among the
1,500, recovery took 1.1 simulated seconds at the median, 5.6 at p99 and 18.7 at most; the limit is 60.
That was before governance was played. The counts with it are in [campaigns.md](../measurements/campaigns.md).

On 2027-01-02, seeds 4000000..4019000 passed on `3e0a855`, with reboots that erase bookmarks, and with rushes.

## Why it missed leaders that serve badly

One lying leader could stop every fare (known-1, agreement-2) or hold credits back for ever (money-2), and a million seeds had passed. There were three reasons.

| It lacked | It now has |
|---|---|
| load: a seed offered about 40 fares a second, which the followers' quota could carry | [rushes](../../docs/testing.md#the-simulator), in one seed of 64, with up to 1,250 fares a second |
| a measure: one fare in 60 s counted as service | the invariant `share`: 95% of fares have a receipt within a second, and every credit lands within 25 s |
| liars that sign nothing wrong | leaders that serve only followers, trickle, bury followers in certificates, end epochs, skew dates and hide reports |

An independent review took each fix out again, and played the rushes of seeds 0..1024:

| Without the fix of | First failing seed | Rushes that failed, of 16 |
|---|---|---|
| known-1 | 63 | 4 |
| money-2 | 319 | 7 |
| agreement-2 | 575 | 1 |

`model/rediscover.py` repeats that. The tricks were written with those bugs in view, so this shows only that they cannot come back unseen.
The same review [broke three fixes](../measurements/two-liars.md) with tricks that the simulator lacked. It has since been taught the first of them, and to mix its tricks.
The other two need timing that is exact to tens of milliseconds, and are kept as stories.

## Why it missed two critical bugs

An independent review of `14deb05` forked a shard and halted one, although 40,000 seeds had just passed. Both attacks
begin with a snapshot's install. The simulator missed them for three reasons.

1. **It checked only outcomes.** A fork needs five commits, and a halt needs every holder of a block to drop it. One
   validator that commits to a rival of a final block, or drops its locked block, broke no invariant. Now `own_log` and
   `locks` object to the first wrong step.
2. **Its liars followed scripts**, and no script kept an abandoned lock for a validator that restarts.
3. **Its faults seldom met the moment.** The first bug needs a crash after a snapshot is saved, and before the next vote.

With the fixes taken out (`model/rediscover.py`, commit `62c0f0b`), the ordinary seeds find the restart into an old view at
**seed 2085**, and the dropped blocks at **seed 980**.

The second bug was easy: the first run with `locks` found it at seed 339. The first took five rounds of work. We counted,
with throwaway marks, how many seeds reached each of its two halves.

| The simulator had | Seeds | A ruled-out lock reached someone | Someone restarted behind its snapshot's view | Failed |
|---|---|---|---|---|
| the random liar, and crashes at milestones | 1,000 | 14 | 42 | 0 (and 0 of 3,000) |
| rushing liars, who mostly avoid moves that cost them the lead | 1,000 | 24 | 44 | 0 |
| a straggler; liars who share their moods | 16,000* | 41 | 31 | 0 |
| reports that keep a mood's secret; a validator cut off after an install | 6,000* | 45 | 93 | 0 |
| fewer other faults around a straggler | 6,000* | 70 | 93 | 0 |
| fewer rejoins; moods that favour what is ruled out | 6,000* | 50 | 118 | 2 |

\* Only the seeds with random liars, a straggler and crashes after a saved snapshot were played: 2 to 8% of them.

So the simulator was tuned with this bug in view. None of those changes names the attack, and each is a habit that any
attacker might have. But a bug with another shape may need other habits, and the numbers above say how rare its steps can be.

**How often, and by which check.** Of seeds 0..14000 we played the 1,100 or so of that kind. In four of them a validator took
a lock against its final log, which `locks` reports. We switched that report off and let the four run on. None got as far
as signing a `Commit` for the lock, so `own_log` did not fire, and no fork formed. That needs the validator to hear of no
later view until it is active again. The whole attack is therefore still shown only by its scripted story.

**Wrong guesses.**

- We expected uniformly random messages to be enough. A liar that sends them loses the lead within a tenth of a second,
  and a follower can do little. Most of the gain came from making its choices agree with each other for a while.
- A test gives the shard three random liars and expects a fork. It showed that each liar was handing the honest members
  the proof of its accomplice's equivocation. With that mended, 12 runs of 200 fork within half a second; before, none did.
- The lull seemed to prove that a shard recovers. It accepted any answer, and excused a fare that was past its grace, so a
  shard that refused everything passed. `service` asks for a fresh fare that is paid.

**Closer to the node.** The simulator let a validator work while its disk synced, never encoded a message, saved every
snapshot within 30 syncs, delivered messages to a process that had replaced the one they were sent to, and never ran with the
default hold on locks. It told validators of crowding only from seed 100,000 on. All that is changed, and
[The manual](../../docs/testing.md#the-simulator) lists what remains. In one seed of four a
validator still works during a sync, since the core's interface allows a shell to do that.

**The cost.** In one quick build on a busy machine, a seed took 0.48 CPU-seconds before and 0.62 after. The second figure
includes other changes of the same days, such as checking every signature. The profile is still flat.

## The simulator in detail

[The manual](../../docs/testing.md#the-simulator) says how to use it. This is what seeds play and check, for whoever changes that.

Each seed draws a **mix**: its shards, load, latencies and settings, up to two traitors a shard, and which kinds of
fault it has. Most seeds last a few simulated seconds; one in fifty is long and has bursts of up to 3,000 fares. In
about one of three, validators keep so few blocks that whoever falls behind needs a snapshot. In three of four, they are
set to catch up gently. Riders pay, resend and read
throughout. Some of their transfers are forged, unfunded or about to expire.

From seed 400,000,000 on, [keys change and accounts are frozen](../../docs/keys-and-control.md) too.
From seed 300,000,000 on, half of the taps have [keys, or are refunds](simulator.md#keys-and-refunds).
From seed 250,000,000 on, half of the transfers are orders that run once (M10), and most are signed again. Below 300,000,000 those seeds open with rules 7, or 4.
From seed 210,000,000 on, a third of the seeds have validators that move, rejoin, and fall back to their old folders and bookmarks (R10). They must not contradict themselves.
From seed 200,000,000 on, most moves take several batches (G2). A third of those seeds have narrow links, and a third have three or more disks that take a second to sync.
From seed 7,000,000 on, four seeds in five also have [operations](../../docs/payments.md): cards, mandates, holds and debits of up to eight legs, on five accounts.
Thieves race an owner's `Close`, strangers sign, two captures go out at once, and what made or used a record is sent again once it is closed.
Some records lapse within a second. Under rules 4, operations wait for the upgrade. Liars forge, spoil and censor them as they do transfers, and leave legs out of receipts.

Two seeds in five are **governed**: see below. In the others the policy is paused and nobody commands.

| Phase | What happens | What must come of it, within 60 simulated seconds |
|---|---|---|
| storm | faults, one upon another | nothing: only safety holds |
| lull | the network and the clocks are good, but up to two validators a shard go on lying or stay down | every shard finalizes; every honest validator that runs catches up and takes part; every read and every transfer within its grace is answered; every credit and parcel lands and is acknowledged; every command is answered and every decision carried out; no shard stays marked stalled; whoever is replaced retires |
| calm | all are honest and running | the same, and every shard makes a certificate of all seven |

### Faults

| Of | Faults |
|---|---|
| processes | kills and pauses, of one validator or many; power loss, of one or of a whole shard, which drops and tears what is not synced, and erases bookmarks |
| clocks | from one to all seven of a shard, or most of the network with governance, are off by 0.3 s to ten years either way, for a moment or for the whole storm; some riders date their fares by them. The true time leaps, or hurries until a shard forgets; its clocks then go back, and an old transfer is sent again |
| milestones | a validator crashes, or hears nothing for a while, just after it has entered a view, begun an epoch, changed its standing, installed a snapshot or saved that snapshot |
| a straggler | one validator is down for most of the storm, and comes back far behind each time |
| links | isolation, splits and a shard cut off, both ways or one way, with packets lost or held back; one kind of message singled out; delay, loss, reordering, duplication; resets |
| disks | lost, with or without the opening balances; replaced by an old copy; a flipped bit or a missing file; failing in the middle of any change; slow; full |
| traitors | liars, who change their lie from time to time; or twins: two honest processes with one key, each reaching a part of the network. Liars may **rush**: their links are ten times as fast, so their answer is the first that anyone hears |

Of the seeds whose operators replace validators, one in four is played once more with a **desertion**: the first standby that is
called to a seat dies for good, and the policy must give it up.

A third of the faults lie in ambush: they wait for a kind of message, such as the block that ends an epoch, and strike
within one round of it.

Traitors and harmed disks together stay within two a shard (R4). A traitor counts for the whole run. A harmed disk counts
until its validator has rejoined and voted again, and for good if nobody notices the harm.

After the storm, operators vouch for unharmed disks that stay in doubt, but only in a shard that has a dead or lying member (R6).
They also do for a rescue's unharmed survivor that calls itself rolled back (R7).
In one seed in three, operators allow short musters (R8) in the lull, and trust no disk unless a liar or a disaster may be holding those up. With `--disks many-old`, such a seed
first stops up to two of the validators that remember most, as far as R4's count has room.

Two options vary the same seeds. With `--disks no-reboots`, nothing erases a bookmark and none exposes a disk, so only the roll call
stands guard. With `--disks many-old`, traitors and old disks are together up to four a shard, those who remember are cut off, and
no roll call exposes anything. Operators then speak for lost disks too, and there is no lull.

### Governance

A governed seed has three or eight standbys, and grace periods of a second or two. Validators link only to those on their
rosters (N1). All of this comes on top of the seed's faults and traitors, which hit governance and standbys too.

| Who | Does what |
|---|---|
| operators | send commands through a gate's client: move an account, or pass a busy one round; move many buckets; cancel; replace a validator, of governance too; change an endpoint; hire and dismiss standbys; add, drain, refill and retire shards; pause and resume |
| counterfeiters | send commands that are forged, under-signed, signed twice by one key or by a stranger, of another network, altered or replayed |
| the policy | is at work in five governed seeds of eight; in some a shard has three slow validators, or a capacity of three fares a second |
| ambushes | wait for an order, its parcels, its confirmation or the new routes, in a slice or in a proposal. Then they kill the leader of the old owner, the new owner or governance, cut that shard's power, or strike with another of the seed's faults. A third shard's slices may be held up through several moves |
| a disaster | in one governed seed of nine. A shard's certificates are kept from all but its leader's clients, and at the first receipt three or four of its validators are destroyed, its traitors among them. Operators hire standbys and order the rescue (G5) |

One governed seed in eight has traitors and no other fault. `sim/tests/governance.rs` tells each of governance's promises
as a story, with the default policy and the same checkers.

One seed in four opens with rules 4, and the operators of most of those upgrade it in the storm. That is drawn apart from the rest of the seed.

### Keys and refunds

Four accounts share few keys, so most payments meet an earlier one, or race it from another gate.

| What | How it varies |
|---|---|
| payments and holds under a key | signed by the owner, a card, a hold's key, a closed one or a stranger; up to three at once, and anew later; with other amounts; for all that is available; kept for 1 to 400 days |
| refunds | of paid fares, and of fares near their last day; up to four at once, under five keys; by a signer whose archive lists the earlier ones, or hides them |
| older programs | orders by a nonce, numbered refunds, a till's returns and its probes, before and after the upgrade |
| imports | of keys that are in use. In one seed in eight, one account imports more rows than it has free, so later ones lock deposits |

These seeds open two seconds before midnight. A quarter open with rules 7 and upgrade in the storm. Another quarter open as a recovered network does, with rows and gaps. In about one in four, 2 to 402 days pass, and rows are swept.

The simulator plays no export. `disasters::keys`, among the command's tests, sends keys and refunds through real recoveries.

### Liars

`crates/lab/src/lie/` serves the simulator and real processes alike. A liar has a real validator inside and its real
key. Two of them share no memory. They collude by signing whatever the other asks for, never turning on each other, and
keeping quiet in roll calls about what an old disk has forgotten.

| Lie | What it does |
|---|---|
| `equivocate` | leads a second branch for some followers, and hands its locks and certificates to some |
| `withhold` | picks who gets proposals, audiences, locks and finality; keeps its ballots from validators or from clients; releases certificates after their view; feeds those who are behind a block at a time; asks another shard for slices without end |
| both of these, and both forgers | forge their reports, and open a view on the five reports that know least |
| `censor` | leaves out a quarter of the payers, slices and rejoins; ends epochs to hold on to the lead; misdirects other shards |
| `bad-state` | spoils blocks, audiences, signatures, certificates, heartbeats, roll answers, runs, snapshots and receipts; gives other shards the highest floor (R7) |
| `forge-credit` | inflates, invents and replays slices; asks to have blocks attested that are not final; leads blocks with an invented slice under correct roots; invents receipts |
| `forge-payment` | leads blocks with a transfer that its payer never signed, under correct roots, and runs their rounds if they get votes |
| `stale-read` | answers at once with an old proof, another account's, or a mixture; gives the lowest floor |
| `slander` | tells governance that every honest peer is gone, and that every shard is stalled, slow and overloaded; gives the highest floor |
| `random` | has no script: see below |

### The random liar

In one seed of four, the liars are `random` ones, and two of them sit in shard 0. Such a liar sends seeded random sequences
of well-formed messages under genuine signatures. For example, it may gather five votes, show the lock to nobody, and hand
it to a validator that restarts three views later. Nothing in its code describes that attack.

- **Memory.** It keeps the messages that it hears and says, and the signatures, blocks, reports and entries in them, up to
  4,096 of each. It also keeps eight snapshots of its own. In the simulator, this memory survives its restarts.
- **Moves.** It can compose every message of agreement and of catching up from that memory: any certificate that the
  signatures allow, a ballot for any block, a valid new block on any parent, a report, a new view from any five reports,
  a roll answer, a run, a branch, a part of any snapshot, or `Gone`. It can also replay any message, slices included. It
  moves at random times, and in answer to peers.
- **Moods.** Every second or so it draws which kinds of message it keeps from which members, whether it releases them
  later, and which it replaces by a move. A mood may keep all certificates secret, lead two branches, or favour blocks
  that the final log has ruled out.
- **Collusion.** Two of them pass each other the honest signatures that they get, and mostly share one mood.

### Rushes

A storm's load is too light to show a leader that only serves badly. So one seed in 64 plays a second run, a **rush**: two shards, a good network, the
default policy, and 100 or 1,250 fares a second out of one shard for 13 or 30 s. The latter rate is a shard's share of rush hour. Its riders tap once,
and read nothing. The first one or two leaders of a shard play tricks, which are in `crates/lab/src/lie/tricks/`:

| Trick | What the leader does |
|---|---|
| serving only followers | takes what is forwarded, and tells clients `busy`, or nothing |
| keeping receipts | executes every fare, and answers `busy` |
| trickling | lets one slice through about every 700 ms, as the sender's leader or the receiver's |
| burying | makes only empty blocks, and sends pairs of followers 9 to 12 blocks' certificates at once, by turns |
| repeating credits | leads in the same way, and puts slices that overlap in its blocks, as no honest leader does |
| ending epochs | beside one of those: ends the epoch as often as it may, and suspects every honest leader |
| handing over | beside one of those: shows the certificates of an epoch's last block to some only, and makes way for its accomplice |
| skewing dates | beside one of those: its dates leap to and fro, by up to 4.5 s from the truth |
| hiding reports | in governance: answers standbys' reports, and puts them in no block |

One seed in 512 plays a **mixed rush** instead. The first two leaders of both shards and of governance lie, and each draws several tricks of its own.
Only there do they keep receipts or hand over.

Every invariant holds in a rush too, and `share` holds only there.

### Brisk storms

A storm's load is also too light to make a shard brisk (L1, L3). So one seed in 32 plays its kinds of faults and its liars once more, for 4 s, on one shard
with 500 taps a second, quick machines and the default timeout.

### Checks

Each is shown every step, and most have a file in `sim/checks/`. `sim/tests/planted.rs` shows that each can fail.

| Invariant | It fails when |
|---|---|
| `agreement` | two final logs differ; a running validator gives up a final block; a final block holds an invalid or repeated transfer, an operation before its rules, or a credit without a final debit; a transfer executes again at a new owner; a parcel holds other balances, authorizations, rows or settlements than the books; a key succeeds again while it is kept, a repeat names another payment, or a fare's refunds pass it |
| `forks` | two conflicting final certificates could be formed from what honest validators have sent, if the traitors signed everything; or one for a block with a forged transfer; an honest validator attests a block that is not final |
| `money` | a validator's balances, authorizations and rows, the accounts that it serves or the money in its streams, parcels included, differ from books that are kept without the ledger's code; the total is not the supply |
| `receipts` | a receipt that a client accepted differs from the final log, or a valid transfer is called invalid |
| `reads` | a read is untrue, or lacks something that its rider had seen final, by a receipt or in a balance, through however many owners its account has gone |
| `commands` | a final block holds a command that the operators did not sign, or out of turn, or expired; a client is misled about one; an expiry is refused as closed in a case that [the guarantees](../../docs/guarantees.md#wrong-clocks) do not list |
| `retirements` | a retirement notice does not hold the root of its shard's final log up to the last block that touched money |
| `slander` | the policy evicts an honest validator or moves load, where nothing but traitors has happened; no honest witness backs a figure that it acts on |
| `durability` | a ballot or report leaves, for a peer or a client, before its voting state and its block are synced (S7) |
| `restarts` | a validator with an unharmed disk restarts below a final height or voting state that it was told is saved, without the block that it last signed for, or in an earlier view than its own final block's; it takes that disk for lost; a survivor testifies before its halt is synced (G5) |
| `floors` | a muster takes its shard for rolled back, while liars and old disks are within R4 (R7) |
| `equivocation` | an honest validator contradicts itself, or signs for a view that it has left, across any restart |
| `own_log` | an honest validator signs a proposal or a ballot for a block that conflicts with its own final log |
| `layouts` | a validator writes in a new layout before the operators have signed an upgrade, or writes a block that switches in the old one (U6) |
| `locks` | an honest validator takes a lock on a block that its final log has ruled out; or it does not hold the block that it is locked on, or those that it has voted for above it, unless its final log has ruled them out. After a harmed disk, or a crash before an installed snapshot was saved, it is excused until it holds them and votes again |
| `frames` | an honest validator or a gate sends a message that is too large for a frame, or that does not decode |
| `deadlines` | a validator or a client keeps asking to be polled at once, and gets nothing done |
| `recovery` | the lull or the calm does not bring what it must |
| `service` | after that, and within the same 60 seconds, a shard does not pay a freshly signed fare, or a balance cannot be read. Only gates take part: no running validator is restarted, no operator acts, and no clock is moved |
| `share` | in a rush: fewer than 95% of the fares after the first 10 s have a receipt within a second; a credit has not landed after 25 s; or governance ends without a standby that it could seat |
| `panic` | anything panics |

A campaign also counts **marks**: how many seeds reached each rare situation, such as a final block that only tails
kept. `make test` plays seeds 0..1500 and 300 each from 7,000,000 and 300,000,000 on, and 150 from 400,000,000 on. It requires every mark to be reached, three of them by stories. It plays the governed ones among the first
ungoverned as well. It also plays 750 seeds from 5,810,000 on, which keep `acquaintances.json` across restarts.

### Finding known bugs again

    model/rediscover.py                                  # each bug, until its first failing seed
    model/rediscover.py --seeds 0..20000 --all snapshot  # every failing seed of those

It copies the sources, takes one fix out, and plays the ordinary seeds from 0 until one fails. The liars' tricks were written after those bugs were
known, and seeds draw only the numbers. So this shows that the bugs cannot come back unseen, and not that a new trick would be found.
[The journal](../measurements/campaigns.md#known-bugs-put-back) has how many seeds each took.

### Where it is kinder than the real node

It follows the node in these: every message is encoded and decoded, within the limits on frames; the log's reads have the
store's bounds; saving a snapshot takes up to three seconds, and the log's chores and the removal of old snapshots run beside its writes; a leader rests
until its next block or a word from its committee; links close when a roster drops their key; what was sent to an earlier process is lost; and gates wait
longer after each failed dial. In three seeds of four, a process does nothing else while it waits for a sync.

It is still kinder in these ways. Real processes cover most of them: see [lab.md](../../docs/lab.md).

| Of | The simulator | The real node |
|---|---|---|
| processor time | a validator works and starts in no time, and each signature is verified once a seed. So there is no overload, and no figure for speed | a flood or a long replay delays everything else |
| queues | links have no bandwidth and no queue, and a paused process reads all that has waited in one turn. Faults lose packets, but size never does | a link drops frames beyond 8 MiB, and a turn reads 256 KiB of it |
| dialling | the first packet arrives like any other, and a healed link carries packets at once | a handshake takes round trips, a refusal is followed by a pause of a second, and TCP backs off |
| addresses | packets go to a key. A changed endpoint moves nobody, and gates need no access key | a stale endpoint cannot be dialled |
| sizes | eight accounts a shard. A snapshot has a few parts, and no block comes near the limit of 2 MiB | millions of accounts |
| settings | most seeds take snapshots and drop old blocks far sooner than the defaults do. Governed seeds have shorter grace periods. No archive holds the log | |
| disks | a full disk is only announced, and a chore never runs in the middle of a write | |
| clocks | gates' clocks are always right, and stopwatches never drift | |
| `acquaintances.json` | seeds below 5,810,000 lose it at every restart. The others keep it, and lose it or roll it back with one harmed disk in three | it outlives the process |
| standbys | in even seeds from 6,100,000 on, all lose power as the storm begins. In the others few are in doubt when they are seated | most have rebooted at some time |
| gates | never restart, and all begin at the genesis | |
| operators | draft their commands from governance's true state. After a disaster they act in the lull too, since a rescue needs them (G5) | may see an old state, or be away |
| restarts | whatever is down is started at the lull, or at the calm. At the calm, one twin of each key is removed and the other's disk is wiped | a supervisor restarts it |
| `service` | needs an account of the cast in the shard, so it passes over a new shard that has been given none | |

It does not play these at all:

- TLS, sockets, threads and the real disk; archives.
- Standbys that lie, or lose their disks while spare; a second disaster during a rescue; changes of operators, access keys
  and sites. No lying leader of governance proposes a counterfeit command.
- The random liar lies only to validators, and only replays what passes between shards. Scripted liars lie to clients.

Chance seldom finds an attack of many exact steps. `crates/validator/tests/stories/` scripts those that are known.

### The stories' stage

`crates/validator/tests/stories/` scripts attacks on the real validators of one shard. Its stage uses the node's own log,
snapshot files and start-up, on a disk in memory. It polls a validator only after an input or at its deadline, refuses a
message that fits no frame, and holds every ballot against its signer's final log. It is still kinder than the node in
these ways:

- A write is synced at once, and a restart loses nothing that was written. The simulator tears and drops writes.
- A snapshot is saved 10 ms after it is asked for, and never fails. A read of the log is answered at once, and never fails.
- All validators share one clock, which is right. They work in no time, so 15 MiB of blocks arrive and are checked at once.
- Messages are measured, but never encoded and decoded. A restart closes and opens no link, as far as the peers are told.
- Links have no queues and no bound on bytes in flight, and a script can speak to a validator whatever its roster says.
- There is no governance and no second shard, beyond single slices that a story makes.
