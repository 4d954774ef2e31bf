# A hung gateway behind nginx lost fares (U27)

**Who found it.** [The trial of the proxies](../../measurements/edge-and-answers.md).

**How it showed.** With one of two gateways paused, 15 of 598 taps failed, and they went on failing.

**Cause.** nginx has no health checks, and gives the hung gateway another fare whenever a gate gives one up. A gate with one address never hedged.

**Fix.** It hedges to that address on a second connection, after 250 ms or more. `least_conn` gives that to the other gateway. None of 600 taps failed.

**Test.** `a gate with one address hedges to that, …`, in `cases.json`.

**Cost.** A handshake at the first such hedge, and a second connection until that has been idle for 110 s. A hedge can still meet the hung gateway, if that has no more fares than the other.
