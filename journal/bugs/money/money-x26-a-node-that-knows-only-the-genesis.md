# A node that has not heard that keys have left believes them (money-x26)

**Open, but for a ledger shard's bulletins.** It is for nodes what [clients-17](../clients/clients-17-a-new-client-and-old-keys.md) is for clients.

**How it shows.** Three keys have left governance. A new standby has only the genesis, and a liar is the first to answer it. Those keys and two liars show it a directory in which it is dismissed, and it erases its key.

**Why no rule can mend that.** It gets the same bytes as if those keys still sat, had dismissed it, and nobody else could be reached. It could refuse them only by never believing a governance of which it has heard just five.
The same goes for an archive without a checkpoint, which believes the first governance that it hears ([archive-x30](../archive/archive-x30-a-new-archive-did-not-wait-for-governance.md)), and for any node that was out of touch while the keys left. Three keys are enough to show what a dropped block held.
A whole shard that was down can lose [all seven keys, or all its accounts](#a-whole-shard), this way. The thief needs one key that the shard knows, and [a fix that took that need away](../rescue/rescue-x1-only-strangers-are-left.md#the-fix-that-was-undone) was undone.

**A part that is mended** (G1, `validator/oversight/bulletins.rs`). A spare at its start, or a validator on an empty disk, went by a ledger shard's bulletin until it had heard governance
([money-x20](money-x20-a-bulletin-by-a-retired-shard.md)). So five old keys of any shard could leave it deaf until it restarted, or have it follow a shard to which it was not assigned. A false snapshot could then have it erase its key.
Now nobody takes more from such a bulletin than whom to ask. The tests are `a_standby_is_neither_deafened_…` and `nor_on_the_word_of_a_snapshot_…`, in `client/tests/governed/hearsay.rs`.

That has two costs. While governance is down, a validator without a log learns neither its shard nor that shard's new members, unless the genesis or its own files name them. It waits, and is one of its shard's faults meanwhile.
And a true copy from a ledger shard no longer warns it of governance's old keys.

**What to do.** Destroy replaced keys. Replace a validator that was misled.

**Test.** `nor_to_one_that_knows_only_the_genesis`, in `client/tests/governed/stolen_keys.rs`, is an expected failure. So are the three in `sleepers.rs`, beside it.

## A whole shard

**How it shows.** A shard is down. The operators say `admin go-on-without`, and keys leave governance. A thief gets five that sat together, and one that the shard knows, with which to connect.
When the shard starts, the thief speaks before governance does. An independent review found the first row below.

| The thief sends | What happens | With the guard below |
|---|---|---|
| a bulletin in which the shard has retired | all seven erase their keys, so no rescue is possible (G5) | they keep them |
| a slice that founds a shard of the thief's, and orders every bucket handed to it | the shard's own final blocks give away all its money; no key is erased | the same |
| both | all seven erase their keys | the same |

Without the thief, the same shard finds governance, and passes the audit.

### A guard on the key was tried

That a validator must believe old keys does not show that it must destroy its own on their word. So we built a **guard**: a validator that has a seat by its own
final blocks keeps its key, until those blocks give the seat to another, or show that the shard is empty or has retired.

It stopped the first attack, and neither of the others. Old keys cannot sign for the shard, but they can give it orders, and it then signs the evidence itself.
And the second row needs no erasing: the keys that are kept belong to a shard whose final state has no accounts. Nothing takes a final block back.

It also brought [promises-12](../promises/promises-12-a-missed-retirement.md) back. A validator that is replaced while it is down, or whose shard retires meanwhile, still has a seat by its own blocks. So it kept its key for good.
Five tests in `departed.rs` failed, and one in `policy.rs`. Showing it the shard's succession could mend the replacement, but a rescue has none, and a retired shard has nobody left to show anything.
Keys that are never erased are what this thief lives on. So the guard was not kept.

### So was holding governance's keys back

A shard that is out of touch holds up every replacement in governance, until the operators go on without it (G3). We made that command pass over governance's own seats.
The thief then gets no keys, because none leaves. But no dead or lying validator of governance can be replaced while any shard is out of touch, and that is for ever if a shard is beyond rescue.
Governance has no rescue, so its third loss would end all replacements in every shard, with no thief at all. Eleven existing tests, of about a hundred that we ran, waited in vain for a replacement.
This was not kept either. Operators get the same protection by not giving the command, and only they can know whether the shard will be back.

### Why no rule gives all three

1. A shard obeys no keys that have left governance.
2. A shard that comes back obeys governance, with no new word from the operators. The policy moves buckets and replaces validators unprompted (G4).
3. Governance can replace its own keys while a shard is out of touch.

In one world the five keys still sit, and order the shard drained. By 2 it hands its buckets over. In the other they have left by 3, and the thief sends the same bytes. The shard does the same, against 1.
We give up 3, and operators who say `admin go-on-without` give up 1, as in [money-9](money-9-money-from-old-keys.md#why-it-has-a-price).

Giving up 2 was not built. It would take the operators' signatures on every order that moves a bucket or a seat, and on every charter and retirement, so the policy could no longer act alone.

**What to do.** After `go-on-without`, destroy the keys that leave governance before that shard starts again.
