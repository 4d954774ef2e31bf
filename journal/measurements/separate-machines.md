# On separate machines

**Problem.** On one machine a killed process keeps its page cache, no packet is lost, and every validator shares one
disk. So we ran the faults, rush hour and a rising load on virtual machines. Every run passed the checker.

| Target | Result | |
|---|---|---|
| The promises hold through power cuts, one-way cuts, packet loss and destroyed machines | three runs, 1.9 million fares, no violation; it recovered every time | met |
| Rush hour 20 ms apart, p99 ≤ 100 ms | 152, 158, 137 ms | **missed** |
| The same with one validator silent in every shard | 172, 172, 167 ms | **missed** |
| A site lost at peak, no fare over 1 s | at most 747, 829, 877 ms while it is away | met |
| The same, when that site comes back | at most 2,236, 1,623, 1,411 ms | **missed** |
| The highest rate grows 85% as fast as the machines | with cores in place of machines, from 12 to 48 shards: 75% for the rate held with no fare over 1 s; 104% for the most that became final | **missed** by the first, met by the second; one run each |

## The machines

AMD EPYC virtual machines with AVX-512 IFMA (checked on six of them), 4 GB a core, about 2 ms apart, and a plain
`cargo build --release`. We wanted 72 machines and could get 26. That shapes every figure below:

- **They lost time to their hosts.** At rush hour the median server's steal was 3 to 17% and the
  worst one's up to 39%, over 30 s. The fast path waits for the slowest of seven.
- **Their network is a tunnel that runs on their own cores.** The validators used 24 to 29 cores, and the rest of those
  machines 15 to 18 more. Servers and gates were about half busy, the busiest 63%; we had aimed for less.
- **Every pair was 21 ms apart, within a site too.** Each machine delayed all that it sent by 9 ms, and a TCP connect
  then took 21.3 ms at the median. A site is thus only a group of machines that is lost together, and no gate is near
  its leader.

## Faults

Four shards and governance on 14 machines of two cores: seven hold shard 0, and seven hold one seat each of the others.
One more machine offers 5,000 fares a second with `--verify-each`. `snapshot_every_bytes` is 4,000,000, so that a
snapshot is written every few seconds. Each of the three runs was made once.

**Power cuts** (commit `76f9176`, 150 s). A cut kills the processes without closing their connections, and drops what
was not synced. All 748,533 fares were paid, and in 156 restarts no validator took its disk for damaged.

| Cut | Longest wait |
|---|---|
| shard 0's leader, three times in turn | 288, 252, 305 ms |
| a follower; governance's leader | 41; 124 ms |
| the leaders of shards 1 and 2, 2 s apart, so that two seats of four committees were off | 281 ms |
| all of shard 0, for 4 s | 5.2 s |
| all of governance and shards 1 to 3, for 4 s | 6.2 s |
| everything for 3 s, and again 3 s after the restart | 4.9, 5.2 s |
| everything for 3 s, with the disks held to 400 operations a second before | 5.5 s |

What this does not show: these cuts keep direct writes, and the log is written that way. So they try the snapshots and
the restart rules, but would not notice a missing sync of the log, nor a disk that lies. The simulator tears the log.

**The network** (`76f9176`, 132 s; 6 s a fault). Of 660,136 fares, 20,870 ended as `busy`, and the closing resends got a
receipt for each.

| Packets lost | p99 | Longest wait |
|---|---|---|
| from two leaders' machines to the other validators | 301 ms | 416 ms |
| from the other validators to two leaders' machines | 376 ms | 450 ms |
| from two seats of every committee to everybody | 617 ms | 837 ms |
| from three seats of every committee to the other four | no quorum: 17,845 `busy` | 1.8 s, for taps after the cut |
| from shard 0 to all other shards | 28 ms | 43 ms; the run's slowest credit took 7.1 s |
| from all validators to the gates | 6.4 s | 6.4 s; 1.9 s for taps after the cut |
| 1% of all that validators send | 34 ms | 47 ms |
| 5%, with 5% doubled and 5% reordered | 141 ms | 298 ms |
| 20%, for 12 s | p50 about 0.5 s; 3,025 `busy` | 0.8 s, for taps after it |

**Machines destroyed** (`7286c69`, 100 s, 21 ms apart, four standbys). All 500,049 fares were paid, none later than 477 ms.

