# A network of 054f3004, rolled and upgraded under load

    python3 independent/stories/play.py rolled-upgrade --old-program old/target/release/ridgeline --old-sdk old/sdk/typescript

That release makes two shards with an archive and two gateways, and twelve riders pay throughout. Two of its TypeScript gates take taps, one with a till. Its command pays an order a second.
Before the roll it has refunded part of a fare, and its payout of 320 lines is killed after a third. Four times, a rider is turned away at each gate while the gateway is paused, and does not come back.
The story then follows the runbook. Its Rust gate is not in it.

On `2bab294b`, in the `measure` profile, on a busy machine, with seed 17005:

| | |
|---|---|
| The roll | 23 validators in 42 s |
| `admin upgrade` | 0.05 s. The next `pay --reference` and `pay --idempotency-key` were taken, in each shard |
| The load | 9,615 fares paid. The judge found none lost or doubled |
| Old gates | 511 rides, 148 of them after the upgrade. The old till returned its four fares, one of them paid after the upgrade. The new gate refunded the four of the gate without a till, from its folder |
| Old orders | 109, none refused during the roll or after it. From a new folder, the new command paid none again |
| The old `payout run` | exit code 6, `gap`, and nothing paid. The new one settled the plan, and paid nothing when run again |
| The old `refund` | exit code 6, and nothing paid. Its code is `archive-down`, with "it has format 11 … use the build that wrote it" |
| Balances | all 30 wallets of the gates and the office were exact |

## Every run

| Build | Seed | Verdict |
|---|---|---|
| before `08bc129b`, twice | 17001 | the story's own error: it paid from a wallet whose balance it then waited for |
| the same | 17001 | failed: it expected exit code 1 with `gap`, and that release exits with 6. No money was wrong |
| `08bc129b` | 17002 | passed |
| `2bab294b` | 17005 | failed: the old `refund` no longer said `gap`, since the archive now takes format 11. No money was wrong. The runbook names both answers, and the story now takes either |
| `2bab294b` | 17005 | **could not be played, and the cause is unknown:** the two fares of one walk-away were not both paid within 25 s. No record was kept, and tests of recoveries ran beside it |
| `2bab294b` | 17005 | played again to keep a record of that. It passed, and is the run above |

The word `archive-down` is misleading there, and only the old program could change it.

## With older orders refused

The ledger now [refuses an older `pay --reference`](../decisions/what-the-fingerprints-cannot-tell.md), so the story demands one exact code of each old command, and has the old command repeat an order that was paid with `--allow-duplicate`.
These runs are in the `dev` profile, on a busy machine, with seed 580306.

| The story | Verdict |
|---|---|
| as it was, twice | failed: the four fares of the gate without a till were not refunded. The second run kept its logs, in which the new gate asks for `give-back`. Gates had come to need that step after the last run above, and the story lacked it |
| with that step of the changelog | passed: 87 old orders, 563 rides, and all 30 wallets exact |
| the same, on the build from before that rule | failed, as it should: the old command paid the order of 7 again |

## With the record and its index

A migration now leaves the old SQLite file as it was, so the old programs read a database that no longer grows. These runs are in the `dev` profile, on a busy machine, with seed 789796.

| The story | Verdict |
|---|---|
| as it was | could not be played: a walk-away's fares were not paid within 25 s. The record shows that the old gateway died of SIGHUP while it was paused, in the second in which the story's shell ended. The unknown run above had the same symptom |
| as it was, in the foreground | failed on two codes, and no money was wrong. The old `refund` says `behind`, and not `archive-down`. The old `pay` finds the order in its database, and says "paid before", and not `gap` |
| with those two codes, and a second order that is paid after the migration and must give `gap` | passed, as `rolled-archive-first`: 83 old orders, 736 rides, all 30 wallets exact |
| the same, with the validators first, and an old `refund` once they are rolled | passed, as `rolled-upgrade`: 82 old orders, 760 rides, all 30 wallets exact |

So the runbook was wrong to say that the old `refund` works until `admin upgrade`: it stops at the migration. The runbook now migrates last.
Refunds then pause only from the migration to the switch, which is also the window of [keys-2](../bugs/clients/keys-2-an-older-command-with-a-stale-archive.md). And the whole roll can be undone, archives included.

On `46ac63ea`, in the `measure` profile, with seed 18301, `rolled-upgrade` passed: 23 validators in 47 s, 10,999 fares, 81 old orders, 737 rides of which 349 came after the upgrade, and all 30 wallets exact.

## What the three earlier releases stored

Each cell names the test that opens it, in `crates/cli/tests/processes` unless it says otherwise. *By hand* means once, on `46ac63ea`, with real processes.

| | Format 4, `6ab2237` | Format 5, `4eb78bfe` | Format 7, `054f3004` |
|---|---|---|---|
| Validators' disks | `stored::it_finishes_…`, `it_is_upgraded_…`, `each_disk_…` | `stored_5::its_cards_…`, `stored::each_disk_…` | `stored_7::it_finishes_…`, `stored::each_disk_…`; the stories `rolled-…` |
| Backups | `stored::it_is_upgraded_…`, `its_archive_and_its_backups_…` | **none, and not tried** | `stored_7::its_export_…` exports from them. Restored by hand |
| SQLite archives | `stored::it_finishes_…` | `stored_5::its_cards_…` | `stored_7::it_finishes_…`; the archive's `migration::` |
| PostgreSQL archives | the same | `stored_5::a_postgres_archive_…` | the archive's `migration::` |
| History files | it had none | both of those | both of those |
| Exports | it had none | `stored_5::its_export_…` makes a genesis. By hand, that network ran its card, hold, mandate and plan, and knew its refund | `stored_7::its_export_…`. One with debts and a lien, by hand |
| A recovered network | it had none | **none, and not tried** | the story `recovered-before`, which [found a payment that was made twice](paying-twice.md#a-second-try) |
| Payout plans | it had none | `stored_5::its_cards_…` | `stored_7::after_an_upgrade_…`; the stories `rolled-…` |
| Commands' folders | `stored::its_client_remembers_…` | by hand: all 67 orders were resent, and one was refused as paid | `stored_7::after_an_upgrade_…` |
| Gates' folders | by hand, for TypeScript's | the SDK's `cases.test.ts`, with a mock service. By hand, for TypeScript's | `stored_gates::`, `cases.test.ts`; the stories `rolled-…` |
| Receipts | `stored::its_receipts_…`; the SDK's `stored.test.ts` | `stored::its_receipts_…` | the same |

For the gates by hand, each release's own TypeScript gate ran against its stored network, and was left with an owed ride and an unsettled fare. The network was upgraded, and today's Rust and TypeScript gates each took such a folder.
The refunds waited as `gap` until the merchant had run `reconcile`, and then all four riders had their money back exactly.
