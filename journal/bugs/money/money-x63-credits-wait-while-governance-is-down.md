# Credits can wait while governance is down (money-x63)

**Open.** It is the price of two fixes, each of which keeps money from being made.

**How it shows.** Fares, credits and reads are promised to go on while governance is down ([P23](../../../independent/promises-list.md)). In two cases, credits wait until it is back, and for good if it is lost.

- Governance goes down while a key of a ledger shard is set aside. No shard that has set the key aside takes that shard's credits.
- A shard comes back from a standstill of over 15 s, or 10 s beside a lying leader. It takes no credits.

Reads that must include those credits wait too. Fares go on until the backlog is full (X4). No money is lost while governance can be brought back.

**Cause.** In both cases a shard cannot tell whether keys that it knows have left, and only governance can say. The first wait came with the fix of
[money-x32](money-x32-an-emptied-validator-attests-a-false-branch.md#a-shard-that-has-not-heard-of-the-change), whose page has the trade-off and an attempt without the wait, which still made money.
The second is older, and came with the fix of [money-9](money-9-money-from-old-keys.md).

**Why it is not fixed.** Without either wait, keys that have left make money, which is worse. We know no rule that avoids both, and have not shown that there is none.
[Start governance again](../../../docs/runbooks.md#governance-is-down).

**Tests.** Four tests `credits_flow_…`, in `attesting.rs` and `standstills.rs` of `client/tests/governed/`, are expected to fail. Three held before the fix of money-x32, and have the limits that they had then.
The fourth is about the standstill. Without the two rules, all four see their credits land, provided that a key's own shard is not told to count it again. The tests beside them show that the credits land once governance is back.