- At 6 s, a machine with four seats, governance's leader among them. Governance gave all four to standbys, which were
  signing 16 to 18 s after the loss.
- At 22 s, the machine of shard 0's leader, with no standby left. A new machine came up at 81 s with the same key and no
  data. It knew that its disk was lost, and was voting in a new epoch 3.0 s later.

## Rush hour in four sites

Commit `7286c69`. 48 shards, 30,000,000 wallets, 60,000 fares a second, `--verify-each`. The 343 validators are on 11
machines of eight cores, in sites of 3, 3, 3 and 2; no shard has two on a machine or three in a site. The gates have 15
machines, of two cores but for the one that also observes. Each run has all the phases, so each is shorter than the
usual minute. The lost site differs by run, and takes four of the gates' machines with it.

| Waits in ms: p50 / p99 / longest | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0 to 30 s, healthy | 84 / 152 / 616 | 84 / 158 / 552 | 72 / 137 / 589 |
| 30 to 60 s, one follower of every shard paused | 96 / 172 / 562 | 103 / 172 / 500 | 93 / 167 / 589 |
| 70 to 75 s, a site is cut off; other sites' gates | 127 / 412 / 747 | 102 / 451 / 829 | 90 / 585 / 877 |
| 75 to 80 s, it still is | 108 / 183 / 298 | 99 / 145 / 194 | 90 / 128 / 169 |
| 80 to 85 s, it is back | 103 / 894 / 2,236 | 110 / 1,006 / 1,623 | 97 / 581 / 1,411 |
| 85 to 90 s | 71 / 130 / 247 | 73 / 127 / 213 | 66 / 121 / 238 |
| other sites' fares over 1 s | 1,578 | 2,260 | 361 |
| the lost site's fares that ended as `busy` | 32,126 | 23,331 | 34,754 |

**Why 100 ms is missed.** With one silent, a fare takes three round trips, 64 ms, which leaves 36 for the wait for a
block, two syncs and all queues. Steal is not the whole excuse: a run of 12 shards at 15,000 fares a second, on twelve
two-core machines with 1% steal but 60% busy, had p50 77, **p99 106** and at most 169 ms with one silent.

**A site's return is worse than its loss.** We had expected the reverse. Its gates send ten seconds of fares at once,
while its validators catch up. Within 6 s, 15, 16 and 8 shards deposed an honest leader, some of them twice or three
times. The commonest reason in the logs is "much slower than the network", which two rules of L3 give: slow round trips
to the leader, and forwarded fares that come late. We blamed the first, and repeated run 1 without it. Twelve shards
still changed leader, by the second, and 59 fares took over 1 s, the longest 1,101 ms. That one run had less steal (p99
122 ms healthy and 156 with one silent; at most 721 with the site away), so it settles nothing. This is not mended.

In run 1, governance also marked two shards as stalled while the machines were still starting, and cleared both marks
before the load.

## The highest rate

Machines in proportion would have taken 32. In their place the same eleven gave their validators 1, 2 and 4 cores each,
by `taskset`; the tunnel had the rest. The gates verified a certificate once a block, having too few cores to do more.
The load rose every 5 s. One run each, at `7286c69`, with 2 to 21% steal at the median. The table gives the fares that
became final each second, and then the p99 or the share that was refused.

| Offered to each shard | 12 shards, 11 cores | 24 shards, 22 cores | 48 shards, 44 cores |
|---|---|---|---|
| 1,500/s | 17,758/s, p99 153 ms | 35,475/s, 133 ms | 70,906/s, 189 ms |
| 2,250 | 26,927, 173 ms | **53,820**, 154 ms | **107,071**, 209 ms |
| 3,000 | **35,586**, 287 ms | 68,736, 1,513 ms, 71 `busy` | 139,974, 1,117 ms |
| 3,750 | 40,050, 2% `busy` | 76,105, 8% | 162,862, 4% |
| 4,500 | 45,369, 15% | 77,750, 22% | 172,612, 12% |
| 5,250 | 44,693, 21% | 85,354, 26% | 189,255, 18% |

Bold is the last step with no fare over 1 s: 3.0 times as much on four times the cores, or 75%. The steps are a quarter
apart, so that is one step short. The most that became final grew 1.88 and 4.17 times, or 94% and 104%. No step had a
p99 within 100 ms.

