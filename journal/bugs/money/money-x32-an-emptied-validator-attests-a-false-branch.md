# A validator that had lost its disk attested a branch of the old committee (money-x32)

**Fixed for shards, once the replacement is done. For a thief who has the key before then, [every fix gives up another promise](#why-no-fix-is-possible). See also [money-x38](money-x38-a-rejoin-on-another-branch.md).**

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

## A shard that has not heard of the change

Such a shard cannot tell the branches apart. A was cut off, the false branch kept the old keys, and A took its credit.

**An attempt that failed.** A ledger shard that had set a key aside took no slice from a committee with that key. The false branch then just showed its own succession, and still made money.

**Fix** (X5, `chain/standstill.rs`). A ledger shard that has set a key of another ledger shard aside takes nothing from that shard: no slice, and no succession. That lasts until governance lists the new committee, or says that the key counts again.
Every shard has set the key aside before the seat changes (G3). So each either refuses the shard or holds the committee that governance has listed, however many validators forget the change.

No seating waits for this rule. Orders and confirmations go between governance and one shard, and the rule touches neither stream.
But a shard that drops out before it has confirmed would now hold back the credits between two others. So a dead key is counted again then, as a sound one was ([meet-x3](meet-x3-a-key-that-stays-set-aside.md)).

**Tests.** In `standstills.rs`, `nor_does_one_that_has_lost_its_acquaintances_too` was the expected failure. It and `a_shard_that_has_not_heard_of_a_change_…` make money without the fix.
`a_shard_takes_nothing_from_a_ledger_shard_…` in `setting_aside.rs` tries each kind of entry. `nor_if_the_key_is_dead` in `attesting.rs` stalls if a dead key stays set aside.

**Cost.** While one of a shard's keys is set aside, its credits and buckets wait, and so do reads that must include them. Fares flow, until the backlog is full (X4).

- In an ordinary replacement that is short. With four shards and 1,000 fares a second, in simulated time, the slowest credit took 100 to 110 ms, where it took 70 to 100. A refused slice that no other follows is sent again after a second or more (X3).
- If a third shard stalls just then, they wait until it has been marked for 10 s. If it runs and attests nothing, which takes three faults, they wait until it is mended or the operators go on without it.
- If governance goes down just then, they wait until it is back, and for good if it is lost. That breaks a promise: see [money-x63](money-x63-credits-wait-while-governance-is-down.md). Three tests had pinned that they flow, and are now expected to fail. Three more pin that the fares are paid, and that the credits land when governance is back.

## Governance's own keys

Nobody can vouch to a shard for governance's committee, so that rule cannot cover these. The same five, in governance, had a shard that was cut off hand a bucket over by a false order.
By then governance had reported the replacement as done, which tells the operators that the old machine no longer matters.

**Fix** (G3, `governance/seats.rs`). A replacement in governance is done only once every shard has shown that it holds the directory with the new committee. From then on no shard believes the key.
The seat changes, and the old validator erases its key, as early as before. The next seating does not wait either.

**Test.** `a_replacement_in_governance_is_done_only_once_…`, in `standstills.rs`, gives the thief the key as soon as the replacement is done. A obeys the false order without the fix.

**Cost.** Such a replacement is done one exchange with every shard later. While a shard is out of touch it stays pending, and `status` names that shard. Governance's state has one more list.

## What remains

The thief may have the key before the replacement is done. He can then show his branch to whoever is to hear of the change first: governance for a ledger shard's key, and any shard for a key of governance.
Two expected failures in `standstills.rs` show it. `governance_that_has_not_heard_…` makes money, and `nor_does_that_key_mislead_…` gives a false order.

**That is more than two faults.** Of the seven from before the change, three keys are in bad hands and a fourth validator has lost its disk. Of the seven after it, two lie and a third has lost its disk, and the thief has an eighth key.
Two more honest validators must miss the change, and the true committee must be kept from the victim meanwhile.

A client is not asked before a key leaves. One that has not heard of the change believes old keys at any time: see [clients-17](../clients/clients-17-a-new-client-and-old-keys.md).

### Why no fix is possible

Call everyone outside the committee *the others*. No protocol gives all four of these:

1. The others take nothing from a false branch, though the thief has the key as soon as the new committee has made a block final.
2. A seat can change hands while two validators are silent. Otherwise two that are dead could never be replaced.
3. Fares never wait for a message from the others during that change.
4. A committee of which two have crashed goes on, and the others hear it in the end. A validator that has rebooted is not one of the two, once five more of its committee have answered it (R3).

Take a run as in 2, where the key K leaves, S takes its seat, and B1 and B2 are silent. The rest of the committee are L1, L2, E and H. The new committee's first final block may wait for messages from the others.
Stop the run just before the last of those arrives, or at its start if there is none. By 3, fares can become final without that message. The new committee cannot do that, so the old one still sits, and K with it.
Go on from that moment in two ways. The message arrives in both.

- *In the first world nobody lies.* The machine of E goes down at once, with its disk intact. It comes back at the same time as in the second world, and all messages are slow until then. H and S are slow. K, L1, L2, B1 and B2 answer E, and only then does the message arrive. H and S then crash for good, unheard.
  Never are more than two down, even if the standby is counted. So by 4 the rest go on, make a fare final, and the others take its credit.
- *In the second, the run goes on as it was.* The seat changes hands, and L1, L2, E, H and S spend that rider's money in another way. All that is sent to B1, B2 and the others meanwhile is held up.
  Then E's machine is put back to a copy from that moment, and rebooted. The thief has K, L1 and L2, and their states of that moment. He plays their parts of the first world.

E has the same disk in both worlds. It gets the same bytes, and so do B1, B2 and the others. So the others take the same credit in the second world, against 1.
The same holds if E loses its disk in both worlds. In the first, the message then arrives only after its rejoin is final.
For governance, read an order for the credit. Its decisions take the place of the fares in 3.

So a fix must give up 2, 3 or 4. To give up 3 makes riders wait for governance, or for every shard, at each replacement. To give up 4 stops a shard's credits, or all of governance, for good after two crashes and one reboot.
To give up 2 or 4 breaks a promise that is made for two faults, to guard against more. To give up 3 breaks the promise that a fare needs only its own shard, and guards against nothing:
the new committee would start later, but a thief who has the key before the others have heard could do the same as now. We give up 1, and only until the replacement is done.

Every other rule that we thought of gives up 4, and so stalls in the first world:

- The newcomer must attest the succession, or six of the new committee must. S and H have crashed.
- A validator that has rejoined attests nothing until the replacement is done. Without E, only four of the new committee are left.
- Governance takes no succession after a rejoin. It then never hears that shard again.

It would not help either if governance refused a second succession that contradicts the first. The false one comes first.
