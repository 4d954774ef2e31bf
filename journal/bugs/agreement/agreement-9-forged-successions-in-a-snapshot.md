# A true snapshot with forged successions (agreement-9)

**How it showed.** Three keys that have left and two liars sign one succession that leads to the keys which sit, with one false
endpoint. A standby that took it with a true snapshot aborted at the next end of an epoch: "its header has the wrong `successor`".
Forged earlier successions were kept and passed on, and made true receipts look forged.

**Cause.** A header names only its committee's keys. All else about the committees came from the snapshot's successions, which no
certified root covered.

**Fix.** The `bookkeeping` root covers the shard's whole committee, and a running hash of the blocks that changed its keys
(`KeyChanges` in `chain/epoch.rs`). Each such block names its successor, so that fixes every change of keys. The start of a rescue is
left out, since honest validators may lack its succession; its charter fixes it.

**Tests.** `client/tests/governed/forged_successions.rs`.

**Cost.** Every state root changes. Each block hashes one more committee, about 500 bytes.

## The rejoin before a rescue

**How it showed.** Five keys from before a rescue signed a rejoin which said that their epoch had ended at height 1, and put it into a true
snapshot. By that validator's successions, true receipts of that epoch did not verify, and the forged block passed for true.

**Cause.** A lineage keeps the last rejoin before a rescue, and the hash leaves it out. It cannot well be covered: if the rescue's start
is itself a rejoin, honest validators keep different ones. Yet verifiers let it bound the heights of its epoch.

**Fix.** Only a change of keys or a warrant ends anything, in all three verifiers (Rust, TypeScript and `independent/`). That gives a forger
nothing: keys that still sit after a rejoin can sign in the later epoch anyway. A false rejoin is still taken and passed on, but changes no verdict.

**Tests.** `a_forged_rejoin_before_a_rescue_changes_no_verdict`, and three cases in `verdicts.json`.

**Cost.** One verdict changes: a header of an epoch that a rejoin ended, above that rejoin, was `OutsideEpoch`, and now verifies up to the last block of its keys.
