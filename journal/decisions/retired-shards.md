# What is left of a retired shard

**The problem.** The directory said only that a shard had retired, and in which version. An independent review showed two
things that this cannot settle. An archive could not know whether it had all of the shard's blocks, so it guessed, and said
of a paid transfer that it was never executed. And a client could not tell the shard's true receipts from new ones that
someone had signed with its keys, which nobody guards any more.

**The notice now holds a Merkle root of the shard's block hashes, and the height up to which it goes.** The shard puts both in
each flush, so they reach governance in a certified stream while its committee still sits. An archive is complete when it
has that height, and its own root is the same. A receipt is true when its header is under that root.

## What the notice could have held

Weighed on paper.

| The notice holds | Why not |
|---|---|
| A height alone | A forger signs a block of a lower height |
| The time of the retirement, against the transfer's expiry | The payer chooses the expiry, and may be the forger. Governance's clock may have been wrong just then |
| The hash of the last header | Its history root would serve, but every proof would carry that header too |
| A root, up to the block of the last flush | Validators leave a moment after that block. An archive that had every transfer would often miss it, and have to report a gap |
| A root, up to the last block that handed a bucket over or forwarded a credit | Chosen |

A shard that ends up empty has passed on all the money that it ever took in. So the last block that passed money on is also
the last that touched any. Both events are rare, so a fare pays only for 41 more bytes in each block's hash of its bookkeeping.

The simulator's invariant `retirements` holds every notice to this, by books that it keeps without the ledger's code.

## Old receipts

A gate's receipt was made before the notice, and cannot name it. So somebody has to supply the path from its header to the
root. We did not put that path in the receipt's format, since the receipts that matter are saved already. The archive keeps
the root of every perfect subtree of each shard's history, about two rows a block, and the gateway serves the path to anyone.

Three things follow, and we accepted them.

- Without an archive, a client that knows of the retirement says `unknown` of an old receipt. It cannot say `invalid`.
- A gap hides the blocks in it, and so the paths of most blocks before it. Blocks after the last gap can be proven.
- Offline, with the genesis alone, a true and a forged receipt look the same. `ridgeline verify --online` tells them apart.

A fare never waits for any of this. A transfer that can still be resent has moved with its bucket, and the new owner proves it.

## Gaps and moves

A gap used to write down the owner of every bucket that had moved, and readers took any such row to mean that all earlier
owners were written. Now a row speaks only for the shard that had the gap. Working that through showed three more cases.

- A bucket may move twice during one gap, through an owner that no row names. Readers then wait until every shard holds the
  directory of the gap's end.
- A bucket may have left and come back before the shard's directory has heard of either move. No row would have led on from
  it, so its later movements would have stayed hidden for good. The archive now ends a gap only on a later state.
- A gap could be recorded between the queries of one answer. The answer is now refused as behind, and asked for again.

## Earlier committees of a shard that still serves

Their keys had the same power: they were held only to a height, and a forger picks the height. A second review forged a
receipt, a balance, a directory, a succession and a rescue with them, for clients that knew the later committee.

A validator always answers under its newest certificate. So a client that waits for an answer needs nothing from keys that it
knows to have left, and now refuses them and asks again. An old receipt is proven in the history that the present keys sign,
with the proofs described above. Three cases needed more than that.

- **Just after a change of keys**, the newest certificate is still the old keys' last. Refusing it would make a final fare wait
  for the new committee. The succession names that block by its hash, so it alone still counts. It stops counting once the
  directory names the new keys, since a forger could have made up both the block and a succession to the true committee.
- **Old keys can name successors of their own**, in any epoch. So a later epoch is not enough: the chain of committees must pass
  through the one that the directory names.
- **A true warrant is usually old**, since nobody signs it again. The directory keeps every charter, and that vouches for it.

Validators, standbys, archives and audits later got the same rule for bulletins and snapshots. It has one exception. A rescue lists its
committee before that has made a block, so the survivors' snapshots are by earlier keys. So is the last block before a change of seat,
if the shard stalls just after it. A stalled shard's own keys are therefore judged by the fetcher's chain, and not by its directory.
We considered counting the signers that still sit instead. That is stricter, but a second rescue could then have had no snapshot at all.

[The guarantees](../../docs/guarantees.md#retired-keys) say what remains.

## X5 in detail

[The manual](../../docs/system.md) states the rule. These are its steps and constants, under rules 8.

Anyone may hold a key once it has left. So a shard must learn of every change of keys, or stop listening until it has.

**Learning of a change**

1. Changes of committee are pushed to every shard in slices, without governance: the changes of keys that the receiver lacks, and the latest succession.
2. A slice holds at most 16 successions. A receiver that lacks more is first sent **pages** of 16, which are entries of its log, and asks for each next one.
   A page is not attested, so it counts only if it brings three changes of keys, which is more than governance lets a shard miss.
3. A receiver never goes back to an older committee of a sender. That loses nothing (X1).
4. A new shard starts with the committee of governance that its charter names, and its validators believe no bulletin or warrant by keys from before that.
   It takes no slice or page from any other shard until governance has sent it the directory, since the keys of the genesis may have left.
5. Only governance's stream may hold changes and orders. Governance takes a shard's word only for its own seats, as it has listed or ordered them.

**A shard that was away**

6. A ledger shard whose block time steps ahead by over 15 s, or back, has **stood still**, and the keys that it knows may have left.
   Voters hold that against their clocks (L6), so under any leader it covers 20 s in which none of them has voted.
7. It says so in its stream to governance. It takes no slice or page of a ledger shard until governance has acknowledged that, and
   it has applied all that governance had sent by then. Its fares and its outgoing credits do not wait.
8. The first block of a rescued shard counts as a standstill, and takes governance's committee from the charter. So no seat waits for a shard that has testified and awaits its charter.

**A shard that is cut off** runs on, and cannot tell that keys have left.

9. So before a key is replaced, governance has every shard **set it aside**. The seat changes only once all have confirmed that (G3).
   Governance itself stops counting another shard's key when it orders the seat to change.
10. A ledger shard then takes no slice or page from the key's shard, until governance lists the new committee or says that the key counts again.
11. Slices to and from governance cannot wait so. They need five attestations without the key. The key's own shard hears first, unless the key is dead, and leaves it out of its slices.
    If it finds no five without it in 250 ms, it sends them with it, and asks the standby that is to have the seat. The key counts beside that standby's attestation of the same header.
12. If governance finds only four attestations for the order that sets one of its own keys aside, it sends that slice as a **preview**. The shard sets the key aside, and applies nothing else.
    If the preview shows one change of keys that it has missed, it sets that key aside first.
13. A shard heeds no preview by a committee of which it has set a key aside, and none that would put its directory three keys behind. A new shard that has no directory yet counts from its charter.
14. A key that is set aside still counts in a succession's certificate. So the next change of its committee's keys must be that very one, and of two, the earlier comes first.

**False branches**

15. A validator attests nothing while its log does not lead to the newest keys of its shard that it has heard of, or lacks the last block in which it has seen a seat change hands.
    It stops if another block seats the same keys.
16. A committee names the block that last changed its keys, and every header names both. So whoever knows the true committee refuses a false branch, even one that has seated the same keys.

**Whole committees**

17. Governance retires no shard until the others have heard that they must take nothing more from it (G2).
18. No shard takes a slice or page from one that its directory lists as halted, and a rescue lets no key leave until the others have heard of the halt (G5).
