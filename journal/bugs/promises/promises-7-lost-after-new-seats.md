# A validator was lost once the seats had changed (promises-7)

**How it showed.** After every seat had changed hands, a spare that restarted and a validator with an empty disk never found the
network. Nor did a lone shard that was down while all of governance was replaced.

**Cause.** A spare wrote nothing, and an empty disk knows only the genesis. A seated validator asked only other ledger shards.

**Fix.** A validator notes the directory's validators beside its key whenever they change, and asks them while its own directory
is older. Their endpoints count before that directory's. The search for governance includes the standbys, and both searches the
file `contacts`. What is left is [rescue-x1](../rescue/rescue-x1-only-strangers-are-left.md).

**Test.** `validators_find_the_network_after_every_seat_has_changed_hands`, on real processes, and the two passing tests
`a_lone_shard_finds_…`.

**Cost.** One small file, written and synced by the validator's main thread at each change of the validators.
