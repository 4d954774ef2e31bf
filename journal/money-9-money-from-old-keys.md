# A shard that was switched off made money from old keys (money-9)

**How it showed.** Shard A is drained and switched off. Three seats of B are replaced, and A is switched on. A slice that is signed by
the three old keys and B's two liars reaches it before the directory does. A forwards the credit under its own true certificate. The
shards then held 1,064,000,000 of a supply of 64,000,000.

**Cause.** A shard judged slices by the committees in its own log, however old.

**Fix** (X5, `chain/standstill.rs`). A step of block time of over 20 s, or any step back, makes a ledger shard append `Resumed` to its
stream to governance. It takes no slice or page of a ledger shard until a slice of governance acknowledges that entry, and it has applied
all that governance had sent by then. The acknowledgement cannot be older than the standstill, so the rule trusts no date.

**Tests.** `client/tests/governed/standstills.rs`, and `a_shard_that_stood_still_takes_credits_only_once_…` in `chain/tests/chain/handovers.rs`.

**Cost.** A new kind of stream entry, and new state roots. After such a standstill, and at a start that long after the genesis, a shard's
incoming credits wait for one exchange with governance. If governance is down, they wait until it is back, and for good if it is lost.
Fares flow meanwhile, until the backlog is full (X4).

**What remains.** Each has an expected failure in `standstills.rs`.

- *Governance's own old keys.* The shard last knew committee G. In one world G still sits, and answers. In the other it has left, and a
  thief answers with five of its keys while the honest are slow. The shard gets the same bytes, and must go on in the first.
- *A shard that ran on while it was cut off.* It hears only B's old keys. That is also all that it hears when B is honest and governance
  and the other shards are down. To refuse in the one case is to stop credits whenever governance is down, and then fares too (X4).
- *A standstill of under 20 s* in which three seats of one committee change. A lying leader can fake a step of 10 s and its own pause
  (L6), so a lower limit would let it hold credits back whenever governance is down. To the shard this is the case above.
