# The virtual clock

**The problem.** The number that counts is a wait under faults, and real processes on a shared machine give it with a spread of 20% or more. A bound of 45 ms cannot
be held in CI by a timed test, and two designs that differ by 5 ms cannot be told apart in an afternoon.

## Options

| Option | For | Against |
|---|---|---|
| A loop of its own around the validator and the session (the first trial, 360 lines) | quick to write; could skip signatures | a sixth copy of "validators in memory". No store, so no restarts; no checks; its cases were names in a `match` |
| The lab's `Impaired` wrapper around each simulated validator | the faults' code once | it delays outputs inside the core, so the checkers would see a ballot later than its write. It also knows no processor |
| **The simulator's world, with exact delays in place of drawn ones** | the real store and start-up, every invariant, the same workloads and fault files as `run` | real signatures and the checkers cost time: 0.5 s for a shard's second |

The third was built. The world has four seams for it: when a packet arrives, how long a batch takes, what a turn costs, and who hears an answer. None takes a draw unless the run is timed, so seeds play as before.

## The prices

A turn costs 20 µs, a packet 10 at each end, a signature 10, and a logged byte 60 ns. They were rounded from the profile of `6ab2237` on a Xeon with IFMA. Execution is paid for by the
bytes logged, because every validator logs a block once whether it proposed, voted for or fetched it. So the model knows no message, and needs no change when the protocol does.
With 34 ms between blocks it gives 255 µs a fare, where real packed processes take 391 at 30 ms: it leaves out cold caches and the lab's wrapper. Take `validator_us` as a ratio between designs.

## Does it agree with real processes?

The validators of `6ab2237`, one shard at 1,250 fares a second, round trips of 20 ms, seed 1, against earlier runs of two shards of real processes with logs in memory. In ms.

| Case | Virtual | Real |
|---|---|---|
| healthy, p99 | 55 | 60 |
| two followers silent, p99 | 77 | 83 |
| leader killed, longest | 127 | 144 |
| leader paused, longest | 422 | 423 |
| leader 180 ms late, longest | 733 | 834 |
| a censoring leader, longest | 856 | 1,088 |

It errs short by up to a fifth, and ranks the cases alike. A restart on an empty disk votes after 0.3 s against 1.85, since it has no process to start and few accounts to fetch.

## What had to give

- The check of money read every account at every height of every validator. With thousands of accounts it now does so at one height in `accounts / 64`. The seeds have at most 32 accounts, and are checked as before.
- The books took a payer that is not in the cast for another shard's. The lie `junk` makes such payers up, so they now open with nothing.

## An independent review

The check of money is as strict as before for every seed and story, since none has more than 64 accounts. A timed run compares balances at few heights, but checks every receipt and adds up the supply at its end.

The books were not as strict: they opened an account for any unknown payer, so a seed no longer failed if a stranger's transfer became final. They now do so only for the 1,024 keys of `junk`, which no seed plays, and a planted stranger is refused.

The checker of real runs (`check/executions.rs`) excuses a transfer that no client sent only if it was declined and its payer is one of those keys. Its signature, its shard, its result and that it ran once
are still checked, and a planted test holds any other declined transfer to the old rule. So that checker is as strict for everything else.
