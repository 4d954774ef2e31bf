# A gate turned to its spare late after a slow spell (U40)

**Who found it.** [The work on hedges](../../decisions/hedges-at-the-gate.md), which accepted it.

**How it showed.** For up to 30 fares, a gate could take over 500 ms to get a receipt past a dead gateway.

**Cause.** The delay lost only a sixteenth with each request.

**Fix.** Under [the new rule](../../decisions/leaving-a-slow-gateway.md), two quick fares bring it down to four times their wait, and 15 s without a fare to 300 ms.

**Test.** `two quick fares end a slow spell` and `so does a pause`, in `cases.json`.

**Cost.** A gateway that dies during the slow spell, or within those two fares, can still cost one tap.
