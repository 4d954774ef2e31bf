# History files keep a credit's place

**The problem.** A credit names no payer. An export knows whether its debit is counted only by its place: the shard that sent it, and its position in that stream. The database had both, and the files dropped them.
For a credit whose transfer was in a gap, the export guessed the place back by payee, amount and time. Transit fares are all equal, so the guess was wrong in [ten ways](../bugs/export/hangars-7-credits-of-a-gap-in-history-files.md).
Seven were patched, one at a time. With the other three, a shop that was paid 705 opened with 1,405, and another had 3,500 from one archive and 0 from two.

| Option | |
|---|---|
| Patch the three | Each bug's page had an untried patch, and each patch was thought to bring back another case. Equal credits cannot be told apart by what they have in common |
| An id in each stream entry | A credit grows from 40 bytes to 72, on every fare between shards, for a case that takes a disaster and a gap |
| **Two more columns in `credits`** | The export asks files what it asks the database. The source is about 190 lines shorter |

## Which files are read

The old code read all files, but only if a gap was given up. By reading, that was a hole too: a gap that another source fills can hide the block that sent on a credit from a lost tail.
Reading all files every night would take hours. The database already keeps each shard's cursors at the end of each partition, so a file is read only if some cursor had passed a counted stream's length by then.
A nightly export of a healthy network reads none. The rule uses no clock.

## Older files

A credit whose transfer the archive had is placed by that transfer, as before. One whose transfer is in a gap has no place, for good: a merge keeps it so.

| Option | |
|---|---|
| Keep the guessing for them | It keeps the wrong answers, and the code |
| Give them all to their payees | A counted one is then paid twice, at the bearer's cost, and nobody can take it back |
| **Count none, and list them** | A payee may lack a credit until a person has settled it. If it has spent the credit, the rule for overdrawn accounts covers that |

The list is cut down only by facts. A row is left out if the file's cursors are all within what is counted, if the base has judged its block, or if another source has that block and does not list the credit.
Two archives know one credit by its shard, height and step.

## How it is checked

`exports.rs`, in the archive's tests, keeps twin archives with the same blocks and gaps, of which one moves its rows to files. Over 24 seeds of one flat fare, stalled streams and moves, the exports must have equal balances and debts:
from one archive and from two, with a base and without. They hold 378 credits without debits. The old code failed it. Another 16 seeds cut the two columns off the files: no shop may get more than without files, and what it lacks must be listed.

**A wrong guess.** The first port of the test of porters-1 passed on the old code. Its base had gone past the start of the second gap, which the bug needs it not to.

**What stays.** If the block that sent a credit on is lost from every source, the credit is still [matched by payee and amount](../bugs/export/K8-credits-that-were-sent-on.md), and listed as `credit-sent-on`. No file could keep what no source has.
