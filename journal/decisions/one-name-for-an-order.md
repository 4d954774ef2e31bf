# One name for an order (M2, I1)

**The problem.** An order had a name for each way to send it. The folder's covered the signer, the authorization, a chosen key and the order of the legs. The ledger's covered that order too, and a capture's hold.
An independent test paid twice in four ways with no fault (f8-rules-5, 7, 13 and 14). And whatever we changed, what `32b0f75c` had paid must stay known.

**The rule.** An order is its account and its paying legs, with their references, in any order. A capture with no reference is also of its hold, and a debit with `expected` of its authorization and total. Different chosen keys are different orders.

## In the folder

| Option | Verdict |
|---|---|
| Rename the files of `paid/` | the older program, in the same folder during a roll, would pay them again |
| Read all of `paid/` for each payment | a back office's folder grows without bound |
| Search the archive with the folder's token | every `pay --reference` would wait for the archive to have the one before, and it helps nothing without one. The folder knows its own payments |
| **Keep `paid/`, and link its files into `alike/` by the new name** | built. A folder that has no `alike/` gets one from its `paid/`, once |

What the older program paid after that was at first known by its old name only, which [was not enough](../bugs/clients/f8-turnkeys-4-a-shared-folder-forgot.md).
Only the very same command may be answered with the first receipt and exit code 0. A likeness is no proof that this payment was made, so it exits with 1.

A keyed order is refused for an unkeyed one only if that has a reference, or is unsettled. Otherwise one plain payment of 2,000 would bar every later top-up of 2,000 to that rider, and a key cannot be given with `--allow-duplicate`.
A keyed order never asks the archive, so a key that is added on another machine is still a second payment. So is one that is dropped there, until the archive has the first.

## In the ledger

| Option | Verdict |
|---|---|
| Clients sort the legs | an authorization fixes their order; receipts would change; and the retry of an old payment would get a new key |
| Clients send the sorted key, after they have probed for the old one | the probe is a debit that must be denied, each SDK needs it, and the older program would not find the new row |
| **Rules 9 write the sorted name, and look under both** | built. It mends every SDK at once |

A capture with a reference is sent under the plain debit's key, and a hold with one under a key of its own. Rules 8 can do both.

## Checked with the older program

`32b0f75c` paid twelve orders of every kind, two of them payouts. This build ran each again, from the same folder and from new ones with no archive: before the roll, after it, and after `admin upgrade`. No balance changed.
Nor did either program pay again what the other had paid in one shared folder. CI has that folder's files, in `tests/stored/paid-8`.

`rerun_jobs.rs` plays every job from several folders, commands and signers, with kills, lost answers, new keys, and a payer that debits its payout's hold, uses its mandate's idempotency key, or imports it as paid.
