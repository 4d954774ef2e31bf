# Ballots that skip the leader

**The problem.** A receipt took four one-way trips: fare, proposal, vote, receipt. With a seat down it took six, and among 336 validators one
is always down. The leader's last hop adds nothing to the proof, since a client checks every signature anyway.

## What was chosen

| Change | Saves | Costs |
|---|---|---|
| Validators send votes and commits to the waiting clients, and the leader adds the Merkle paths | one trip, always | up to seven packets for each client of a block |
| While a seat is missing, votes go to all seven, and each forms the lock | one more trip, then | 30 packets a block in place of 6 |
| `Open`s go to all seven | one trip of a view change | 30 packets |

The first acts alone in a healthy shard, so the second's gain is the rest. On the [virtual clock](virtual-clock.md): one shard, 1,250 fares a second
through 12 clients, round trips of 20 ms, one seed. Neither side was told its machine's load.

| | p99 before | after | Packets to clients, a fare | Between validators | Validators' µs a fare, by the model |
|---|---|---|---|---|---|
| healthy | 51 | 41 | 0.7 → 5.5 | 1.5 → 1.5 | 335 → 382 |
| two followers paused | 74 | 54 | 0.7 → 7.4 | 2.5 → 4.2 | 376 → 447 |
| two followers 100 ms late | 74 | 53 | 0.7 → 10.1 | 3.2 → 6.3 | 520 → 686 |
| packed (4 shards, 2 processors, one client), healthy | 100 | 90 | 0.03 → 0.2 | 0.7 → 0.6 | 256 → 253 |
| packed, two followers paused | 110 | 86 | 0.1 → 0.4 | 1.0 → 1.8 | 232 → 260 |

Clients check as many signatures as before. Told that they have room, as real nodes are, validators give 38 ms healthy and 50 to 52 with two seats down.
With three sites 10, 30 and 40 ms apart, p99 fell from 60 to 48 healthy, and from 135 to 95 with two seats down.

**The cost is shed where it would hurt.** A leader whose blocks are further apart than a round trip names at most two clients for a block, or none.
With round trips under 2 ms nothing skips the leader. A client can also do without: `Options::direct_ballots`.

## Choices within it

- **The audience is a message of its own,** unsigned, just ahead of the proposal. It is advice, and a liar gains by it only the trip that it could withhold anyway.
- **A name is the start of the access key and a number of the client's own,** taken from its first fare's id, since a session has no random numbers.
  The newest two connections of a name get the ballots.
- **A follower makes only a lock of the votes, even of seven.** One that saw seven would sign no commit, and a liar that gave its vote to
  followers alone would then stall the block. It also checks four signatures in place of six.
- **It forms a lock only up to the block that it has voted for.** Otherwise quick peers would have it fetch a block whose proposal is on its way.
- **The leader still hands out the lock,** a round trip late, to those whose commit is missing. Without that, one broken link between two of five
  live followers would stall every view.
- **The client checks the signatures in its tally, and not again in the receipt,** so a false one is charged to its seat. The tally is emptied when the
  proven keys change: signatures that were good under a false committee must not count under the true one.

## What failed

- A follower that spoils its signatures is always in time, so the leader went on expecting seven votes: p99 63 ms. One false vote now sends the rest of the view's votes to all: 53.
- The first 50 ms after a seat falls silent still take five trips, and up to 70 ms.
- With uneven sites the far seats are never in time, so votes go to all even when healthy: 980 µs a fare by the model against 803.

## Not built

Proposing behind the `NewView`, before the view's first lock, would save one more trip of each view change. It needs changes to R2 and L6, and the bounds are met without it. [It was built later](view-change.md).

## An independent review

It found no way to a false receipt or a fork. Every ballot reaches a client through the queue that waits for the disk. A lock that a follower forms goes the way of
one that it is handed. And a client holds nothing that a lying leader could not have assembled before. It mended five things, each with a test that failed first:

| Who | Could | Now |
|---|---|---|
| a lying leader | name one client 256 times (1,537 votes for one fare), and have that repeated at will | each ballot goes to each name once |
| a client | give 64 connections one name (448 votes for one fare) | two of them get ballots |
| any seat | make a client keep 16 headers of up to 16 MiB | 1 MiB a seat, headers included |
| any seat | make a client search 1 MiB of proofs for each ballot that it sent | what nobody awaits is dropped when it is met |
| a client that knows what a transfer will say | wait for it under a false signature, and get its proofs and receipt. The receipt was an older leak | it is dropped as a waiter, at the leader and at a follower |

With `leader_timeout_ms = 200`, as older settings have it, a paused leader cost 312 ms on the virtual clock, and two `busy` liars in a row 731.
Two of the design's traps are still there. With syncs of 5 ms and two seats down, p99 is 80 ms. And when every shard's leader pauses, reads take up to 300 ms and credits 450.

It read each changed test, below and in [the failure detector's list](failure-detector.md#tests-that-changed), and found them as strict, with two remarks. The old test of
the doubling also asserted that views of a fixed length stop it; that is back. And `model/rediscover.py` was not run again, neither with the gentler
burying leader nor with the second rule on service, which may now hide the bug that it plants in the first.

## Tests that changed

| Test | Change |
|---|---|
| `client/tests/session/stage.rs`, `client/tests/shell.rs` | the played validators set `Subscribe` aside; `session/ballots.rs` checks it |
| `client/tests/unnoticed.rs`, a survivor on a lost branch | its liar must show a lock to one follower only, so it now also keeps its audiences back. The assertions are the same |
| `lab/tests/runs/traces.rs`, a round trip is added to every link | it asked four trips of a fare. It now asks three, and two of a read, so a link without its delay still fails it |
| `lab/tests/runs/grey.rs`, a gate in another site | with two sites both gates now wait one round trip. It has a third site, and the same assertions |
