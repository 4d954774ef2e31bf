# The read token

**The problem.** A client's later reads must include every transfer that it has seen final (Q2). About 98% of fares
cross shards, so the credit lands later than the receipt, in a log whose heights the client has never seen. Any one
validator answers a read, and may lie by answering truthfully from the past.

**Options,** weighed on paper.

| | Why not |
|---|---|
| A height for each shard | A receipt cannot say at which height the payee's shard will apply the credit. |
| The ids of the transfers seen | Grows without bound, needs a proof for each, and misses what was seen only in a balance. |
| Block times | Clocks would decide what is correct, and a shard's time says nothing of the slices that it lacks. |
| Ask five validators | Five times the work, and all five may truly not have the credit yet. |

**What we chose.** Heights, and positions in streams. Streams are numbered and applied in order, so one number stands
for all earlier credits too.

- A receipt adds its height, and that the payee's shard must have applied its credit's position.
- A reading adds its height and *all* its counts, since a balance may reflect any transfer before it. What the shard had
  sent, its peers must have applied; what it had applied, they must have sent.
- A reading also drops the counts that its height now implies.

The validator is told the floor so that it can wait for it, but the client checks the proof against the floor itself.

**Size.** After one cross-shard fare a token has two entries, and 62 characters as text. A reading among 48 busy shards
adds 94 entries of 12 bytes. The entries are sorted lists, not trees, because one process may hold millions of tokens.

**Keeping it under 4 KB (Q8).** A token that had read all of 48 busy shards took 31 KB, and proxies take 8. With 96 it takes over 100 KB.

| Option, weighed on paper | |
|---|---|
| A denser encoding | The counts grow as the square of the shards: still over 40 KB. It would need a new form in three verifiers. |
| Drop the counts that a shard's reading added, keep its height, and fetch them again before each read | Every later read then costs one more for each such shard, for ever, and fails while any of them is down. It also needs a new form. |
| Drop the counts that are demanded *of* a shard, once a reading of it shows them reached (chosen) | Each count is paid for once. The form is unchanged, so every reader and archive takes it. If a shard is down, the token is only longer. |

A reading that is taken for this is shown to nobody, so its own counts need not be added. A gateway does it for the tokens that its reads return, and never for a fare's.
It asks a shard at most every 50 ms, for all its callers together, and with no floor. So a false token hurries no slice and holds no validator's place.
The libraries do it only when asked: a back office that reads thousands of balances with one token in memory would otherwise read each shard again after every few.
The TypeScript client sends a gateway only the part of a long token that concerns the shard that it reads.

**The price.** Someone who has read one shard and then reads another may wait for a slice between the two, even if none
of its credits concerns that account. The client cannot know which do.

**Buckets that move (Q3, Q5).** A proof lists the bucket's earlier owners, and the client reads the counts of each in
order before it reads the present owner again. The token holds nothing for any one bucket.
[settling.md](settling.md) tells how that list is kept short, and what the first design missed.

**How we know.** `crates/client/tests/session/reads.rs` plays each case with readings made by hand. Removing the check
of the floor or of the directory's version, skipping the visits, or being off by one in a credit's position each makes at
least one of those tests fail.

## Q3 to Q10 in detail

[The manual](../../docs/system.md) states the rule. These are its steps and constants, under rules 8.

- **Q3** A bucket's certified state has its **generation**, which counts the owners that it has ever had. It also lists
  the earlier owners through which a credit may still pass. The client first visits each of those: it reads that shard's
  counts, and adds them to the token. A move **settles** a few seconds after it is done (G2), and the old owner is then
  struck from the list. From then on a read costs what it did before, and the old owner may be down.
- **Q4** A client also refuses a header that is dated more than 10 s from its own clock, so that a liar cannot feed a new
  client the past. That holds in both directions: a header from clocks that were ahead would otherwise stay fresh.
- **Q5** Suppose that a payer moves from shard A to B, and pays a merchant in C. Whoever has read the merchant's balance
  must not be shown the payer's old balance by a validator of A. So a header lists its **dependencies**: heights of shards
  that its reader must reach. A shard adds the sender's height when it takes a title or forwards a credit, and adds all
  the dependencies of each slice that it applies. The token takes them as heights. A dependency is dropped once every
  shard's directory lists a height that is as high. The token then covers it by the directory's version, and a client
  refuses any header below the heights in its directory. Unless the header has that version itself, the client must have it from governance. An archive must reach those heights too. They also cover a retired
  shard, so a token forgets it once governance's own directory lists the retirement. While nothing moves, headers list no dependencies.
- **Q6** The token also remembers whom its latest credits between shards are for: 16 in its text, 1,000 more in the command's file, and at least 65,536 in memory. Before a fare from such an account is sent, the
  client reads that account with a token that asks for those credits alone. So the fare is not declined for want of them: it waits, or
  ends as unknown without being sent. No other fare waits, and nor does one that expired over 10 s ago, which cannot be declined.
  A text that leaves payees out says so. For ten minutes, each fare that is sent with it then has its payer's balance read first. If that is too low for all of the payer's unsettled fares at that gateway, it waits for every credit to its shard that the token has seen.
- **Q7** Q1's proof shows a page of up to 16 accounts. For a reader who may see only one, the gateway shows the proof to all seven
  validators. Each that holds its block as final checks it, and signs the block, the account, its balance and its owners. Five
  signatures, by the keys that the header names, take the place of the page and its path. Q2 to Q5 apply as before. Such a read
  needs five validators, as a fare does, and counts against the connection's allowance (M7).
- **Q8** A reading adds two counts for each other shard, so a token that has read many is **shortened** past 3,600 characters. The client
  reads the counts of the shards of which the token demands most, and keeps their heights in place of the counts that they have reached.
  Those readings are shown to nobody, so they add no counts. The short token demands all that the long one did.
- **Q9** A card carries no token. So a leader that would decline a fare first asks the leaders of all other shards whether they have a credit for its payer, whom it names by three bytes.
  If one has, it fetches that at once. The fare waits until it can be paid, or all have said no, but at most 500 ms. A follower that is given such a fare waits that long before it forwards it.
  The leader asks again every 120 ms, and then all seats of each shard that it waits for. While three say yes, and their stream brings nothing, the wait goes on, up to 5 s. The leader tells its followers so.
  A follower's forward ends the wait, except for a quarter of a timeout (50 ms) after a new leader begins to propose: the credit may have been dropped with the last leader's block.
  If a shard says yes by then, the leader tells its followers at once. Each takes the fare back, once in a view and only if it cannot be paid, and waits as before.
  A waiting fare is judged after the block on which the view builds. For 5 s after it has led, a follower judges each fare so before it forwards it.
- **Q10** Q9 is a courtesy, since no shard can count a credit that is stuck in a dead one. A **top-up** is done only once its payee's account has been read with a token that asks for its credit.
  A repeat does not name that credit. So the client first reads the payer, and then asks for all that the payer's shard had sent by then.
  While the payer's bucket lists an earlier owner (Q3), no "no" counts, and the fare waits up to 800 ms.
  A shard that has let the time run out, or is marked as stalled, is asked on, and not waited for until it answers. At most 256 fares wait, and 4 of one payer. Rounds of asking are 2 ms apart for each shard, and at least 20 ms.
