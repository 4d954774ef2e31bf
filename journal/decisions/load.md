# Offering 60,000 fares a second from the machine that serves them

**Problem.** The load shares 32 cores with 343 validators. Whatever it burns is taken from them, and whenever it is
late, the waits blame the ledger.

**Chosen.** A few threads, each with one client on a runtime of its own and its own shards, so that a block's
certificate (about 180 µs) is verified once. No task per fare. Transfers are signed before the clock starts and only
the 64-byte signatures are kept; at rush hour, deriving the keys and signing took 3 s each. Read tokens are kept only
for clients that the trace shows will read. In the first full-size run the gates cost 27 µs a transfer, the record
included, against 471 µs for the validators. The report always says how late the taps went out.

**What that figure then showed.**

- *A fair scheduler is unfair to gates.* In that run the validators saturated the machine, and 1% of the taps went out
  2.4 s late from threads that were only a third busy: each was one of some 200 runnable threads. The gates now ask
  for a higher priority, which only root gets. It does not help against programs of other login sessions, which Linux
  weighs as groups; so the report also says how many cores other programs took.
- *The lab lost fares by itself.* After such a stall, a thread handed over its whole backlog at once, the client's
  inbox overflowed, and 244,000 requests ended as "too many operations". Bursts now go in pieces.
- *Wrong guess: small pieces.* With 256 taps a piece, 1% of the taps were 25 s late on a crowded machine, since a busy
  client seldom yields the thread. With 16,384 it was 1.4 s, on a machine nearly as crowded.
- *Wrong guess: threads by rate alone.* One thread for 10,000 fares a second was 70% busy with 48 shards, because
  certificates come by the block, not by the fare. The number of threads now counts shards too.

**Faults at once.** Killing through the supervisor waits for each process to be reaped, so the injector signals first
and reaps later: 49 leaders were killed within 1.3 ms, paused within 0.3 ms and isolated within 1.1 ms. Restarting 49
took 250 to 560 ms while the supervisor spawned them one at a time; it no longer does.

**Not tried.** Signing during the run, which would need no memory but one to two cores at rush hour (worked out from
the times above); and passing reads to the thread that owns their shard, to save a certificate each.

## The lab in detail

[The manual](../../docs/lab.md) names every option, fault and field. This is exactly what each does, and where a figure errs.

So that one disk holds them all, a large network takes its snapshots more often than the default: its logs get a third of the free space.

### What a run does

1. **Prepares.** It makes the network, starts it, derives the clients' keys and signs the first four million transfers; a longer run
   signs the rest as it goes, that far ahead. A card signs, not the gate, so none of this is in the waits or in `cpu_us_per_transfer.clients`. Each transfer expires about 30 s
   after its scheduled tap.
2. **Offers load, open loop.** A tap goes out on schedule, whatever became of the earlier ones. The client library
   retries for `--patience-ms` (35 s), except that it passes on a shard's "busy" after
   `--busy-patience-ms` (1 s), if more than the leader's word backs it (M4).
   Unlike a real gate, it does not give up on a shard that governance has marked as stalled.
3. **Applies the faults**, and meanwhile **observes**: one verified copy of every shard's final blocks, from a healthy
   follower, and each validator's final hashes and status once a second.
   In a run with a `retire` row the observer is also the validators' archive (N3), so that a shard's last blocks are
   recorded before they stop.
4. **Closes.** When the last request has ended, it undoes the faults that are left, pauses governance's policy,
   waits for its orders to be carried out and for the validators to recover,
   resends every pay whose outcome is unknown, and waits for the last credits. Then it verifies a snapshot of each shard
   and records the balance of every account that the workload names or that has moved, and of up to 10,000 others.
5. **Checks and reports.**

A few threads play all the gates. Each has one client and, where there are shards enough, its own shards. By default a
thread verifies a certificate once and every Merkle path; `--verify-each` verifies the certificate for every fare, as
separate gates would. The gates do not check the cards' signatures. A thread sends what is due at most once in
`--tick-us` (1 ms), so taps that fall in one tick for one shard share a packet, and their wait for the tick counts.

