# A control total, in place of guesses at what a cell looks like

**The problem.** `w1,1,200EUR40H` paid 1 where 1,200 was meant ([porters-4](../bugs/tables/porters-4-a-unit-like-a-serial.md)), and `w1,2,101/2027 rent` was refused though it was right
([signals-2](../bugs/tables/signals-2-a-reference-like-a-rate.md)). `commas.rs` had grown to 115 lines of rules about units, rates, serials and UUIDs. Each was the fix for the one before. Both rows are three valid cells.

| Option | Verdict |
|---|---|
| One more rule: doubt a serial in a row that is longer than another | misses the file in which every row is as long |
| A strict reader with a fixed count of columns | tried with Python's `csv`: each row of the failing file has three cells, and the sum is 501 where 1,700 was meant |
| Doubt only one to three digits after the comma | would spare dates and invoice numbers. But `1,20040H` is as ambiguous, and it is one more guess |
| Refuse every such file | numeric references are ordinary, and spreadsheets do not quote them |
| **Doubt any digit after an amount's comma, and let a total from the sender's books settle it** | chosen. A bank's batch has one too |

A number that is cut in two is always read as less, so two such slips cannot cancel in the sum. `--total` is checked whenever it is given, and so also catches a lost row.
The refusal of a file without it does not print the sum, which a hurried user would copy. `payout run` needs none, since the plan has the hash of the lines that were checked.
Opening balances have the same doubt and the same option. A file of devices has no sum that anyone keeps, so there the doubt is a refusal.

**Cost.** A file with commas and references such as `1042` or `2027-01` was read before, and now needs `--total`, quotes or semicolons.

**Check.** Among 4,500 drawn files with a typed thousands comma, none gives a smaller amount. That test used to leave out one kind of file, which no rule could tell from an ordinary one. It has that kind now.
We also saved a payout, opening balances, devices to issue and devices to revoke in 60, 59, 61 and 45 ways, as spreadsheets and editors do. None was misread. Each refusal names its line or its cause.
Amounts such as `1.200E+03` stay refused, since a spreadsheet rounds what it shows so.

## Titles above devices

A title was told from a row by what it lacked. But `bus-l,` above `device,where` lacks as much as `Stolen in January,`, so a stolen device with a typo stayed valid, in silence.

| Option | Verdict |
|---|---|
| A title has a space in it | so has `bus 1`, typed for `bus-1` |
| A title has an empty line below it | so has a list that was pasted above another |
| **A list to revoke has no title, except a `# ` comment** | chosen. The refusal says so |

So a titled file that `issue` takes needs a `# ` before it can be given to `revoke`. For `issue`, a title has one cell, and a line with any other is a row. A name alone could never be issued.
