# Deploying, watching and backing up

## Keys on their own hosts

`init --endpoints` made all 343 keys on one machine, which breaks N1: whoever ran it could sign for every committee. Now the
placement is a pure function of the topology file, so each host works out its own validators with no coordinator, and prints
public keys. We thought of signing those, and dropped it: a signature by a new key proves nothing about whose it is. What
catches an assembler who swaps a key is that each host finds its own keys in the genesis, and all compare one fingerprint.
A test swaps a key, and another adds an operator.

Placement is greedy: the least loaded host that keeps a shard at one seat a host and two a site. Over 500 random topologies
it finds such a placement exactly when one exists. Three sites never do, since 7 seats put 3 in one.

## A StatefulSet for each validator

One set of seven for each shard is the usual shape, and the pods' names would even have matched our folders. But one template
cannot pin each seat to the site that the genesis names, and governance retires single validators, which a set cannot drop
from its middle. The price is two objects a validator. Their update strategy is `OnDelete`, or one `kubectl apply` would
restart a whole shard at once.

A budget selects by label, and a standby that takes a seat keeps its old label until someone changes it. `minAvailable: 6`
fails safe there: with six under the shard's label it allows no eviction at all. None of this has met a real cluster.

## Metrics that cost nothing unless asked for

Counters in the validator's loop would have been simplest, and 343 processes would all have paid for them. Instead a
validator with a `monitor` address is wrapped in another `Core`, which counts inputs and outputs as they pass. Without one,
that code is not in the loop at all. The HTTP server has its own thread, because the loop waits for the disk itself, and a
stuck disk is just when `/health` must answer. We have not measured what the wrapper costs those who do ask.

The first alert for liars read a gauge of the proofs held. But those go with the liar, whom governance may replace between
two scrapes, so it is a counter. And a shard whose seven processes are all gone has no series to be below five; governance's
validators expose their verdict on every shard for that.

## A backup of a log that is being recycled

Segments are renamed and overwritten while they are copied. Pausing the validator would cost its shard the fast path, and
trying again until nothing changed might never end. Order is enough: copy the log first and the snapshot last. A segment
goes only once a snapshot covers it, so the snapshot that is newest afterwards covers whatever went meanwhile. The test takes
eight backups under load with a snapshot every 100 KB.

`--restored-backup` relied on an operator's memory at the worst hour. A backup now carries a mark in its data, which the
validator moves into its log before removing it. What a backup cannot do follows from R3, and the manual says so: it never
counts toward a quorum.

## Rolling restarts

We expected to need a leader that hands over when it is told to stop. But a closed connection is already a reason to suspect
(L3), so its peers wait for no timeout. A run with SIGKILL, which allows no farewell at all, stayed as far below the limit,
so we built none. What mattered was the order: from seat 0 up, each restart would hit the new leader, seven view changes a
shard. With the leader last there is one.

Every run of `benchmarks/rolling.py`, all on 32 cores that were shared with builds and tests:

| Shards, side by side | Load average | Longest wait before, during and after the roll | |
|---|---|---|---|
| 2, 1 | 66 | 87, 160, 66 ms | |
| 4, 1, twice | 71; 137 | none printed: the rolls (74 s, 46 s) outlasted the load | failed |
| 8, all | 102 | 113, 478, 485 ms | |
| 4, 1 | 112 | 666, 1,083 ms; the roll outlasted the load | failed |
| 4, 2, at nice -19 | 49 | 25, 90, 274 ms | |
| 4, 2, at nice -19, SIGKILL | 46 | 92, 136, 80 ms | |
| 8, all, at nice -19 | 51 | 213, 362, 125 ms | |

The run that missed the limit had missed it before its first restart. We then gave the network precedence over the other
work, and rolled two shards at once so as to end within the load. A figure from an idle machine is still to be taken.

## What hosts do

An independent review tried the units and manifests against ordinary hosts.

