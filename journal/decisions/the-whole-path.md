# Measuring the whole path

**The problem.** The published waits came from threads that talk straight to validators. The lab's gateways spoke plain HTTP under one token, could not be hit by a fault, and had no archive behind them.
A rider queued for a free gate for ever, so an overload showed as waits of over a minute that nobody would stand through.

**What was built** is in [the lab's page](../../docs/lab.md#through-gateways). `86fa36b7` is `054f3004` with only that change, so it stands for the last release when a run needs the new options.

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
