# What the fingerprints cannot tell (I6, I8)

**The problem.** [Rules 8](idempotency-keys.md) left four ways to be paid twice. Each had the same cause: the ledger did not know, and went on as if it did, or took somebody's word unchecked.
So there is one rule now: where the ledger cannot tell, it pays nothing, and the command says `gap`. The options below without a test were weighed on paper.

## An older command that cannot read the archive

The `pay --reference` of `054f3004` searched the archive, and so refused an order that an SDK had paid. It cannot read a newer archive. It then warns, dates its nonce to 1970, and leaves all of the past to the ledger, which never knew that order.

| Option | Verdict |
|---|---|
| Keep the archive readable for it | binds every later archive to one schema |
| Refuse the date 1970 | with `--not-before TIME` it sends that time, and the order is paid again |
| Refuse every `once:` nonce | the new `pay --reference` could give no transfer's receipt, and programs that follow formats.md would stop |
| A new prefix for the new command | rules 7 would read it as undated, and pay what they have forgotten. The command would have to know each shard's rules, in mid-upgrade too |
| **Refuse every date but one, the second 1** | built. No older command sends it. To rules 7 it means all of the past, so the new command signs the same under both |

A refused transfer does not say why, so the older command asks again with a probe. Left alone, that probe would have had it say "paid before" of a new order. It is now denied as `forgotten`, and the command says `gap`.
Gates, tills and plain payments have no such nonce. `--not-before now` still gets through, as an undated order that is checked against its key: that is its user's word that the order is unpaid.

**The cost.** We had meant older `pay --reference` to work on. Now it stops at `admin upgrade`, as the older `payout` does.

**An older `refund` cannot be given a better code.** It looks its fare up in the archive before it sends anything, so no rule of the ledger reaches it. Its program calls every archive that it cannot open `archive-down`.
To make it say `gap`, we would have to keep a false archive of the old format, with a gap in it, wherever it may look. It pays nothing, and its reason names the archive. The story `rolled-upgrade` now demands one exact code of each old command.

## An order under a card that is closed

A fingerprint covers its signer and its card. The ledger tries the owner and each open authorization, but it has no trace of a closed one.

| Option | Verdict |
|---|---|
| Leave a row when a card is closed | misses every card that was closed before the upgrade, which is the reported case |
| Ask whether the account ever had a card | no state has that |
| **Any fingerprint of the account's orders, within the key's days, may be this order** | built |

**The cost.** An account that paid orders with a reference before the upgrade needs an archive at hand for new ones, or one `reconcile`, for up to 400 days. With an archive the order takes two more round trips.
Other accounts and chosen keys need nothing. Rules 6 did not keep fingerprints by account, so there any in the bucket counts.

## A refund whose fingerprint may be lost (K13)

The ledger said `forgotten`, the command listed the archive, and the ledger took that list, even an empty one. `054f3004` had wanted `--trust-archive` for that.
Now no list is taken there. The denial is `gap` until the owner has reconciled, so the only archive that is believed is the one that the owner has chosen, once. A gateway that a till happens to use is not.
We first put that denial before the sum, and two tests then got `unknown` for a refund that surely passed its fare. It now comes last.

**What stays** is money that was paid back by a plain payment, for a fare that the fingerprints do cover. [No state tells that from a gift](../bugs/office/K13-a-gateway-hides-a-refund.md).
To demand `reconcile` for every fare from before the upgrade, the ledger would need the time of the switch, and every merchant and gate would stop refunding at the upgrade until its owner's key was fetched. The manual tells those who refunded by hand to reconcile.

## A capture in a gap (keys-1)

| Option | Verdict |
|---|---|
| Let through only holds that the new network has made | a retry can make a new hold, as the failing test did |
| Let through only the key that the ledger derives from the debit | a payout's keys are made from its lines, so prepared payouts would stop |
| **Let through no key that a caller chose** | built. The operation says so already, by its `past`. Payouts now say `Checked` |

A key that is made from a hold or a payout can only have been borne by such a debit, which the export undoes. **The cost:** an operator who captures with keys of its own gets `gap` until the rider has reconciled, or it captures by reference.
