# A replacement stopped a shard, if the standby's machine had ever rebooted (stops-x1)

**How it showed.** An independent review mixed replacements with two liars in each committee. A standby's machine had rebooted long before, while all was well.
It was given a sound validator's seat, and the shard never made another block. Governance stopped in the same way. Two dead validators did as well as two liars.

**Cause.** Without a bookmark a disk is in doubt (R5), and a standby did nothing about that until it sat. Then it needed a rejoin, which takes five others, or a muster, which takes all six (R6).
Four were left. Governance keeps a wiped standby from a sound seat for just this reason, but took this one for ready.

**What we did not do.** Governance could treat it as wiped. But every machine reboots in time, and then no sound validator could be replaced.

**Fix** (R6, `consensus/voting.rs`, `chain/epoch.rs`). A standby in doubt draws a nonce when it begins to follow its shard, and reports it. The order that seats it names the nonce, and the shard records that as the seat's rejoin.
The argument of R3 holds: the block is younger than the nonce, so the key has signed nothing in the epochs after it.

The nonce is kept in the voting state, so that a kill does not lose it. It goes when the doubt ends, and whenever the bookmark does not vouch for the disk. So a copy of the disk cannot repeat it.

**Tests.** In `client/tests/governed/newcomers.rs`, `a_standby_that_has_rebooted_…` and `so_does_one_that_is_killed_…` see the shard stop without the fix. `a_seating_clears_no_copy_…` fails if a reboot keeps the nonce.

**Cost.** A health report, an order to seat and the voting state each have one more field, and a shard has new state roots. A standby that reboots just as it is seated is still a third fault, as any validator is (agreement-1).
A charter carries no nonces, so a standby now ends its doubt before it has a shard, if it can: see [stops-x2](stops-x2-founders-in-doubt.md).
