# Going on without the machines that do not return (R8)

## The problem

A muster (R6) waits for all six peers. An independent review destroyed one seat and rebooted two more in turn: the shard stopped for good,
with six honest validators up. So did every shard after a power cut from which one machine did not return. The way out was `trust-disk`, on five
stopped validators a shard. That is 245 commands at 48 shards, and it skips the floors (R7).

## The model came first

A peer that is left out is treated as one that says its disk is lost. With liars, old disks and peers left out together at most four, all 178 steps
of the muster's proof hold, with no change to the invariant. With five, `call keeps three_remember` has a counterexample, and a played attack forks:
two liars, two old disks, and the one who remembers left out. That is now one of the weakenings.

So it is always safe with intact disks, and less safe than a full muster with old ones. No rule avoids that: one reboot beside two dead validators
looks like one old disk beside two liars and two slow ones. Hence it is off by default.

## Who may allow it

| Option | Verdict |
|---|---|
| A command of governance | governance waits too after a power cut |
| A file or a signal on each host | a command on every host again |
| Any access key | a gateway could then lower the network's safety |
| The operators of the genesis | a set that has been replaced would keep the power, and the new one lack it. It remains so under rules 4, which can store nothing new |
| The present operators, whom governance names to each shard by an order | chosen. A shard stores nothing while they are those of the genesis, so its blocks hash one more byte |

It is an ordinary signed command, so `--draft`, `sign`, `combine` and `submit` serve it as they are. Governance refuses it without using up a number.

## Why it cannot be replayed

| Option | Verdict |
|---|---|
| An expiry alone | a draft lives an hour, and a restore within that hour is just the case to fear |
| A number, or the epoch and height | an old disk has the old ones too |
| The random ids of the waiting processes | chosen. A process waits at most once. It takes 11 bytes a validator, so a request holds over 2,000 |

The price is that a validator which starts later is not named. If five others go on, its rejoin clears it anyway.

## What the rule had to get right

- **One wait may be two musters.** If the adopted block ends the epoch, the doubt returns. So the leave and the counted silence last until a rejoin, not until the first adoption.
- **Silence is counted in turns.** By the stopwatch, a validator that was itself paused would wake and find two peers silent, merely since their messages come last.
- **Any message ends a silence,** before rate limits or catching up can drop it. Going by missing answers would let a liar choose who is left out.
- **A short muster never says `ROLLED BACK`.** The silent may hold the blocks, and the advice is to bring them back.

## Measured

- Two shards and governance, in a development build on a busy machine, with two seats of each gone: fares were paid 5.7 s after the command began. Of that, 3 s is its own look for
  the directory.
- 48 shards with 30M wallets, in a release build on a quiet 32-core Xeon, once. All 343 were killed, and all but one seat of each committee started without their bookmarks. After 40 s all 49 waited,
  none said `ROLLED BACK`, and `status` named the command. 5.5 s after the command began, `status` found a quorum in every shard, and 50 fares were then paid.
- The simulator's seeds 9400000 to 9400899 passed, and 25 of them left a peer out. With many old disks, six of 257 seeds at first failed the check for slander:
  the simulator had stopped validators without telling that check.

## R8 in detail

[The manual](../../docs/protocol.md) states the rule. These are its steps and constants, under rules 8.

- **R8 The short muster.** Leave a peer out of a muster, as if it had said that it is recovering, if all this holds:
  1. Operators have allowed it, by the setting `short_muster` or by a **leave**.
  2. No message at all has come from it for 10 s. A pause of your own counts for half a second at most.
  3. Those left out and those that are recovering, yourself included, are together at most two.
  4. Five of every other shard have given their floors (R7), and your chain meets every single one.

  Draw a new nonce whenever the set changes, so also when such a peer speaks. A short muster never finds its shard rolled back, since the silent may hold the blocks.
  By R4's count, it is always safe with intact disks. [With old ones it can lose a fare](../../docs/guarantees.md#a-short-muster-r8) that a full muster keeps, so it is off by default.

  A leave is a command (G1) that goes straight to the validators, and takes no number. It names each by its shard, its seat and the random id of its process,
  so it serves no later wait. It must arrive before its expiry, and then holds until a rejoin clears the validator. It needs the operators' threshold.
  Under rules 5, governance tells every shard who the operators are. Under rules 4, a ledger shard goes by those of the genesis.
