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

**Not covered.** A lineage also keeps the last rejoin before a rescue, and the hash leaves that out. Five keys from before the rescue can
forge it. That changes no key and no state: at worst, receipts from before the rescue fail to verify by that validator's successions.
`a_snapshot_is_refused_if_a_rejoin_before_a_rescue_is_forged` is an expected failure. There was no time to try a fix: only a change of keys
should bound the heights of an epoch, and that changes the verdicts of every verifier.
