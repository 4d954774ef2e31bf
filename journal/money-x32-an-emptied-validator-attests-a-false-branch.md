# A validator that had lost its disk attested a branch of the old committee (money-x32)

**Fixed for a validator that remembers the change. Open for one that does not.**

**How it showed.** In an independent review of [money-x12](money-x12-a-validator-left-behind.md). Shard A sets a key of B aside, and is then cut off. Two honest validators of B miss the change. A third attests it, and then loses its disk.
The key that has left and two liars go on with the first two, as if the order had never come. The third catches up from them, and rejoins.
Five then attest the false branch without the key that is set aside. A took a credit whose debit never happened, and nobody had said `go-on-without`.

**Cause.** The rule of money-x12 counts at most two honest validators that have missed the change. But another can forget it. Even one that remembered it took the false blocks,
since two liars and one who is misled are three holders of the later keys ([money-x24](money-x24-catching-up-by-old-keys.md)).

**Fix** (X5, `validator/validator/succession.rs`). A validator attests nothing while its log does not lead to the newest keys of its shard that it has heard of. It compares keys, since a rejoin gives the false branch the true one's epoch.

**Tests.** In `client/tests/governed/standstills.rs`, `a_validator_that_has_heard_of_a_replacement_and_lost_its_state_…` makes money without the fix. The test after it is an expected failure.

**Cost.** None that we know of. Such a validator could only have attested for a committee that has been succeeded.

## What remains

The validator may have lost `acquaintances.json` too, or its disk before governance had listed the change. It and A then get the same bytes as if the order had never come, governance were down, and one validator of B were dead.
There B's credits must flow ([money-9](money-9-money-from-old-keys.md#why-it-has-a-price)).

A rule could give that up: a validator that has rejoined would attest nothing until governance had answered it. After a reboot no validator knows whether its disk is old (R5), so a shard's credits would then wait for governance after every power cut.
That was not built.
