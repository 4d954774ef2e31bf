# Format 2 (muster-4)

**How it showed.** Trial fixes changed the voting state and every state root, and left the format's version at 1. A rolling
upgrade to such a build aborted all seven validators of a shard: "block 1 is final, but our state after it is another".

**Cause.** Two builds that cannot share a network called themselves the same format.

**Fix.** The version became 2. It is [4 now](format-4.md). A genesis, opening, log, snapshot, backup, saved receipt or peer of version 1 is refused with an
error that names both versions, and nothing is changed.

**Tests.** `another_version_is_refused_and_left_alone` in `crates/store/tests/log.rs` opens a log of the version before, and one of the version after.
`crates/cli/tests/processes/versions.rs` tries each kind of file, and `crates/net/src/handshake.rs` a peer.

**Cost.** There is no migration. A network of format 1 must stay on its build, or open anew from a file of its balances.
Its saved receipts need the old build too.

**Later changes, before it shipped.**

- Governance's state holds a lasting verdict for each shard ([leaders-x12](../bugs/leaders/leaders-x12-reports-just-in-time.md)), so its state roots change.
- The archive's table `archive` has a column `filled` ([waits-x5](../bugs/archive/waits-x5-a-table-that-was-not-restored.md)).
- The log has a record of the archives' words (history-x5).
- In the voting state, an operator's word for a lost disk may have lapsed (muster-x5).
- A rejoin no longer bounds the heights of its epoch ([agreement-9](../bugs/agreement/agreement-9-forged-successions-in-a-snapshot.md#the-rejoin-before-a-rescue)). No bytes change.
- The first block after a rescue's start must be empty ([rescue-x3](../bugs/rescue/rescue-x3-a-run-after-a-rescue.md)).
- Governance's validators welcome retired keys, for bulletins alone ([promises-12](../bugs/promises/promises-12-a-missed-retirement.md#down-for-over-an-hour)). No bytes change.
- Snapshots and bulletins carry successions in pages, with bare warrants. `WantBulletin` names the epochs that are known, and `Page` is new ([rescue-x2](../bugs/rescue/rescue-x2-snapshots-after-many-keys.md)).
- A client can ask for a snapshot on a validator's disk, which may hold several (archive-x2).
- A command's read token file has a checksum on a second line (clients-4).
- Governance's state notes which directory each shard holds and when its keys left, and there is a command `GoOnWithout` ([money-9](../bugs/money/money-9-money-from-old-keys.md)).
- Validators ask each other for those snapshots too (archive-x9).
- Validators have two more messages, `ClockCall` and `ClockAnswer` ([clocks-x1](../bugs/clocks/clocks-x1-expired-and-run-once.md#fixed-one-machine-that-stood-still)).
- A health report names a directory's version, governance's state holds one and its open challenges, there is a `Change::Challenge`, and governance's validators report who is ahead of their clocks ([clocks-x2](../bugs/clocks/clocks-x2-old-reports.md)).
- A shard's state holds, for each peer, the height that its last entries came from ([archive-13](../bugs/archive/archive-13-the-audit-and-wrong-clocks.md)).
- `acquaintances.json` names its network ([rescue-x5](../bugs/rescue/rescue-x5-acquaintances-of-another-network.md)), and has a checksum ([money-x22](../bugs/money/money-x22-a-restart-forgot-governances-keys.md)).
- A validator's status has a `signed_height` ([archive-1](../bugs/archive/archive-1-not-found-too-soon.md)).
- There is a `Change::Close`, and the states of governance and of each shard note which shards are closed ([money-x10](../bugs/money/money-x10-a-retired-shards-keys.md)).
- A slice has five attestations (domain 40) in place of a certificate, and `WantAttested` and `Attested` are new. A page needs three changes of keys ([money-x9](../bugs/money/money-x9-three-keys-and-a-dropped-block.md)).
- No slice or page of a halted shard enters a block, and the first block of a rescued shard appends `Resumed` ([money-9](../bugs/money/money-9-money-from-old-keys.md#a-rescue)).
- There is an order `CountAgain`, seatings number their attempts, and a rescued shard's first block takes governance's committee from its warrant ([meet-x3](../bugs/money/meet-x3-a-key-that-stays-set-aside.md)).
- A slice may carry a standby's attestation, and `SetAside` names that standby ([meet-x3](../bugs/money/meet-x3-a-key-that-stays-set-aside.md#the-standby-attests-too)). A report may name a key that is set aside, and a new committee ([meet-x1](../bugs/money/meet-x1-a-seating-that-four-attest.md)).
  There are an entry and a message `Preview`, and a shard's state holds the keys that it has set aside on one ([meet-x2](../bugs/money/meet-x2-governances-seat-waits-for-itself.md)).
- There are an order and a confirmation `SetAside`. A shard's state holds the keys that are set aside, and a seating who has confirmed that. Governance no longer notes when keys left ([money-x12](../bugs/money/money-x12-a-validator-left-behind.md)).
- A charter names governance's committee ([money-x30](../bugs/money/money-x30-a-detour-in-governances-successions.md)), and the state root covers the changes of keys in a bulletin ([money-x31](../bugs/money/money-x31-a-detour-spoilt-every-snapshot.md)).
- A committee names the block that seated it ([money-x32](../bugs/money/money-x32-an-emptied-validator-attests-a-false-branch.md)), and so does `acquaintances.json` ([money-x35](../bugs/money/money-x35-a-false-branch-that-seats-the-true-keys.md)).
- The log's records of backfilled blocks hold only the blocks that were new ([archive-x26](../bugs/archive/archive-x26-runs-that-repeat-each-other.md)).
- The archive has a table `marks`, and one more column each in `shards` and `gaps` ([money-x28](../bugs/money/money-x28-a-false-past-of-a-retired-shard.md)).
