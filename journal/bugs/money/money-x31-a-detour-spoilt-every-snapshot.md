# False successions in a warrant made a shard's snapshots unreadable (money-x31)

**How it showed.** As in [money-x30](money-x30-a-detour-in-governances-successions.md), but the thief pads the false successions to 70 KB. The shard is founded, takes its accounts, and prunes its logs.
Every snapshot holds the warrant, and no snapshot with so large a succession is read. So a restart of the seven would have lost the shard's balances.

It worked without padding too. A liar of the shard gave a standby a true snapshot with a detour in its warrant. A later rescue added a true warrant, whose successions do not follow from those.
From then on that validator could not read its own snapshots.

**Cause.** A state covers its own shard's changes of keys, but only a snapshot was held to that. Nothing covered the successions of governance in a bulletin, or in a warrant.

**Fix** (M5, `validator/oversight/bulletins.rs`). A bulletin of governance now proves its changes of keys from the state root, as a snapshot does. And a validator installs a snapshot only if its warrants
hold the successions that the validator knows, from a bulletin or else from its own warrants.

**Tests.** `a_padded_detour_does_not_cost_…` and `a_detour_in_a_snapshot_…`, in `client/tests/governed/detours.rs`.

**Cost.** New state roots, and 32 bytes more in a bulletin. A snapshot with a false warrant is refused only once all of it has come.

**Since then.** The comparison believed successions beyond those that the validator knew, and [money-x36](money-x36-successions-that-nobody-had-heard-of.md) has taken its place.
Archives and bases had the same fault: [money-x34](money-x34-a-padded-warrant-stopped-an-archive.md) and [money-x37](money-x37-false-warrants-in-a-base.md).
