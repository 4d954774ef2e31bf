# Five limits that stay rules

Each was listed as a bug. For each, this page has the fixes that were looked for, and why none holds. U17 was among them, and [is mended](owed-keys.md) for holds and mandates.

## K1: two payments with no name are two payments

A rider who takes the same bus twice signs the same payee and amount twice, and so does an invoice that two machines pay. Only the nonce and the expiry differ, in both cases.
A rule that refuses the second within some window refuses an honest fare, and lets a later duplicate through. It would also take a row for every fare. So only the sender can say which it means, by a key or a reference.

## U12: a hold from before a freeze is as good as paid

A rider can be its own controller, with a second key that nothing tells from an issuer's. So whatever a controller can do to a thief's hold, a rider can do to an operator's, between the entry and the exit.

| Fix | Why not |
|---|---|
| A freeze suspends captures, or a controller may close a hold | The rider escapes its fare |
| Only holds without payees | The thief names itself as the payee |
| Only holds that are younger than some minutes | So is a ride's, and the thief captures at once |
| A list of true operators in governance | It would work, but is a new feature, and the ledger has no such list |

And it would save nothing. Whoever can put a sum on hold for itself could have paid it to itself in the same block. What a thief gained beyond that was [the lock-out](../bugs/keys/f8-rules-16-a-thiefs-holds-bar-an-account.md), which is mended.

## U19: a gate has a card sign for later days

The ledger sees only signed bytes, so it cannot know when they were signed, or what the rider was shown.
A debit could have to name a recent block, which nobody can know ahead. But the card would have to be online, or believe the gate, and offline taps are signed hours before they are sent. That does end signing for later days, and leaves the first day's limit; it is a new format for every card.
A counter in the card would let a later honest fare void the stolen ones, but one lost fare would then block others, which M2 is there to prevent. So the bound stays the card's limit, until it is closed.
A credential's payees and amount bind a device and not a key of the ledger. A thief with a gate's credential reaches validators only through a gateway, which enforces them.

## U20: an access key reads, and can have a leader changed

`follow` is the role by which an archive gets the blocks, so its holder reads them. Hiding travel from it would take encrypted fares, which validators could not execute. The bound is that no other key needs that role, and that it can be revoked.
A follower must replace a leader that ignores a client. It cannot tell that from a client that sends to the followers alone, or more than the leader can take, so a key can cause a change of leader. That costs time, and never a wrong answer.
A receipt from before rules 5 has its balance under signatures that were given out then, and no later build can take those back.

## U21: a thief changes the key first

With no controller, the key is the only thing that tells the owner from anyone else, and both have it.

| Fix | Why not |
|---|---|
| A new key takes effect after a delay, in which the old one can call it off | The thief calls off the owner's change too. Meanwhile it empties the account, which takes no change of key |
| The first key can always take the account back | Then so can its thief, for ever |
| Every account must have a controller | The ledger cannot know a second party from a second key on the same phone, and stored accounts have none |

A controller is the fix, and `account open` makes one.
