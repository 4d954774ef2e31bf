# On an overloaded machine, those served wait over 200 ms (timed-3)

**Found by** a review of the changes to tests. `561da7c3` had moved three bounds in `lab/src/sim/timed/loads.rs` to what the code then reached.

| Bound | Was moved to | With the bound put back |
|---|---|---|
| At five times what a machine can do, 90% of the rate stays final | 85% | passes: 5,241 a second, against 5,231 at twice |
| Those served wait at most 200 ms at p99 | 280 ms | **fails:** 260 ms at twice, and 240 at five times |
| While followers return, p99 is at most 130 ms | all seconds but one | passes. The bounds for each second stay beside it |

So the promise P96 is broken when processors run out before the shard's rate does.

**Cause and attempts.** See [overload](../../decisions/overload.md). Nothing more was tried.

**Test.** `an_overloaded_machine_keeps_its_rate_and_its_leaders` has 200 ms as an expected failure at both loads, and 280 ms as an ordinary assertion.

## The ending

Mended by [one controller](../../decisions/one-controller.md). The window holds two blocks and a round of about 70 ms, and the pool half a window. The bound of 200 ms is an ordinary assertion at both loads.