Real gates have processors of their own. So when it runs as root on Linux, the lab gives its gates, its observer and its
faults a higher scheduling priority than the validators (`lab.had_precedence`). Without that, a saturated machine sends
the taps late; the waits still include it, and the report says by how much.

### Through gateways

`--gateways N` starts that many `ridgeline gateway` processes, and the gates pay and read through them. Each gateway has `--gates` connections (4,167).
They use plain HTTP and share one token. With `--https` they use TLS, with an ECDSA certificate and no resumed sessions, and each has a [credential](../../docs/credentials.md) of its own.

A gate serves one rider at a time, verifies each answer, and fetches the committees that it lacks. After `unknown` it sends the same bytes again,
50 ms later at first and 1 s at most or when `Retry-After` says, for as long as its patience lasts. A rider who finds no free gate within `--walk-away-ms` (5 s) leaves, and that fare is `unknown`.

Each gate has a spare gateway, in another site if there is one. It turns to that when its connection breaks (`lab.reconnections`); in a run without faults, that makes the run void.

With `--spare-after-ms`, gates fail over as [real ones](../../docs/gates.md) do. That is 150 ms in a run whose faults hit a gateway, and otherwise off. A gate then keeps a connection to its spare, and asks it too after that much silence, or after an
`unknown` without `Retry-After`. It stays with whichever answers first (`lab.failovers`), and pays the round trips between the two sites, until its own gateway wins such a race, or answers when the gate asks after it, every 5 to 15 s.
If `ulimit -n` does not allow two connections for each gate, the run warns, and a spare is dialled when it is needed.

The closing resends go straight to the validators. A gateway is told to use one core, unless `RIDGELINE_GATEWAY_CORES` is set.

### Archives, and a crowded host

`--archives N` runs that many `ridgeline archive` processes in the first site, each with a SQLite database, and the validators keep their blocks for them.
The lab reads their heights ten times a second. After the load it gives them a minute to catch up.

`--noise N` runs N busy loops for each core while load is offered. They have the priority of the validators and gateways, and stand for a host's other tenants.

### Workloads

The built-in traffic is `--rate` fares a second arriving at random (Poisson), of 100 to 400 units, from wallets chosen
evenly to merchants chosen by Zipf's law (s = 1). One rider in 50 reads a balance 100 ms after tapping: half of them
their own, half the merchant's. `--seed` fixes it, and each `--then 50000:60` adds a step of so many fares a second, for so many seconds.

### Cards

With `--cards`, every account opens with a [card](../../docs/payments.md) that may spend 20,000 units a day, and each built-in fare is a card's debit.
An account then takes about four times the memory. With `"cards": true` in `genesis.json`, a trace can have these rows too. Reports count each as a pay, and `resend` repeats it.
`--network` takes neither.

| `op` | Who signs | What |
|---|---|---|
| `debit` | the latest card of `from`, closed or not | pays `to` |
| `split` | the same | two legs: a third goes to the account after `to` |
| `hold` | the same | reserves the amount for `to`, whose own key is the hold's |
| `capture` | the payee of the latest hold of `from` | takes the amount, and closes the hold |
| `close`, `issue` | `from` | closes its latest card; authorizes a new one |

### Keys and refunds

With `--keys`, each built-in fare has an [idempotency key](../../docs/paying-once.md). One in four is an earlier one that is signed anew or refunded, half of those while it is still under way.
A trace can have these rows, with cards or without. Reports count each as a pay, and a repeat as `denied`.

| `op` | Who signs | What |
|---|---|---|
| `order` | `from`, or its latest card if there are cards | pays `to` under a new key |
| `reorder` | `from` | its latest order again, under the same key, with this amount |
| `refund` | the payee of the latest `pay` or `order` of `from` | refunds the amount. The same amount twice is a repeat |

### Realistic days

`day` writes a workload folder from a seed. `--rate` is the riders' fares in the busiest second; the rest comes on top.

