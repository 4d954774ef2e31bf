# What checks each promise

Why each promise of [the guarantees](../../docs/guarantees.md) holds, which tests check it, and how much has been run.

Tests are named by their files: *stories* are in `crates/validator/tests/stories/`, *sieges* in `crates/validator/tests/sieges/`, *runs* in `crates/lab/tests/runs/`,
and *processes* in `crates/cli/tests/processes/`. Every simulated seed is held to all the
[invariants](../../docs/testing.md#the-simulator), and every run of the lab to all five promises, by [the checker](../../docs/testing.md#the-checker).

## 1. A final transfer is never lost, reversed or reordered

- **Why:** S1 to S8, and R1 to R7 across restarts. [The argument](../../docs/protocol.md) is a paragraph, and a solver
  checks [a proof](../../model/README.md) of S1 to S8 and R3 for any number of views, heights, epochs and crashes, and one of R6 within an epoch.
- **Checked by:** `model/`; the stories `quorums`, `zyzzyva` and `forgetting`; the sieges `old_disks`, `musters` and `adoptions`; the invariants `forks`, `receipts` and
  `durability`; the runs `faults` and `machines`; the processes `crashes`, `disks` and `rollbacks`; and, for what a client accepts,
  `crates/client/tests/session/receipts.rs`.

## 2. Honest validators never hold different transactions at one position

- **Why, and where it ends:** as for 1.
- **Checked by:** the same model and stories, and `equivocation`; the invariants `agreement` and `equivocation`, with liars
  and twins; the checker, which compares every honest validator's own hashes.

## 3. No money is made or destroyed, and a credit lands once, only after its debit is final

- **Why:** a credit is an entry of a numbered stream, proven against a final header, and the receiver's cursor moves in the
  block that applies it (X1, X2). No forged signature is final (S1). A bucket's balances travel the same way (G2).
- **Checked by:** `crates/chain/tests/chain/{streams,handovers}.rs`; the story `forgery`; the invariant `money`; the runs
  `moves`; the processes `shards`; the checker's replay of every account. `ridgeline audit` shows it on a live network.

## 4. A client's later reads include every transfer that it has seen final

- **Why:** whatever shows a transfer as final adds it to the client's read token: a receipt, a balance, a look-up, a list or
  a statement. The command and the SDK keep the token, and a gateway refuses a request that has none. A client that has seen
  nothing says so, and its read may be up to 10 s old (Q4), by its own clock.
- **Checked by:** `crates/client/tests/session/reads.rs` and `governed/{moves,reads}.rs`; the processes `read_tokens` and `top_ups`; the invariant `reads` and the checker,
  both under the lie `stale-read`.

## 5. A transfer may be delayed or refused, and never gets two outcomes

- **Why:** a shard forgets a settlement only once it refuses that expiry for ever (M3), whatever its clocks do. It hands
  both over with the bucket. Nothing moves without the shard's own certificate (G5).
- **Checked by:** `crates/chain/tests/chain/{memory,clocks}.rs`; the invariants `agreement` and `receipts`; the runs `faults` and
  `moves`; the checker, which has every unknown pay resent.

## How long a fare waits

The tests are in `crates/lab/src/sim/timed/bounds.rs`. Those of a lost or slow leader ask 10 to 20 ms less than the guarantees, which real processes add.

## Who refuses what old keys sign

| Old keys sign | Who refuses it, once they know of the later committee or the retirement |
|---|---|
| a receipt for a fare that is waiting, a reading or a directory | the Rust client, so also the gateway, the SDK and the example gates. They ask again |
| a succession to a committee of the forger's own | the same, and the example gates. One that they took before they knew is dropped once they hear governance (G1) |
| a warrant, in governance's name | the same, unless governance's own directory lists its charter |
| an old receipt | the SDK, the example gates and `ridgeline verify`, unless an archive proves that its block is in the shard's history. Without an archive they say `unknown`, of true receipts too. So does `verify` offline |
| a slice, or a page of successions | every shard, once its own log has the later committee. One that is new, or has stood still, takes neither from a ledger shard until it has heard from governance (X5) |
| a succession in a true snapshot, or in a true bulletin of governance | everyone: the state root covers the shard's committee, and every block that changed its keys |
| a succession of governance in a true warrant | validators and archives. They keep their own warrants, or make them anew from governance's word. No state depends on it |
| a bulletin or a snapshot, or a warrant in one | validators, standbys, archives and `ridgeline audit`, by the newest directory that they hold. They ask another validator. A validator also remembers governance's keys without a log |
| a run of blocks | archives, unless three seats give its last block, or it leads on to the keys that sit. Once an archive knows that the shard has retired, its blocks must lead to the root in the notice |
| a run or a certificate of a validator's own shard | that validator, unless three of the later committee hold the block as final, or a survivor sends it in a rescue |

The exact rule for nodes, beside [that for clients](../../docs/formats.md#superseded-keys): a validator, an archive and an audit refuse a bulletin or a stranger's snapshot whose header fails rule 1 there, or whose shard has
retired. They also refuse it if it holds a warrant whose charter their directory does not list, unless the keys that it names
for governance have signed that warrant's `at` or one of its successions. A validator judges a snapshot of its own shard by
the committee of its own chain instead, if the shard is marked stalled or three members that the directory names offer that block.

## Why no rule mends wrong clocks

No rule that reads only a shard's log can remove the limits on dates and commands. An outage followed by clocks that go
back writes the same log as clocks that were ahead and are put right. A rule can only choose for how long it doubts a new time,
and each choice is wrong in one of the two cases. Nor can a header be taken back once it is signed.

## How much has been run

Each page has its own counts, and says what it leaves out.

| What | Command | Counts |
|---|---|---|
| A proof, without bounds, that S1 to S8 and R3 cannot fork a shard, nor R6 an epoch | `make model` | [model/](../../model/README.md), and [its journal](../decisions/proof.md) |
| Each rule weakened in the real code, to see the stories fail | `model/weaken.py` | [weakenings](weakenings.md) |
| The real validator and client, on simulated networks, clocks and disks | `make campaign` | [testing.md](../../docs/testing.md#the-simulator), and [its journal](../decisions/simulator.md) |
| A crash at every write of a snapshot's install, an epoch's end, a move and a rescue | `make test` | [testing.md](../../docs/testing.md#the-simulator), and [its journal](../decisions/crash-points.md) |
| All 343 processes: each fault alone, two liars everywhere, and 30 minutes of random faults | `make soak` | [soak](soak.md) |
| Fuzzing, floods, full and failing disks, jumping clocks | `make fuzz`, `make test` | [hostile input](../decisions/hostile-input.md) |
| Power loss and partitions, on separate machines. Those cuts kept direct writes, so only the simulator and the store's tests would notice a missing sync of the log | `benchmarks/fleet` | [four sites](four-sites.md), [separate machines](separate-machines.md) |
| A second checker, written from the documents alone | `make independent` | [independent/](../../independent/README.md), and [its list of promises](../../independent/promises.md) |

[bugs.md](../bugs/bugs.md) lists what they found. Only one shard's rules of agreement are proved. The rescue, the
roll call of R1, progress, and promises 3 to 5 are tested. The code has no proof, and has had no outside audit.
