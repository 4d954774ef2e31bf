# Getting the money out of a network whose disks are gone

**The problem.** Checked backups of every validator could not bring a network back, and nothing wrote its balances out. An archive keeps no blocks,
and its shards end at different moments, so a lost shard cannot be continued. [The rules](../../docs/recovery.md#the-rules) open a new network instead.

| Question | Options, weighed on paper | Chosen |
|---|---|---|
| What is a balance? | Each account's last movement loses the money in flight. Counting a credit with its debit needs no order between shards | With its debit. The sum is then the supply at any cut |
| How do authorizations roll forward? | The archive's last record of each is unproven. Adding up totals writes P11 a second time | The ledger's own `judge`, on each operation that succeeded |
| Their order across a move | Sorting all operations would take 80 GB for a day of cards. Only the bucket's first generation comes in order by itself | Those are applied at once, and later generations are sorted at the end |
| A nightly export has credits without debits | Charging them each night would charge them twice. Waiting for a cut without any never ends under load | Such an export is only a base, and keeps its negative balances. One whose shortfalls are borne is no base |
| How does the genesis hold the cut? | A new field changes three verifiers | The network's id is a hash of the cut, the time and one new key |
| A lost row verifies nothing false | A block's list of records also holds those that came with a bucket, so its length proves nothing | Count the debits and the ids in the two other tables |
| Is `balances.csv` enough? | Given alone, it would silently leave every card behind | `init` takes the whole folder if the file is in one |

**Holes in the first design.**
- A cut can count an operation in a bucket's new shard, and not an earlier one in its old shard. Balances do not mind. But the next export would then apply them in the wrong order,
  and could open a closed hold again. Headers name the heights that they follow (Q5), so such a cut is refused unless it is the last.
- "Below zero" is not enough: an account must also cover its deposits and holds, or the new ledger would break P14.
- Suspending must still settle expired transfers, or no gate could learn the fate of a fare that was refused.
- Opening a log writes to it, and a validator believes its own certificates. So a backup is copied first, and its certificates are verified.

**Time.** 2.5M wallets in 4 shards, on four cores of a busy Xeon, in the test build, once each: 2.9 s from the validators, 1.6 s from the openings and an archive,
and 5.5 s from an earlier export, most of it in checking addresses.

Rolling forward from the openings through 299,575 plain fares, in 10,124 blocks of 4 shards, took 0.78 s on the same four cores, and 2.2 s of processor time: at most 7.2 µs a fare.
That was once, in the test build, from a SQLite file of 229 MB in the page cache. At that rate an hour of rush hour (216M fares) takes 26 core-minutes, and 24 such hours take
20 minutes on 32 cores, if the disk keeps up with 165 GB for each hour. So nothing was changed. PostgreSQL and a cold disk were not timed.

**Found by an independent review.** An export took any snapshot of the last 20 s. So just after `admin suspend`, one slow or lying validator could cost it
final fares, with only a warning that the network was not suspended. Now, if governance has it suspended, each state must be suspended too, and no older than governance's.

**At full size:** 30M wallets in 48 shards, in a release build on a quiet 32-core Xeon, once each. From the suspended network's validators on the same machine, 19 s. From the openings and an archive of 150 fares, 6 s,
with the same balances. From an earlier export, 20 s. One seat of each shard was down, and 20 s after its start that archive had not yet moved in every shard. We did not trace that.

## A lost debit that is made again

D5 let every payee keep a credit whose debit was lost. But that debit is missing from its hold's total too, so finishing an old payout paid those lines a second time. So did `collect`.

| Option | |
|---|---|
| `payout run` reads `shortfalls.csv` | A credit has only a payee and an amount, so a stranger's credit could cancel a wage. Each SDK would need the file |
| The export closes such holds | Nothing is paid twice, but the rest of the payout must be worked out by hand |
| Nobody keeps such a credit | The simplest, but it takes back money that was shown, even where nothing will pay it again |
| **A credit is undone if an open hold or mandate could have paid it** | Chosen. Totals and balances then agree, and no client changes |

**Several payees.** At first only unbound holds, and those for the credit's payee alone, were matched. An independent review repeated a lost capture of 160 and 140, and both payees had it twice.
The ledger keeps only a hash of the list, and the operation that had it may be older than the export's base. So the export hashes each account that it knows, and takes any other list to name anyone.
The price: where such holds are always open, small credits are all undone. That is what happens to a lost fare whose credit had not landed, too.

That price proved too high. [K6](../bugs/export/K6-a-strangers-mandate.md) narrows the rule, and every undone credit is now listed.