| | |
|---|---|
| Riders | two rush hours, a lull of about a quarter of the peak, and trains that empty at once. A tenth of the wallets make over half of the rides |
| Events | for a few seconds, one merchant takes 30 to 80% of the fares |
| Hot payers | for a few seconds, one merchant pays out up to 2,000 transfers a second |
| Top-ups, resends, polls | 3 top-ups for every 100 fares, each polled for; 1 resend; 2 reads. Ten merchants read their balances every second |
| With `--cards` | of ten rides, four are a card's debit, one a split fare, and three a hold that is captured within 5 s, one in 50 twice at once. One ride in 200 loses its card: it is closed, tapped by its finder, and replaced |
| Faults | every 10 to 30 s, each shard has one or two at once for 1 to 5 s: crashes, reboots, lost and corrupt disks, pauses, cuts, delays, slow disks, throttles, wrong clocks and every lie |
| Commands | one replacement for every eight shards, in the first half of the day; a move every 40 s |

### Distances

`--rtt-ms` adds one round trip to every link. `--sites FILE` gives one for each pair of up to seven sites:

A site is no distance from itself, unless a row says so. Sites are numbered from 0 as the file names them, and everyone is dealt round
them: of `n` sites, seat `s` of every shard is in site `s % n`, and likewise standbys, gateways and the gates' wallets. So with four
sites, `kill,all,0+4,` loses the first. The observer is in the first. `setup.rtt_ms` is the longest round trip.

### Faults

`shard` is a number from 0, `gov`, or `all` (with governance). Rows about one shard apply in order, and rows about different shards at
the same time; a command concerns governance too. A row that starts over 250 ms late is a warning.

With `gateways` as its `shard`, a row hits the gateways that it numbers, from 0 to 63: `10000,kill,gateways,0+4,`. They take `kill`, `restart`, `pause`, `resume`, `isolate` and `heal`.
`isolate` stops the process, as `pause` does, so it shows the gates' side of a cut and not the gateway's.

| `validators` | Whom it means |
|---|---|
| `leader` | that of the shard's latest final certificate. If it is already down, `kill` and `pause` wait up to 3 s for the next |
| `follower` | a healthy one, drawn by the seed; one whose disk was saved comes first |
| `0+3` | those seats |
| `faulted` | those hit earlier and not yet restored. A remedy goes only to those that it can restore: `restart` spares a liar if another is dead |

| `action` | `arg` | What happens |
|---|---|---|
| `kill` | | SIGKILL |
| `restart` | nothing, `reboot`, `empty-disk`, `old-disk`, `corrupt-disk` | killed if it is running, and started on that disk. `reboot` erases its bookmark, as a power cut does. `corrupt-disk` flips up to 16 bits in each file, and one in each page of the newest eight batches |
| `destroy` | | killed and its disk emptied, for good |
| `save-disk` | | keeps the copy that `old-disk` brings back. The validator is paused while the files that it is writing are copied |
| `pause`, `resume` | | SIGSTOP, SIGCONT |
| `isolate` | | each is cut off alone, from clients too. Messages vanish, and no connection closes |
| `split` | | the named ones are cut from the rest of their shard; clients and other shards reach both sides |
| `gag` | | its next fast certificate reaches a client, and from then on no validator hears from it |
| `heal` | | ends those three |
| `delay` | ms; 0 removes it | added to all that it sends |
| `slow-disk` | ms; 0 removes it | a real wait in each sync of its log. Unlike a slow disk, it leaves reads, snapshots and other files fast |
| `throttle` | Mbit/s, from 0.001; 0 removes it | caps what it sends, to validators and clients together, in one queue. Beyond 16 MiB in that queue, frames are dropped |
| `clock` | ms, of either sign; 0 removes it | added to the calendar clock that the validator is given |
| `lie` | `equivocate`, `withhold`, `censor`, `bad-state`, `forge-credit`, `forge-payment`, `stale-read`, `slander`, `random`; `honest` stops | with its real key; two liars of a shard collude. `slander` tells governance that every honest peer is gone and every shard is stalled, slow and overloaded |
| | `starve`, `busy`, `junk`, `hold-slices`, `mute` | these sign nothing false. The first three serve only the fares that followers forward: `starve` ignores the others, `busy` tells every payer and reader `busy`, and a `junk` leader fills its blocks with 10,000 transfers a second that cannot pay. `hold-slices` sends no slices. `mute` sends heartbeats, and never votes or proposes |
| `replace` | | governance gives the seat to a standby |
| `move` | a percentage, or `25>3` | governance moves that share of the shard's buckets away, or to shard 3 |
| `add-shard` | | governance makes the next shard out of standbys; `shard` is `gov` |
| `drain`, `refill`, `retire` | | as `ridgeline admin` does |
| `rescue` | | `validators` are the survivors; empty means all that are not dead |
| `forge` | `forged`, `under-signed`, `replayed` | a command to drain the shard that lacks one true signature, or the last command again |
| `await` | see below | holds the later rows back until it is so, and puts them off by as long. Void after 180 s |
| `stop` | | no more load is offered |

