# Commands that report only what they have seen

An independent review followed the guides as a new operator would, and found commands whose words or silence cost something.
[bugs.md](../bugs/bugs.md#commands-payees-and-contacts) lists them. These were the choices in mending them.

## How `roll` knows of a restart

`roll --restart true` printed "Restarted 16 validators". It had counted the commands that exited with 0.

A validator now draws a random **process id** when it starts, and gives it in its status and its health reports. A restart
counts once the id has changed. We did not use the start time, which depends on a clock, or the counters, which a quiet
validator may not have moved. Standbys are asked through governance's state, since a client has no link to them.

The status also gives the validator's key. Without it, a standby that took the seat during the wait would pass for the restarted
validator.

## What names a build

| Option | Why not |
|---|---|
| The package's version | it is the same for every build between two releases |
| The commit | a container build has no repository, and a changed tree has the same commit |
| A hash of the program's file | each of 343 processes would read all of it as it starts: 125 MB in a debug build |

We use the first eight bytes of the linker's build id. It is in the first kilobyte of the file, and `readelf -n` shows it too. It
says whether two programs are the same, and not which is newer. A program that was linked without one shows zeros.

## A payment that is run again

After `unknown`, people press the up arrow. That signed a second transfer, and in our reproduction both were paid.

`pay` could resend the first transfer in silence. But a script that really makes two equal payments would then be told `paid` twice
for one. So `pay` refuses, sends nothing, and names both ways on. That is true whichever was meant.

`--resend` asks the archive first, whatever the transfer's age. An answer from there is final, so the rule needs no clock of ours.

## Restoring a backup

The guide said to restore onto a stopped validator, and not to pause governance. Ten seconds later the validator was replaced, and
it erased its key when it started. Governance did what it should: it cannot tell a restore from a dead host. `restore` cannot pause
it either, since a validator's host has no operator's key. So the guide now has every step, a test runs those very lines, and
`restore` names the pause at the moment when it tells the operator to stop the validator.

Writing the steps down showed a second trap. An operator resumes as soon as the validator is back, but its peers' last reports may
still miss it. Governance would replace it on those. It now waits for them to lapse.

## Demo accounts

There is no end to the demo accounts, so no check can know every demo address. `Wallet.demo` now needs the genesis of a demo
network, which stops a program from making one. For an address that was copied as text, the SDK and `pay` know the first 100
wallets and 100 merchants.
