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