From `move` on, `validators` is empty. The lab signs commands with the network's operator keys, and sends them in order
from a thread of its own, so that one which has to wait holds no fault up. It tries a refused one again for two minutes,
and then the run is void. Besides `--standbys`, a run starts one standby for each seat of a `replace`, seven for each
`add-shard` and four for each `rescue`. Governance acts unprompted as well, and may take those for a dead seat;
`--policy NAME=VALUE` changes [its policy](../../docs/runbooks.md#the-policy), and `--policy paused=true` stops it. A seat means
whoever has it now, except that `faulted` and the remedies still find a validator that was replaced after it was hit.

| `await` | Until |
|---|---|
| `decided`, `done` | governance has decided on every command so far; and nothing of any decision is left to do |
| `stalled`, `well` | governance has marked the shard as stalled; it finalizes, and could be given buckets |
| `whole` | none of its seats is faulted, and all seven have signed a new certificate |
| `empty`, `full` | it holds no bucket; it holds some |
| `ordered`, `handed-over`, `taken-over`, `named` | the steps of a move: ordered out of this shard, sent by it, received by it, in the directory. `ordered` holds only while the step is under way, so it can be missed unless the shard is held up |
| `forwarded` | since the latest `move`, `drain` or `retire`, a credit has reached this shard for a bucket that it had handed over |

Delays, cuts, slow disks, throttles and lies outlast a restart. They need the same node run inside the lab's own binary, behind a wrapper that
the run steers; only validators that such a row might hit are wrapped. `--rtt-ms` and `--sites` wrap them all, and delay every link,
clients' included. A leader that already has fares for its next block takes further ones in at its next turn, once their delay is over. It reads its sockets every 3 ms meanwhile, so a fare waits about 1 ms longer than on a real network. A wrapper's timers round up to the millisecond. `setup.build` is `ridgeline-lab` if any validator was
wrapped and `ridgeline` if none was.

### Reports

| Field | Definition |
|---|---|
| `pays` | distinct transfers and operations, by the first answer that told the outcome. `unknown` is what the clients knew when they gave up; `resent_at_close` is what the closing resends made of those |
| `pays.fast_share`, `cross_shard_share` | of the receipts; of the paid |
| `final_per_s` | distinct receipts obtained while load was offered, over that time |
| `wait_ms` | from the *scheduled* tap to the verified receipt, retries included. Without a receipt it is for ever. Invalid pays are left out |
| `wait_ms.worst_shard_window_p99` | the worst p99 of any payer's shard over the taps of any 5 s |
| `wait_ms_by_op` | the waits of each `op` of the trace that signs something |
| `credit_ms` | of a split, its first leg's: from the receipt until the observer saw a final block of the payee's shard apply the credit; 0 within a shard. The observer asks each shard once in as many ms as there are shards, so this errs long by up to that. A credit that has to follow a moved bucket counts only as far as the old owner |
| `wait_ms.window_p99` | for each 5 s: its first second, and the p99 of all its taps |
| `archive_lag_ms` | from a fare's receipt until all archives had its block on disk (`kept`), and until all could find it (`searchable`). It errs long by up to 100 ms |
| `read_ms` | from the scheduled read to the verified answer |
| `sync_ms` | of each sync of a wrapped validator's log under load: from the end of the turn that asked for it until the validator was told. It includes any wait for a processor. When it is long, the disk or the host has set the fares' tail |
| `given_up_ms` | from the scheduled tap until the client gave up, of the pays without a receipt. With `--busy-patience-ms 0`, that is how soon they are told `busy` |
| `restarts` | for each validator that a row restarted: `started_ms`, and `vote_ms` from then until the observer saw its signature in the final certificate of a later block |
| `written_bytes_per_transfer` | what the validators sent to their disks from the first tap to the last answer, for each receipt |
| `busy_cores` | second by second: of the `validators`, the `gateways`, the `archives`, the `lab` and the whole `machine`. `steal` is what its host withheld |
| `cpu_us_per_transfer` | user and system time from the first tap to the last answer, for each receipt. `validators` includes killed processes, and serving the observer; `gateways` and `archives` are their processes; `clients` is the gates' threads, writing the record included |
| `rss_bytes` | `validators`: each one's peak, summed. `largest_validator` and `lab`: one process's peak |
| `closing_pss_bytes` | the validators' proportional set size as the load ended. It counts the program that they share once, where `rss_bytes` counts it for each. It is no peak |
| `footprints` | every 5 s: the running validators' `rss_bytes` and `disk_bytes`, summed and of the largest, and `lab_rss_bytes` |
| `view_changes` | as shown by final certificates, before the faults were undone |
| `buckets_moved`, `seats_replaced` | by command or unprompted, up to the closing audit |
| `governance` | each decision, with when it was made and done; each newcomer, with when it was seated and first signed; who holds how many buckets at the close |
| `governance.wait_ms` | of the taps while buckets were moving: `moving` of the payers whose bucket moved in the run, `others` of the rest. `usual` is of all other taps |
| `lab` | the lab's own part in the waits: how late it sent taps, and how busy its threads were. The report warns when either is high |
| `faults` | whom each row hit, and when it began and ended |
| `verdict`, `violations`, `void`, `warnings`, `checked` | the ruling, the reasons, and how much was checked |

### The virtual clock

A shard's second of rush hour takes about half a second.

| | The model |
|---|---|
| A link | half its round trip, up to 0.4 ms more, and an exponential delay with a mean of `--jitter-ms` (0). In order |
| A sync | `--sync-ms` (1), give or take a quarter. The validator does nothing meanwhile, unless its syncs usually take 3 ms or more |
| A turn of a validator | 20 µs; 10 for each packet in or out, and for each signature checked; 60 for each kilobyte logged |
| Processors | one for each validator, or a queue for `--cores N` that all share. Packed rush hour has about 2 for every 3 shards |
| Clients | `--gateways` (12), each linked to every shard, with 10 µs for each signature checked. With `--as-gateways` they shed load and choose their ballots as `ridgeline gateway` does |

It prints the waits, reads, credits and view changes under the names of `report.json`, the time from each restart to the first vote, and the packets, checks and syncs
for each fare. `window_entries` in its JSON is how many entries leaders let await their votes: the `least`, the `median` and the `most`. `--from-ms` leaves out the start of the load, and `--trace` tells what happened. The exit codes are those of `run`.

It plays at most 16 shards, and of the cues only `decided`, `done`, `stalled`, `empty` and `full`. Starting a process, replaying its log and saving a snapshot
take no time, and `view_changes` also counts views in which nothing became final. So it compares designs and holds bounds in CI; published figures come from real processes.

### Parts

`--rate` is that of all parts together. Each also observes and audits its share of the shards, for which it first waits until the other parts'
patience has run out. Each part writes its own `requests.csv`, and only `merge` checks.
With `--openings net/openings` it reads the opening balances and derives only 100,000 wallets' keys, which saves minutes on a large network.
