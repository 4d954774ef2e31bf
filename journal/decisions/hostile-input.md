# Fuzzing, the model of epochs, and sieges

What they found is in [bugs.md](../bugs/bugs.md). This is why they are built as they are, and how much has been run.

## Fuzzing (`make fuzz`)

**The problem.** Noise never gets past a signature or a checksum, so a fuzzer that is given bytes tests little but the
decoder. And "does not panic" misses the worse fault: accepting what is false.

**What we did.** The seeds are what seven real validators sent and wrote in one short life, so they follow every change of
format, and that life is also the truth: whatever verifies must be found in it. Where bytes would not get through, the
input is a series of choices instead: moves of two liars with real keys, pages moved about on a disk, operators' commands.

| Target | What must hold | Runs | Seconds |
|---|---|---|---|
| `wire` | messages, log records, the genesis, governance's state, checkpoints and parcels have one encoding | 16,208,743 | 360 |
| `text` | addresses and tokens print as they parse; a saved receipt that verifies is true | 3,101,587 | 120 |
| `opening` | only the genesis's accounts open a shard | 100,440 | 120 |
| `log` | only what was written is read back, and the next write is the newest | 2,733,679 | 600 |
| `snapshot` | one that is accepted gives the true state | 2,170,533 | 360 |
| `proofs` | a receipt, reading, slice, page of successions, bulletin, checkpoint or Merkle proof that verifies is true | 15,731,539 | 360 |
| `session` | a client hands on only true receipts and readings | 18,513,008 | 600 |
| `signatures` | both verifiers agree, singly and in batches | 10,023 | 90 |
| `liars` | five validators and two liars: no fork, no spin, no final forgery, no honest leader blamed for one, and they go on afterwards | 28,802 | 840 |
| `government` | money adds up, no fare runs twice, and every move ends | 6,368 | 720 |

Each had one core of a busy machine. None found a fault. To see that `liars` can, we made the real code ignore tails
(S5): its fourth input gave two final blocks. The last three are slow, so theirs are small samples; `liars` was still
reaching new code when it stopped, and `government` plays no rescue. At `524a0e4` each ran for 120 s more, and found nothing.

After the review's changes of format, each ran for another 120 s, and found nothing. That was 5,556 runs of `liars` and 800 of
`government`. No seed holds a retired shard, or a header that depends on another shard.

On `6f2605d`, with format 2, each ran for 300 s and found nothing. That was 14,118 runs of `liars` and 2,349 of `government`. The gateway passed all of its 2,474 cases.

### The messages of format 2

The targets had fallen behind again. Many of the [new kinds](format-2.md) of message, order and record had no seed, and no move made them.

- `wire` now has a seed of every kind of message, request, reply, log record, entry, change, order and confirmation.
  `every_kind_has_a_seed` asks the decoders which kinds there are, so it fails when one is added without a seed.
- `proofs` holds previews to the truth, and checks that none passes for a slice.
- In `liars`, the liars also play with clocks, attestations, snapshots and backfills, and speak as two of governance.
  Validators save snapshots, drop what an archive has signed for, and reboot in doubt. One may lose its disk.
  Progress is asked as before, but only if that one has rejoined, and after operators have vouched for the disks in doubt (R6).
- `government` also plays stalled shards, leaps of time, rescues, `go-on-without`, previews and a standby's attestations.

We counted what the inputs reached. Validators in `liars` held musters, installed snapshots, asked for bases and backfilled.
Blocks in `government` held every kind of order, previews, closings and the first blocks after rescues.

These runs were on the code of `346ba74`, on 2027-01-02. Each had at most one core of an overloaded machine. None found a fault.

| Target | Runs | Seconds |
|---|---|---|
| `wire` | 5,271,327 | 240 |
| `text` | 2,349,326 | 240 |
| `opening` | 150,445 | 240 |
| `log` | 476,594 | 240 |
| `snapshot` | 665,595 | 240 |
| `proofs` | 5,079,981 | 240 |
| `session` | 6,009,457 | 240 |
| `signatures` | 18,868 | 240 |
| `liars` | 2,414 | 900 |
| `government` | 4,821 | 900 |
| the gateway, with `FUZZ="-n 200"` | 4,276 | 66 |

On `8f2a091`, which reads the log in another way, `log` had 438,605 more runs and `snapshot` 584,652, in 150 s each. `liars` and `government`
played the inputs that they had kept. None found a fault.

The samples of `liars` and `government` are small, and both were still reaching new code. No key leaves the shard in `liars`, so nobody there asks
for a word about old keys, or logs a warrant. No target runs governance's own validators, or the archive's follower. `snapshot` and `session` know no rescue and no change of keys.

## The model of epochs and restarts

[A proof](proof.md) has since replaced this bounded model.

We extended the solver's model rather than search the states of the real `VotingState`: five honest validators over two
epochs of three views looked too many to enumerate, though we did not try. A restart is a second process with the same key,
which begins on an earlier state of the first and may sign only as R2 or R3 allow. That covers empty and old disks alike,
and lets both sign in one view, which a model that merely resets a validator cannot.

All 11 weakenings fork within 3 s each. The real rules do not, with two epochs of 3 views and 2 blocks (25 s), of 4 views and 2 blocks (264 s), or of 3 views and 3 blocks (473 s). It has one restart, between two
views, and the same committee in both epochs; a change of seat and a rescue are not in it.

## Sieges (`crates/lab/tests/runs/{floods,machines}.rs`)

Twenty-one processes at 500 fares a second, with the lab's checker. Failing syncs and jumping clocks come from a preloaded
library, so nothing of them is in `ridgeline`. Overriding `fsync` there would not do: the store syncs by a raw system call,
so the library has the kernel fail it, with a seccomp filter.

One run each, in a debug build on a machine that was otherwise nearly full. Every fare was paid and no promise broken:

| | Fares | p99 |
|---|---|---|
| 1.9 million forged fares, 5.1 million reads, 1.6 million resends, 16 million listings and snapshots, and 15,788 half-open connections, in 12 s or so | 5,116 | 70 ms |
| two members and a neighbour send 11 million future views, forgeries and requests for snapshots | 5,116 | 121 ms |
| four validators' syncs fail, two of them leaders | 6,068 | 29 ms |
| a leader's disk fills up | 7,536 | 30 ms |
| bits flip in a snapshot, in a log, and in both | 7,536 | 34 ms |
| two clocks jump an hour each way; then all seven by 3 s, and back an hour | 7,536 | 327 ms |

No validator took more than 84 MB under the floods.

**What is still open to abuse.** Allowances are by connection and by key, so their sum grows with the attackers: each
validator of any shard can have two frames of 16 MB half-sent to us, and an access key can open 64 connections,
each with its own share of reads. It was thousands when this was measured (security-4). The remedy is to revoke the key.

## Dependencies (`make licences`)

Every licence is permissive, also since `tokio-postgres` replaced `postgres`. At `d2e97d9`, none of the RustSec advisories of 2026-08-20 applied to `Cargo.lock`.
It has gained no package since. Later advisories have not been checked.
