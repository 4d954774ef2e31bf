# A validator that had lost its disk attested a branch of the old committee (money-x32)

**Fixed if the validator remembers the change, or if both the victim and governance have heard of it. Open otherwise.**

**How it showed.** In an independent review of [money-x12](money-x12-a-validator-left-behind.md). Shard A sets a key of B aside, and is then cut off. Two honest validators of B miss the change. A third attests it, and then loses its disk.
The key that has left and two liars go on with the first two, as if the order had never come. The third catches up from them, and rejoins.
Five then attest the false branch without the key that is set aside. A took a credit whose debit never happened, and nobody had said `go-on-without`.

**Cause.** The rule of money-x12 counts at most two honest validators that have missed the change. But another can forget it. Even one that remembered it took the false blocks,
since two liars and one who is misled are three holders of the later keys ([money-x24](money-x24-catching-up-by-old-keys.md)).

**Fix** (X5, `validator/validator/succession.rs`). A validator attests nothing while its log does not lead to the newest keys of its shard that it has heard of. It compares keys, since a rejoin gives the false branch the true one's epoch.

**Tests.** In `client/tests/governed/standstills.rs`, `a_validator_that_has_heard_of_a_replacement_and_lost_its_state_…` makes money without the fix. That fix was not enough: see [money-x35](money-x35-a-false-branch-that-seats-the-true-keys.md).

**Cost.** None that we know of. Such a validator could only have attested for a committee that has been succeeded.

## A validator that has forgotten the change

The validator may have lost `acquaintances.json` too, or have an old copy of its whole folder. It then cannot tell that it ever saw the change, so no rule of its own can help.
The false branch replayed governance's order, as in money-x35. Two liars and three honest validators were then five of the true keys, in the true epoch. A heard everything, and still took their credit.

**Fix** (X5, `chain/epoch.rs`, `protocol/committee.rs`). A committee has a new field, `seated_by`. A block that gives a seat to another key sets it to the hash of its own parent, time and body, from which the rest of that block follows.
The `signers` of every header cover it. An honest validator signs only a header that it has worked out itself, so on a false branch it names other signers. Shards and clients already refuse those, so they needed no new check.

**Tests.** `if_it_has_forgotten_that_the_branch_deceives_nobody_who_knows_of_the_change` was an expected failure, and makes money without the fix. It also holds the branch's header to the two rules by which a client judges a receipt.
The case "the same keys, seated by another block" in `verdicts.json` holds the SDK and the independent verifier to the same.

**Cost.** The formats of committees and of health reports change, and so does every header's `signers`. A committee takes 1 byte more, or 33 once a seat has changed hands. So a succession takes up to 1,273 bytes, where it took 1,240.
Whoever believes a dropped block that seated the true keys now holds a false committee, and refuses true headers as after any other false succession.

## What remains

A shard or client that has not heard of the true change cannot tell the branches apart. The expected failure `nor_does_one_that_has_lost_its_acquaintances_too` makes money that way: A is cut off, and the false branch keeps the old keys.
Governance is no exception. If the false branch reaches it first, it lists that branch's committee. A shard that knew the true one then takes the false one from the directory, if its epoch is later.
The expected failure `governance_that_has_not_heard_…` makes money that way.

**For a shard that is cut off, every fix has a price.** No rule gives all three of these:

1. A takes no false credit, though one honest validator of B has gone back to an old folder.
2. B's credits reach A while governance and the other shards are down.
3. A validator of B can be replaced while two others are silent.

By 3, two honest validators may miss the change. With the one that forgets it and two liars they are five. They can play any world in which the seat has not changed hands yet, and the other two of B are down.
So by 1, every shard must refuse those five before the seat changes. One shard, say A, is the first to do so. Let governance and the other shards fail just then. The seat cannot change, since the others have not heard.
And nothing that those five say can make A take their credits again, since the thief could say it too. That is against 2.

**An attempt that failed.** We gave up 2: a ledger shard that had set a key aside took no slice at all from a committee with that key. The expected failure then made no money.
But a false branch that seated the new keys still did. And `credits_flow_though_governance_goes_down_…` in `attesting.rs` stalled. So the rule cost credits and kept no thief out, and we took it out again.

**Left to try.** That rule once more, if a shard also took the next committee only from governance. Without that, the false branch just shows its own succession.
It would still give up 2, and it would not protect governance itself.

A rule that a validator attests nothing after a rejoin until governance has answered would not do. A validator with an old folder need not rejoin, if only those four answer its roll call (R1).
