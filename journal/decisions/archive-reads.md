# Reading a large merchant's history

**The problem.** An independent review found that four statements made a gateway's archive look down to its gates, that a date was
found by reading all of an account's later movements, and that a large statement sent no header for seconds. And since lists are
[checked as they are read](../bugs/clients/clients-x35-a-list-can-lack-a-damaged-line.md), a busy account's history waited for the archive's next write.

**The method.** Real validators of two shards took 2,000,000 fares from 100,000 wallets to one merchant. The build from before archived them
into SQLite (1.3 GB) and PostgreSQL 15 (about 3 GB, with 2 GB of buffers), which were then migrated. That took 2 s in PostgreSQL. The gateway and its callers
had four cores. PostgreSQL shared the others with compilers, at loads from 11 to 44, and that alone doubled its figures.
The last ones are [below](#the-figures-before-partitions). Ten million movements, and a database that is larger than memory, were not run.

## Queues

One semaphore of four served all questions. Beside 50 statements, three of three look-ups failed after 5 s. Each kind now has its own
queue and connections: p99 33 ms in PostgreSQL, and 14 in SQLite. A larger semaphore would only move the limit, and take the fares' cores.
All downloads share one turn, on threads of low priority. Waiting for it counts against no deadline, or a crowd would break its own downloads off.

## Dates

| Option | |
|---|---|
| An index by account and date | Two more scattered writes a fare, where writing is the limit. And dates can go back, so the latest date is not the last movement |
| Bisecting the account's heights | Wrong once dates go back, unless a table lists every setback |
| A timeline: for each shard and second, the last block dated in it or before | Chosen. It ascends whatever the clocks did, and costs two statements a write |

The first two were weighed on paper. A random date in PostgreSQL went from 404 ms (median; the slowest of 31 took 890) to 10 to 18.
The timeline is only a hint. If the account's next movement contradicts it, the reader walks back as before.

## Statements

The header's read token had to cover every line, so the gateway read each statement twice. A large one now gets the token that a
balance would give, from the shard's progress, with the payees of its last 1,000 lines. It has seen more than it shows, so a later read may wait for more.
A trailer would be exact, but `fetch` cannot read one.

A line costs the gateway 7 to 10 µs here, with no part above 8%, and the database two look-ups. One core cannot do a million in 5 s, so pieces are read side by side.
Each checks its first line against the row before it, and the statement checks each joint again.

| PostgreSQL, each step on top of the last | Seconds a million | |
|---|---|---|
| Four pieces of 4,096 at once | 6.7 | |
| Prepared statements; the next pieces' bounds are found meanwhile; fewer copies | 4.1 | not timed apart. 5.4 to 5.9 on a busier machine |
| Eight pieces of 2,048, since readers wait for the server | 4.1 | against 5.9 just before |
| The command writes while it reads | 3.8 | against its own 4.8 just before |

A first piece of 256 lines took the first byte from about 100 ms to 35 to 81.

## A busy account

Its proven balance is always ahead of the archive, so the check waited for the next row, and saw that it followed from the newest. That row's balance
is the writer's word, from its state in memory. So the writer now gives that word with each write, for a shard's 256 busiest accounts, in one row that names its height.
A note that is old, missing or different proves nothing, and the reader then waits as before. The validators are still asked.

Side by side on PostgreSQL, with 400 fares a second to the merchant, a first page went from 227 ms (median; p99 297) to 20 (36). In SQLite it takes 9 to 11.
In one pair of runs, writing 150,000 fares took 8.0 s with this note and the timeline, and 7.6 s without them.

On paper: validators that prove past balances would keep old states for it; a last balance for every account is one more scattered write a fare; and
answering as of the last proof would break the read token.

## Sessions

Every use of a PostgreSQL connection is one transaction with `SET LOCAL`, so a pooler's other clients inherit nothing.
**A wrong guess** was that prepared statements could go for everyone. A look-up went from 4 ms to 12, a date took 27 instead of 10 to 18, and the model test ran for minutes.
They are now kept if the session began with the name that we connected by, which a pooler's does not.

A read whose session is closed begins again. A write does only if it had not begun, since a commit whose answer is lost may have happened.

## Migrations

The steps are files of SQL for both databases, and the number is the `format` that older builds already check. `refinery` and its like keep
a table of their own, and one set of files for each dialect. A new table would have locked out gateways whose role was granted the old ones, so it inherits their grants.
Readers may not write, so they read older formats, slowly.

## Totals

| Option, weighed on paper | |
|---|---|
| `SUM` over the day's movements | Seconds for ten million |
| Running totals in each movement | The writer would need every account's, and a checkpoint holds only balances |
| A row for each account and quarter of an hour | One more scattered write a fare, since most riders move once in it. And dates can go back |
| A row for each write of a busy account | 345,000 a day |
| **A row for each 2,048 movements of an account, which names both its ends** | Chosen. Readers add up what lies between the runs, so the writer may forget an account at any time |

Each run must lead from the balance before it to its own, or the reader goes by the movements. A credit's reference is in the payer's shard, which the payee's writer
does not see. So totals by prefix read the lines, on the statement's threads. `prefix` and `delimiter` mean what they do in object stores' listings.

Outgoing references have an index of their own. Without one, a search would read all of a merchant's movements to find its few debits.

## Operations

A table of operations was weighed against a row of `transfers` for each settlement. The rows won: ids kept twice, "never executed", receipts, streams and the
hiding of unproven blocks then hold for operations with no second copy of their logic. Each row carries the whole operation, so that it is checked by its hash as a transfer is.
A debit of eight legs is so stored eight times.

An authorization's state is that which its last operation left. A row that is updated in place would be wrong while a later owner of the account is written before an earlier one.
Open holds are the one list that must shrink. Deleting at each close is a round trip for each journey, and could come before the insert, so closed ones are taken out in batches, and readers check each hold that they list.

## The figures before partitions

### How fast it answers

One merchant had 2,000,000 credits, from 100,000 wallets on two shards. The gateway and its callers had four cores of a busy machine, and PostgreSQL 15
shared the others. Both databases were in memory. Each p99 is of at least 300 random requests, one at a time. The build was `--profile measure`.

| | PostgreSQL | SQLite |
|---|---|---|
| a page of 100 from a date, p99 | 28 ms | 12 ms |
| a page from a cursor, p99 | 27 ms | 5 ms |
| a transfer by its id, p99 | 20 ms | 2 ms |
| the same beside 50 statements of all those credits | 33 ms | 14 ms |
| such a statement over HTTP: the first byte; each million lines | 35 ms; 4.1 s | 18 ms; 2.9 s |
| the same from the command | 78 ms; 3.8 s | 60 ms; 3.9 s |
| the gateway's peak of memory | 200 MB | 260 MB |

### How many rush hour needs

**One archive process on PostgreSQL only just kept up with 60,000 fares a second; run two. SQLite did not.**

    cargo build --release && cargo run --release --example front_bench -- \
        --wallets 5000000 --rate 12000 --seconds 45 --archive sqlite,postgres

One process caught up on 8 shards, from an empty database, with a reference on every fare. It shared 16 cores of a busy
machine with the validators and with an untuned PostgreSQL 15, on 2027-01-01.

| | 266,000 fares | 549,000 fares | The archive's own CPU |
|---|---|---|---|
| PostgreSQL | 70,000 a second | 63,000 a second | 37 µs a fare: 2.2 cores at rush hour |
| SQLite | 29,000 a second | 21,000 a second | 61 to 73 µs a fare |

A first run, at ordinary priority on the same machine, gave 35,000 and 23,000. A fare takes about 700 bytes in SQLite, which
would be 150 GB for an hour of rush.

All these runs were made before every write to PostgreSQL was synced, and those above before the archive checked payers' signatures. One smaller run since, of 105,000 fares on 4 shards and a
busy machine with AVX-512 IFMA, gave 53,000 a second at 35 µs a fare on PostgreSQL, and 27,000 at 57 µs on SQLite. Each shard's
thread does its own checking. A processor without IFMA will pay more for it, and has not been measured.

All were also made before each id was [written twice](../bugs/clients/clients-x33-silent-damage-to-the-archive.md), which made writing to PostgreSQL about 15% slower in a small test.
[Seals](../bugs/clients/clients-x34-damage-to-the-archives-other-tables.md) have since added three statements to each write.
So one process may no longer keep up.

Both slow down as they grow, since the indexes by id and by account are written all over. These databases fitted in memory.
One that does not, 48 shards, and the gain from a second process have not been measured: expect the database's disks, and not
the number of archives, to set the limit.
