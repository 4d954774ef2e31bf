# Old keys of governance ended a standby's doubt (stops-x20)

**How it showed.** In an independent review of [stops-x2](stops-x2-founders-in-doubt.md). Three keys have left governance. A founder of a shard votes, and after a reboot comes back on the disk that it had as a spare.
Those keys and two liars tell it that it is still spare. Then true governance gives it its shard, and it signed again, remembering none of its votes.
Its `acquaintances.json` showed that the keys had left, so it would have refused their bulletin. This thief was stronger than [money-x26](../money/money-x26-a-node-that-knows-only-the-genesis.md) allows.

**Cause.** A standby starts from the governance of the genesis. It counted the answers against those keys, and never looked at them again.

**Fix** (R6, `validator/standby.rs`). The answers are counted when the standby takes up its shard, against the governance of the bulletin that gives it that shard. While fewer than five of those who answered sit, it asks again.

**Tests.** In `client/tests/governed/newcomers.rs`, `nor_do_old_keys_of_governance_clear_it_…` fails without the fix. `standbys_that_have_rebooted_found_a_shard_after_…` fails if a standby does not ask again.

**Cost.** A standby that is given its shard just as one who answered leaves governance can still be in doubt. No format changes.