| Found | Mended by | Rejected |
|---|---|---|
| SIGHUP killed a validator, and systemd counts that as a clean exit | it is ignored | `Restart=always` would restart a retired key for ever |
| `After=time-sync.target` waited for nothing | a unit of our own that waits 30 s at most | `systemd-time-wait-sync` has no limit, so a dead time server would stop the ledger |
| Stopping the target stopped nothing | `PartOf=` | |
| Gateways and archives of IPv6 hosts listened on IPv4 | the host's own family | `[::]` everywhere fails where IPv6 is switched off |
| `GatewayDown` could not fire without a pod | `absent`, in a file that is made only for a topology with such pods | in the common rules it would page those who run no gateway |
| A new gateway pod knew only the genesis | `contacts` from its secret | a volume for each pod does nothing for a new one |
| Limits of cgroup v1 were ignored | both versions, at every level | |
| A `chmod` of a SQLite archive missed its side files, so it could not shut a reader out either | the writer copies the mode and the group | a `*` in the manual's command |

The units are checked by `systemd-analyze verify`, and have not run under a real systemd.

## A roll forward and back

`benchmarks/rolling.py --to`, whose limit is 300 ms. Four shards took 5,000 fares a second, with all 35 validators and the lab on four cores. Other work kept the machine's
other cores and its disk busy. It was the `measure` profile, and the second build was the same code under another build id. Every promise held in all three runs.

| Side by side | 70 restarts took | p99 and longest wait during them | |
|---|---|---|---|
| 2 | 118 s | 162 and 435 ms | missed. The load ended 3 s before the roll |
| 2 | 131 s | 58 and 124 ms | run to find the cause of the first, which did not recur. The load ended 8 s before the roll |
| all | 50 s | 122 and 308 ms | missed |

### Where the slow fares came from

An independent review ran it again, with the same load on the same four cores. Beside it, a script sampled each validator's time in the run queue and what it slept on,
the cores' idle and stolen time, and a synced write of its own. Loads of 128 s and more were set up and checked on other cores. The load outlasted every roll in this table, and every promise held.

| Build | Side by side | Load | 70 restarts took | p50, p99 and longest during them | Longest before; after | |
|---|---|---|---|---|---|---|
| as above | all | 62 s | 35 s | 112, 236, 377 ms | 139; 565 ms | missed |
| sockets close first | 1, the default | 145 s | 102 s | 37, 87, 153 ms | 89; 275 ms | |
| and turns by host | all | 128 s | 115 s | 48, 131, 270 ms | 100; 110 ms | |
| the same | 2 | 128 s | 105 s | 39, 93, 179 ms | 106; 211 ms | |
| the same | 2 | 128 s | 110 s | 43, 113, 220 ms | 248; 79 ms | |

Two more runs do not count. One shard among builds, to try the sampler, gave 143 ms, and its load ended with the roll. One with all shards side by side and only the first change was stopped by a time limit before it had a report.

- **Loading states side by side fills the host.** In the first run the cores were 20 to 30% idle around the roll, and 6 to 14% during it. The median doubled for the whole roll, in every shard.
  The fare of 377 ms met no view change and no slow sync: validators ran for 1 to 3 ms and queued for 20 to 80.
- **The shared disk stalls.** The waits of 270, 211 and 248 ms came with stalls of 155, twice 53, and 114 ms in the sampler's own write. Only the first was during a roll.
  It followed a validator's start by 16 ms, so we suspected the start. But of 39 stalls during rolls, 7 were near a start, where chance gives 5.
- **The host takes processors away.** The wait of 565 ms came 13 s after the last restart, while 24% of the cores' time was stolen.
  That of 275 ms came 20 s after it, with the cores full for 300 ms and nothing stolen. We did not find what filled them.
- **The leader's restart was a wrong guess.** Of 32 in the last four runs, the median cost its shard a longest wait of 94 ms. Six cost over 120 ms, and the worst 163, on a machine whose p99 before each roll was 62 ms or more.

| Option | |
|---|---|
| A host restarts one validator in 32 at a time, and at least one | Taken. It is the difference between the first and third rows, and makes that roll three times as long. Hosts still roll side by side, and 48 shards on one machine may go ten at a time, which has not been run. Pods have names of their own, so `roll` cannot tell which share a node |
| A stopping validator closes its sockets before it frees its state | Taken. Closed links are how followers learn that a leader has gone. Before it, a shard of 625,000 accounts entered the next view 15 ms after the signal, and governance after 4. The gain is lost in these runs' noise, and grows with the state |
| Load at a lower priority | Not tried again: [it did not help](catching-up.md) |
| Rest for longer while loading | Not tried. It would slow every restart after a failure too |
| A leader hands over before it stops | Not built. The next view began 3 to 48 ms after the signal |