**What binds at 48 shards** is the validators' cores. At the top they used 38 of their 44, at 200 µs a fare, and no
process more than 28% of a core. The number of shards does not show yet: at 1,500 fares a second a shard took 0.57, 0.54
and 0.52 cores at 12, 24 and 48 shards, and sent 4.6 to 4.7 MB a second in all three. Much of the cost goes by the block,
of which a shard makes 45 to 60 a second at rush hour: there a fare costs 400 to 470 µs, and each further one about 110.

## 500 shards, on paper

Each shard takes 1,250 fares a second as now, and every stream gets a slice every 700 ms. The unit costs are from
`cargo run --release -p ridgeline-protocol --example slice_costs`, once, on a 32-core machine with IFMA, and from
[links.md](../decisions/links.md). A signature in a batch took 10.8 µs.

| For one shard | Unit cost | 48 shards | 500 shards |
|---|---|---|---|
| slices a second, each way | | 69 | 714 |
| credits in a slice | | 18 | 1.75 |
| slices' certificates: the leader, and a third by each follower (S9) | 227 µs | 0.016 cores | 0.16 |
| the proof of a slice's link, whose tree is built anew each time | 7 µs; 75 µs | 0.001 | 0.05 |
| a turn to send a slice, and one to take it | 58 µs | 0.004 | 0.04 |
| a block's roots over all peers, by all seven, 45 times a second | 10 µs; 106 µs | 0.003 | 0.03 |
| together | | 0.02 | 0.29 |

So a shard would cost about half as much again, and half of that would fall on its leader. That leaves out the slices'
bytes and Merkle paths. Processors would bear it. These come first, by our reading of the code:

1. **The relay's pace.** A leader sends at most five slices each time that it looks (`BURST`), and looks when a block
   becomes final or after 40 ms (`SLACK`). That is 125 to 300 a second, enough for 90 to 210 shards. At 500 a round of
   the streams would take 1.7 to 4 s, and credits as long. After 2.4 s without an acknowledgement a healthy stream counts
   as overdue, and is sent again to another seat, which adds load and links. `BURST` must grow with the shards, or
   `slice_interval_ms` be raised to about 4,000.
2. **The square itself.** 357,000 slices a second would carry 625,000 credits, so slices would no longer save anything.
   Either credits get slower as shards are added, or they go by two hops through a grid, with 44 streams a shard.
3. **Reads.** A reading carries its shard's counts with every peer, 8 KB, and leaves 12 KB in the read token.
4. **Governance** would take 1,750 reports a second, each in its blocks.

## To run it yourself

[`benchmarks/fleet`](four-sites.md) has since taken over these steps.
`hosts.txt` has a host and its site on each line. We drove these steps from a script of our own, and the faults from
the virtual machines' host.

    benchmarks/machines.py seat hosts.txt --shards 48 > endpoints.txt
    ridgeline init --dir net --shards 48 --wallets 30000000 --merchants 9000 --endpoints endpoints.txt --ignore-size

Give each server `net/genesis.json`, `net/openings/` and its own folders of `net/validators/`, and each gate
`genesis.json` and `access.key`. Every run needs a network that is unused.

    ridgeline up --dir net --host NAME                                   # on each server
    benchmarks/machines.py steps load 1250 --shards 48 --seconds 90      # on each gate; then, on gate I of 15:
    ridgeline-lab run --network net --workload load --verify-each --patience-ms 15000 \
        --part I/15 --start-at SECONDS --out part-I
    ridgeline-lab merge --out whole part-*                               # with all the parts on one machine
    benchmarks/machines.py waits whole --seconds 5 --workload load --without 1 2 3 4

`SECONDS` is `date +%s` a minute ahead, and `--without` names the gates of the lost site. For the rising load, give
`steps` the rates `1500 2250 3000 3750 4500 5250` and `--seconds 5`, and the lab `--patience-ms 5000`. For the fault
runs one gate will do: `ridgeline-lab run --network net --out run --wallets 2500000 --seconds 150 --verify-each`.

On Linux these should have the effects that we had from outside; we ran only the first.

| Fault | Command |
|---|---|
| a silent validator | `kill -STOP PID`, then `kill -CONT PID` |
| distance, loss | `tc qdisc add dev eth0 root netem delay 10ms loss 1%` |
| a one-way cut; on both sides, a lost site | `iptables -A OUTPUT -d PEER -j DROP` |
| a power cut | `echo b > /proc/sysrq-trigger` |
| a lost disk | start the validator with an empty `data/` |
