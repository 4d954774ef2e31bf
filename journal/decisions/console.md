# The console: where its files and its figures come from

**Files.** `cargo build` must work without Node.js. Committing the bundle would put 94 KB of minified code, which nobody
reviews, into the history at every change. Embedding it if it happens to exist would make two different binaries from
one commit. So the gateway reads four named files from a folder when it starts, and without one says how to get them.

**Figures.** Nothing here may slow a fare, and a gateway has one thread. The survey therefore has its own thread and
links, starts only when somebody looks, and makes its JSON once a second for all who do. With 343 validators it used
0.39 s of CPU in 41.5 s, and an answer was 65 KB. A fare pays a logarithm and two atomic additions for the chart of waits.
We did not measure what one status request a second costs a validator.

A status is one validator's own word. Taking the highest height would let one liar hide a stall, so the console shows
what three report, as governance does. The network's rate is governance's, which is certified but a few seconds late;
that is why the gateway's own count is drawn beside it. Only a gateway can see waits, so those are of its own fares.

**Fault buttons are the demo's own route.** At first the demo killed only from the terminal, since a button seemed to need
an endpoint that kills processes in the code that faces the public. It does not: the route is in `cli/src/demo`, which hands it
to its gateway beside the pages, so no option of `ridgeline gateway` turns it on. It signals through the supervisor, which holds
its children's handles, so a reused process id cannot be hit. Asking for the token would put a paste before the first click,
or the token in a URL. The route instead demands JSON's media type and a loopback `Host`, which keeps other web sites out.

**The look-up has no route of its own.** One under `operate` would show riders' travel to every operator. It uses the SDK
and the caller's token, so the gateway's scopes decide.

**Names replace keys in a decision's text.** Recording seats in the decision would change governance's certified bytes, and a
second wording of every cause, act and command would drift from the first. The price: a witness that has since moved is
named by its latest host. Eight digits that fit two keys are left as they are.

**Starting.** From an empty folder to the printed link took 0.8 to 1.8 s in four runs (24 validators, two archives, the dev profile,
32 cores at a load average of about 200), so nothing was tuned.

**What looking showed, and no test had.**
- Starting a sentence with a capital turned the key `fedfdf20` into `Fedfdf20`, and six witnesses' figures buried the
  decision. They are folded away now.
- For a moment after a replacement, the seat had the dead validator's key and the new one's state: the directory lags
  the shard. The survey now takes the committee from the shard's own succession.
- A stalled shard's tile overflowed with the longer word, and the chart of waits had no unit.
- With four fares a second for each rider's thread, one stalled shard of three cut the whole demo from 150 fares a second
  to 56, as if it had slowed the others. Each thread now has one.

## Where each state comes from

| What | Means | From |
|---|---|---|
| fast | most of the shard's blocks are final in one round, with all seven votes | its leader's counters |
| slow | most are final in two rounds. They are just as final | the same |
| stalled | no block has been final for 3 s, as when governance marks it. `ridgeline status` fails from 10 s | the height that three of its validators report |
| no quorum | fewer than five of its validators are serving | its seats' states |
| wrong time | its blocks are dated more than 10 s from the gateway's clock. Its accounts cannot pay once that has grown | the time that three of its validators report |
| refusing | it would turn a fresh transfer away | five of its validators |
| leader | the seat that leads | the view that three of them have reached |
| catching up | it is restarting or rejoining, or is 3 s behind | its own word |
| halted | it has stopped signing, for a rescue | its own word |
| down | it has not answered this gateway within 0.9 s | |
| transfers a second | in the network, and through this gateway | governance's certified figures, a few seconds old; the gateway's count |
| wait | from a request's arrival at this gateway to its answer, `unknown` included; up to 4.4% too high | the gateway's clock |
| decisions | governance's last 50, with their evidence. A validator is named by its host, and by the shard and seat that it has or last had. Other keys stay in hexadecimal | its certified state |
| audit | that of [`ridgeline audit`](../../docs/cli.md), when you ask for one | verified snapshots |

## The support desk

- **A search is in the URL's fragment,** so Back, a reload and a colleague's link all work, and no proxy logs a rider's address for it. Cursors only go back in time, so "newer" is the browser's Back.
- **A reference needs an account.** The archive keeps references by account, and a token's scope is an account. The desk asks both directions.
- **A statement is the gateway's CSV.** Writing it from parsed lines would repeat the rules against spreadsheet formulas. A plain link could carry no token, and would save a statement that broke off. So the SDK has `statementCsv`.
- **`keepAsking` did catch errors,** in `repeat`, but only the browser's log had them. The page now shows a round that fails.

With 200,000 movements, at a load of 70 on 24 cores, once each: the first page took 1.0 s, each older one 0.18 s, a reference 0.23 s, and the 49 MB statement 2.0 s. Up to its last line that file was the command's, byte for byte.
A paused archive is named after 15 s, and the balance does not wait for it.

A trial from the manual found that a card which had paid only through holds showed "Paid in all 0", since a hold's debits are not in its card's `total`. It now shows what is used of the limit.
It also found that a receipt in UTF-16 was refused. Left as they are: a link without a token shows two forms for one, and a history of exactly 20n lines ends with an empty page.
