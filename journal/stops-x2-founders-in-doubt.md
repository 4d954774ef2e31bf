# A new shard waits for all seven, if its standbys have ever rebooted (stops-x2)

**Open. A fix is possible, and was not built.**

**How it shows.** Seven standbys whose machines have rebooted are chartered, and one of them dies or stays silent. The shard never starts. Meanwhile no validator is replaced anywhere (G3).
By our reading, a rescue's new committee waits in the same way.

**Cause.** As in [stops-x1](stops-x1-a-newcomer-in-doubt.md), they are in doubt. Fewer than five work, so only a muster can clear them, and that needs all seven (R6).

**A possible fix.** The charter could name each standby's nonce, as an order to seat does. Charters are in the directory and in warrants, so every client and verifier would have to follow.

**What it costs.** Time, and no money. Bring the seventh back, or [vouch for the others' disks](../docs/runbooks.md#a-shard-waits-after-a-reboot).

**Tests.** In `client/tests/governed/newcomers.rs`, `a_shard_is_added_from_standbys_that_have_rebooted_…` is expected to fail. The test after it is the control, and brings the seventh back.
