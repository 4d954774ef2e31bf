# Retired keys and other shards' validators read all blocks (security-6)

**How it showed.** A replaced validator, a spare standby, another shard's validator and a contact that no directory lists each read a fare
with its payer and place.

**Cause.** A validator served blocks and snapshots to every peer that it let in.

**Fix.** It answers a peer's requests for blocks, old blocks and snapshots only if the peer sits in its committee, sits in the directory's
committee of that shard, or is a standby assigned to it. The rule is about who asks, so a validator that has left still serves the
newcomers.

**Test.** `travel` in `crates/cli/tests/security`.

**Cost.** A newcomer is not answered by a validator that has not yet heard of its assignment, and asks again. Any access key still reads
every block.
