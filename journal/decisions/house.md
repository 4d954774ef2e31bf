# Reading the whole house

The code grew quickly and in parallel, so it was read once from end to end, as a newcomer would: every product crate, the
lab's runner, and one fare from the gate to its credit. The rest of the lab was only searched for repeats and dead code.

**The floors held.** Every crate's dependencies are as [the architecture](../../docs/architecture.md) draws them, and no
product crate had a public item that nobody uses. What was wrong was smaller: one word for two things, files with two
subjects, and the same few lines written by several hands.

To show that behaviour stayed as it was, the simulator played seeds 0 to 150 before and after, with the same result.

## What changed

| What was wrong | Now |
|---|---|
| The validator's `Log` was no log, but its blocks above and at the tip. The store has the real one | `BlockTree`, and its fields are private |
| The validator's `Disk` was no disk, but the rule that holds a message until its write is synced (S7) | `Durability` |
| A "share" was S9's third of a block's signatures, a thread's part of a batch, and a page's part of a record | The others are a chunk and a piece |
| `Archived` was both a transfer in the archive and the archive's word to a validator, in one crate | The first is `ArchivedTransfer` |
| `Tally` counted votes, and twice held metrics; `Desk` served clients, and was an operator's connection | `Counters`; `Admin` |
| The validator's `oversight.rs` also held a standby's life and a survivor's part in a rescue | `standby.rs` and `rescue.rs` |
| `chain/draft.rs` held drafting, checking, and the execution that both use | Three files |
| The command's `gate.rs` was where shared things had landed | `connection.rs`, `saving.rs` |
| Asking every validator for its status was written four times. Asking one for blocks or a snapshot, and going round the seats, were repeated too | `Client::statuses`, `blocks`, `snapshot_part`; `Seat::round` |
| Five commands each built a runtime and a client; three places waited for a signal; two named an audit's steps | Once each |
| Operators were shown a policy in Rust's debug form, in the very text that they sign | `NAME=VALUE`, as they type it |
| Two of the simulator's stories differed only in three numbers | One story, told with both sets |
| Three libraries were declared and not used | Gone |

## What the reading found

- **A false read token could cut a gateway's links** for all its callers. It is fixed: see [bugs.md](../bugs/bugs.md).
- **A method with a default is easy to forget in a wrapper.** At the time of reading, neither the monitored node nor the
  lab's wrappers passed on `Core::can_rest`. Nothing failed: those validators only never rested.

## What was left, and why

- **`Validator` is also the standby.** A standby answers the same questions, follows the same directory and becomes a
  validator in place. A type of its own would repeat all of that, to save a few branches.
- **One name in two crates that never meet**, such as `Peer`, `Source` or `State`. The gateway's JSON types carry the
  protocol's names on purpose. `merkle::Log` is RFC 6962's word. The archive's and the lab's `Share` are the K/N of a job
  that several processes divide.
- **Governance walks the survivors' testimony itself**, much as consensus walks reports in S5. The two crates do not know
  each other, and that is worth more than the lines.
- **Three checks of an endpoint.** Governance's decides what a block may hold, and must never change with the tools'.
- **Repeats in shape only.** The stories of quorums each tell a whole attack; the models' tables of rules, the gateway's
  routes and the commands' options look alike and say different things.
- **Files of 300 to 400 lines**, such as the validator's `mod.rs` and the client's `pay.rs`. Each has one subject.
- **The pacer, the relay and a straggler each keep the latest crowding,** which one line tells them all. And a pause is noticed in
  `straggling.rs` but handled in `waking.rs`, with a field between them that would go if the second did both.
