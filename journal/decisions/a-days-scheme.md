# The example of a day's scheme

The manual had a recipe for each operation, and nothing that showed them as one scheme whose books agree. [`examples/scheme`](../../examples/scheme) is that, and [its page](../../docs/scheme.md) is a test.

| Question | Chosen | Passed over |
|---|---|---|
| Language | Python, whose own library has zip, CSV, decimals, time zones and SQLite | TypeScript has the `Gate` and `Office`, but Node.js 20 has no database, and a cap needs a transaction. The price: the example's bus checks no card's signature, so `back-office.ts` stays |
| The cap | Each ride is priced once, in one SQL statement, and paid under its own idempotency key | `collect` needs no keys, but it leaves a bus ride no debit of its own to find or refund |
| Who is paid | A clearing account | Paying operators directly makes whoever carried the last ride bear the whole cap |
| Settling | All that was ever earned, less the clearing account's debits in the archive. The key is the sum that was paid before | A table of settlements would not know of refunds by `ridgeline refund` |
| A hold's amount | The highest fare | What is left of the cap lets a poorer rider in. But a tap that was run again after another ride then had another amount, was denied as `key-reused`, and left its hold |

`settle` reads every ride and all of the clearing account's history, and `deny-list` reads each account in turn. That suits an example, and not a million riders.

## GTFS

Caltrain's, Donan Bus's and the Lisbon metro's feeds were read as folders and as zips. The largest has 64,977 rules, and takes 0.5 s, which each command pays.
Of 180 variants of three of our files, none gave another price without a message, but for rules that had only their heading: every fare then applies everywhere, as with no such file.
Semicolons and tabs are refused, as GTFS says. Headings in another letter case are read, since `Origin_ID` would otherwise pass for a rule from any zone.

## The trial

Someone who had written none of it ran the page for half an hour, with real keys. The last run had 54 riders, 285 killed commands, a dead validator in each shard, 21 pauses and a full disk.
Each rider paid exactly the lesser of the cap and the fares. A frozen account and a replaced key paid nothing. These were found, and mended:

- After `account set-key` a rider could get no card, since the example took the key for the address.
- A frozen account was not on the deny list.
- A bus's taps from 1970 or next year were charged, each under its own day's cap.
- A missing `scheme.db` was made anew, and gave an empty deny list.
- `tap-in` of a ride that had ended said "open".
- The hold's amount, above.

A `scheme.db` from an old backup lets a rider pass the cap [until `settle` has run](../bugs/office/U9-restored-books-lack-rides.md). Failing when an operator has had more than it earned would also fail after an ordinary late refund.
