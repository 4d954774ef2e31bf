# Measurements

Runs, in full and with their failures. Today's figures are in [the benchmarks](../../docs/benchmarks.md).

| Entry | |
|---|---|
| [weakenings.md](weakenings.md) | whether the tests would notice a weaker safety rule |
| [scorecard.md](scorecard.md) | one command for every target of the main job, and where `6ab2237` stands |
| [side-by-side.md](side-by-side.md) | `9f4af7d` in turn with `6ab2237`: the rest of every run, and the host's part in them |
| [profile-guided.md](profile-guided.md) | a profile-guided build, which was slower until the kernels were left out |
| [earlier-figures.md](earlier-figures.md) | the benchmarks of code before `6ab2237`, with plots and yardsticks |
| [governance-on-real-processes.md](governance-on-real-processes.md) | moves, replacements and drains under load and faults |
| [separate-machines.md](separate-machines.md) | the network on separate machines |
| [four-sites.md](four-sites.md) | seven servers in four sites: waits, lost sites, power cuts, and the highest rate |
| [large-shards.md](large-shards.md) | shards of 6,250,000 wallets for eleven minutes: memory and disk |
| [two-liars.md](two-liars.md) | an independent attempt to stop a shard or governance with two liars: what was run, and what broke |
| [independent-check.md](independent-check.md) | earlier runs of the check from outside, and every change to it |
| [soak.md](soak.md) | faults on all 343 processes, and a long run under load |
| [price-of-format-2.md](price-of-format-2.md) | what the fixes of formats 2 to 4 cost at rush hour |
| [campaigns.md](campaigns.md) | every campaign of the simulator, and how soon it finds known bugs again |
| [both-machines.md](both-machines.md) | `b925749` in turn with `6ab2237`, with IFMA and without: every run |
| [after-pacing.md](after-pacing.md) | `c3ab1202` in turn with `4980a43c`: rush hour on one machine, with faults and without; then busy shards, 75,000,000 wallets and gateways |
| [national-fleet.md](national-fleet.md) | 21 servers in four sites, with 300,000,000 wallets: whether the rate grows with the machines |
| [final.md](final.md) | `abb4ee88` in turn with `6ab2237` and CometBFT |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | `9c9380be` in turn with `4eb78bfe`: what the fixes cost a fare |
| [cost-of-rules-8.md](cost-of-rules-8.md) | whether idempotency keys cost a plain fare anything |
| [paying-twice.md](paying-twice.md) | an independent try at being paid twice, under rules 8 |
| [gates-under-faults.md](gates-under-faults.md) | an independent test of both gates, the refund service and the console |
| [edge-and-answers.md](edge-and-answers.md) | an independent test of proxies, exit codes, tables and exports |
| [rolled-upgrade.md](rolled-upgrade.md) | a network of `054f3004`, rolled and upgraded under load |
| [validators-under-faults.md](validators-under-faults.md) | an independent test of saved changes, restarts and the pacer |
| [history-under-faults.md](history-under-faults.md) | an independent test of the record, the index and the migration |
| [the-edge-under-faults.md](the-edge-under-faults.md) | an independent test of spares, shedding and the one server |
| [control-under-faults.md](control-under-faults.md) | an independent try at spending from a frozen account |
| [the-whole-path-together.md](the-whole-path-together.md) | packed and deployed with all of that, and what binds them |
| [what-checks-each-promise.md](what-checks-each-promise.md) | which test or run stands behind each guarantee |
| [tests-after-sql.md](tests-after-sql.md) | a second reading of the tests that went with the SQL back ends |
| [the-labs-gates.md](the-labs-gates.md) | more gates in the lab, and what they cost |
| [whole-path-on-many-machines.md](whole-path-on-many-machines.md) | 210,000 gates, 28 gateways, 21 servers and two archives, and what they showed |
| [the-gateway-read-and-fuzzed.md](the-gateway-read-and-fuzzed.md) | a second reading of the HTTP server, the fuzzers' runs, and what a gateway costs |
| [round-the-slow-host.md](round-the-slow-host.md) | rush hour on many machines in turn with `32b0f75c`, its phases, and what gave way at 100,000 a second |
| [where-the-time-goes.md](where-the-time-goes.md) | each phase of a fare beside the hardware's limit, on one machine and at full size |
| [what-binds-rush-hour.md](what-binds-rush-hour.md) | each missed target of the validators, and what stands in its way |
| [closing-figures.md](closing-figures.md) | in turn with `054f3004`, CometBFT and the floor: the runs behind the benchmarks |
| [history-at-full-size.md](history-at-full-size.md) | an archive for ten minutes at 100,000 fares a second, quicker statements, and power cuts of a real disk |
| [packed-against-054f3004.md](packed-against-054f3004.md) | why packed validators took more CPU and memory than the release before |
