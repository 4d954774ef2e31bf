# Too much load, and an uneven one

**The problem.** A leader said `busy` once a fare had queued for 250 ms, so under overload those who were served waited over half a second. One payer got 5,000 transfers a second, and
wallets that flooded used up the shard's rate (M8), for which riders' blocks then waited.

| Option | |
|---|---|
| `busy` once the oldest fare has queued for 30 ms | [tried](pacing.md#saying-busy-sooner). Clients took the leader for a censor |
| drop the oldest | not built. It refuses bursts that would soon drain, after the work of taking them in |
| **bound the length of a queue that stands** | chosen. A burst gets in. After 50 ms the queue holds 80 ms of the shard's rate, and after 250 ms one full block |

[The client believes it](hedging.md#load-is-no-failure), and a refusal now comes before the payee's key is checked. A payer gets the shard's whole rate, but busy payers
may use only half of its burst, so riders' blocks never wait for it. At first that let liars' slices starve busy payers, which two stories of padding caught. They keep their room beside slices now.

On the virtual clock, once each, with round trips of 20 ms. The first column is the scorecard's baseline. The second is from before the last tuning of the pacer.

| | Before | After | Aim |
|---|---|---|---|
| a shard at two and ten times its rate: p99 of those served | 552 | 147 | 200 |
| p99 until the rest are told | | 26 | 100 |
| riders' p99 beside one payer of 8,000 a second, all paid | | 40 | 58 |
| beside five wallets that flood | 233 | 92 | 58 |

The last row's miss was in the flood's first second, when [large blocks were taken for congestion](pacing.md#the-pacer-of-today). A test with half that flood now holds 58.

**An overloaded machine misses the aims** of 90% and 200 ms. One shard on one processor, at 12,000 and 30,000 a second:

| What is in flight should be final in | Final a second | p99 of those served | p99 until `busy` |
|---|---|---|---|
| 100 ms | 5,470; 5,360 | 296; 286 | 83; 122 |
| 50 ms (chosen) | 5,424; 4,855 | 246; 210 | 77; 77 |

**The scorecard's rate was wrong.** It read 56%, since it left out fares that became final through a blind resend, and its best rate included M8's burst. It now counts
each fare's first receipt, and leaves out the first half second of each phase.

## An independent review

- **The scorecard's new rate is right, and is no gain.** By it, `7bca130`, from before this work, also scores 100 on the virtual clock. So the old figures have left the baseline.
- **Three bounds of the new tests were loosened to what had been reached** (`lab: hold a full machine to what has been reached, which is short of the aim`): 90% to 85%, 200 ms to 280, and
  for returning followers a p99 of 130 ms to that in all seconds but one. That second had no bound, and now has 500 ms. All three aims were missed.
  The bounds [have since been put back](../bugs/tests/timed-3-waits-on-an-overloaded-machine.md), and only that of 200 ms still fails.
- **Large batches keep an overload going.** The short queue lasts until nobody has been refused for 250 ms. So, by reading, batches of over 800 fares that come more often stay cut below the shard's rate. [Mended later](../bugs/stops/K49-bursts-keep-a-shard-busy.md).

## A stall is no overload

`leader_killed_holding_5000_transfers…` failed with the rule above: with three followers frozen, the leader took about 800 transfers beyond those in flight, and called itself busy. Before, it had held 256 for each connection.
Refusing shortens nobody's wait while no block is made. So a queue now stands only as of the last block that left transfers behind, and a leader that has made none for 250 ms holds 256 for each connection again. The test is unchanged.

## The scorecard's rows, played again

Once each, with [the client's new rule](believing-busy.md). **On the virtual clock all 27 rows of overload, uneven load, lies and moves are met.** The longest wait under a lie is 335 ms, other riders' p99 beside a flood 51, and a moving account's longest wait 165.

The roomy set-up asks for 32 quiet cores, and had four of a busy Xeon. **No fare went unpaid** under uneven load, moves, `censor` or `busy`, but most waits missed:
548 and 572 ms under those lies (550), 498 beside the flood (58), and 146 for accounts that stay (58). A moving account waited 475 (500).
The overload does not fit four cores, since it offers 100,000 fares a second: 34% of the best rate stayed final before the new rule, and 40% after.

**The drain took 30 s there, against 20.** A shard hands over one step at a time, each of about 400 KB, and waits for governance to confirm it.
Steps of 600 KB raised the longest wait from 380 to 483 ms and p99 from 129 to 173, so the default stays. Steps side by side would change the rules of execution, and were not built.
