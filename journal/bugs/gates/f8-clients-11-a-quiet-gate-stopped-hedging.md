# A quiet gate stopped turning to its spare (f8-clients-11)

**Who found it.** An independent test of the clients.

**How it showed.** Its first gateway served the directory and timed fares out. From the fifth rider on, about every other tap failed beside a good spare.

**Cause.** Each hedge doubled the delay, though the spare answered at once, until it was longer than a tap.

**Fix.** Under [the new rule](../../decisions/leaving-a-slow-gateway.md) the delay goes by the fares that a gateway has answered, so a hedge that wins does not lengthen it.

**Test.** `hedges that win do not lengthen the delay`, in `cases.json`.
