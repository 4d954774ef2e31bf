# Measuring the whole path

**The problem.** The published waits came from threads that talk straight to validators. The lab's gateways spoke plain HTTP under one token, could not be hit by a fault, and had no archive behind them.
A rider queued for a free gate for ever, so an overload showed as waits of over a minute that nobody would stand through.

**What was built** is in [the lab's page](../../docs/lab.md). `86fa36b7` is `054f3004` with only that change, so it stands for the last release when a run needs the new options.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who makes the credentials? | link the gateway's crate; run `ridgeline credential` | the command. Wrapped validators run inside the lab's program, which should not grow by a gateway and an archive |
| When does a gate ask its spare? | always after 200 ms; only if the run says so | by default only in a run whose faults hit a gateway. A hedge doubles the requests of an overload, so older scripts would have measured something else. The set-up `deployed` always hedges |
| Is the spare connected beforehand? | yes; on demand | on demand, with the round trips of TCP and TLS added. A process may open 20,000 files here. That errs long |
| What is `isolate` for a gateway? | cut its links in every validator's wrapper; stop the process | stop it. Its gates cannot tell the two apart. What a gateway does while it is cut off from validators is not shown |
| How is an archive's lag read? | query its database; ask its metrics | metrics, ten times a second, so that the lab knows no engine. `kept` and `searchable` read one gauge, since today's archive writes a block and its index together |
| Where does the noise run? | threads of the lab; a process | a process, or it would count as the lab's own CPU |

## What it first showed

16 shards at 1,250 fares a second in the four sites, 3,000 gates for each of four gateways of one core, and two SQLite archives. Seats 0 and 4 and gateway 0 were cut off from the 5th second to the 15th of 30.
Three runs each of `86fa36b7` and `68d6fbe2`, in turn, on a quiet EPYC of 32 cores without IFMA.

**Five of the six runs were void: the lab ran out of files.** The guess was that only the lost site's 3,000 gates would call a spare. But it takes about 7,000 at once to use up the files, so gates of the other sites must have waited 200 ms too.
The likely cause was not traced: a gateway takes 145 µs a fare, so with a third more load it needs all of its one core, and each hedge then adds a handshake and a request to the others. The scorecard now has 2,000 gates for each gateway, so that all may call a spare.

The one whole run, of `68d6fbe2`, passed the checker with every fare paid:

| | |
|---|---|
| Waits, ms: median; p99; longest | 102; 837; 1,778 |
| Gates that went to their spare | 5,531, where 3,000 had to |
| CPU a fare, µs: validators; gateways; both archives; gates | 424; 145; 96; 141 |
| Until both archives had a fare: median; p99 | 21 s; 50 s |
| Busy cores; steal | 16.3; 0.12 |

So the target of 500 ms is missed by a factor of 3.6, with half of the machine idle, and the archives cannot follow a third of rush hour.

A small run, of two shards, showed one more thing. With seats 0 and 4 cut off for 3 s, the archives' lag rose to 3.4 s. They seem to wait for the validator that they follow, and not to turn to another.

## With a spare that is kept connected

The lab's gates hedged worse than a real gate may. Each hedge dialled and shook hands, and closed the loser's connection, so the next one dialled again. A gate also stayed with a far gateway for good.
They now do [what the real gates do](../../docs/gates.md): they keep both connections, hedge after 150 ms, let the loser's answer drain, and go home once home answers. A gate has two connections at most, so no run was void.

The same 16 shards and sites, with 2,000 gates for each gateway, HTTPS and **no archives**. The fault lasts from the 5th second to the 15th of 20. Three runs on 32 EPYC cores without IFMA, `--profile measure`; the old build was not run beside them.
All nine paid every fare and passed the checker. In the third of each row the host withheld its processors for 341 s in all, against 5 and 25.

| | p99, ms | The longest wait | Gates that went to their spare |
|---|---|---|---|
| the site's validators and its gateway, one core a gateway | 331; 194; 1,790 | 768; 342; 2,211 | 2,213; 2,120; 6,723 |
| the same, two cores a gateway | 166; 166; 959 | 314; 350; 1,366 | 2,086; 2,094; 5,687 |
| its validators alone, one core | 111; 115; 668 | 300; 294; 998 | 91; 87; 725 |

- **No fare over 500 ms holds with two cores a gateway on a calm host,** and in one of two runs with one. A fare costs a gateway 150 to 160 µs, and three gateways must carry 6,700 a second each, which is all of one core.
- **The worst moment is the return, and not the loss.** In every run with a lost gateway that missed, the slowest second came after the 15th. The likely cause is that all 2,000 gates go home as soon as it has answered their old fares, while it is still catching up. Hedges then add to what is late. Gates [now go home one by one](../measurements/the-edge-under-faults.md#the-waits-when-a-gateway-returns), but that is not shown to be the cause.
- **The validators' loss misses its 75 and 200 ms.** p99 was already 91 to 97 before the fault. In the second of the fault and the one before it was 200 to 220. A client moves its fares as soon as three seats name the new view, and that was not changed.
