# A ride that `32b0f75c` captured is paid again (f8-porters-3, open where there is no archive)

**Who found it.** An independent test of the fix for [f8-rules-7](../../decisions/one-name-for-an-order.md).

**How it shows.** `32b0f75c` held and captured a ride by its reference. The same two commands, from another folder whose archive failed, paid it again. With a sound archive the capture was refused, but a second hold was made.

**Cause.** The old hold has no row, and the old capture's key is a hash that covers its hold's id. `hold` never searched the archive, and a search that failed only warned.

**Fix.** In a network that began before rules 9, `hold --reference` searches the archive too. If the archive fails, the hold is made, so that no rider is kept out. But the capture ends with `gap`, and the hold keeps the money meanwhile.

**What stays open.** The ride is paid again by a command that has no archive at all, or one that lacks the ride, as after a recovery. So it is by a plain `debit` while the archive fails. `32b0f75c` paid twice in all these cases too.
The ledger cannot find the old row without the old hold's id. All else that the row has is the payees and the amounts, which a commuter's rides share. These were weighed on paper:

| Option | Verdict |
|---|---|
| Deny if the account has an older row with these amounts | It takes a scan of the bucket, and denies each commuter for 400 days |
| Refuse every capture with a reference unless an archive answers | An office that has no archive could capture nothing after the upgrade |
| Import the old captures' new names | Only the rider may import, and its word settles nothing that it owes |

**Tests.** `older_rides.rs`. `an_older_ride_is_not_paid_again_where_there_is_no_archive` is expected to fail.

**Cost.** In such a network a hold with a reference waits up to 2 s for the archive, and a capture with one waits for the archive to come back, unless it has a key.
