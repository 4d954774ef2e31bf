# One tap under a clock that was ahead kept a gate out of service (sdk-3)

**Found by.** An independent tester of the SDKs.

**How it showed.** With the clock right again, 93 of 93 cards were refused.

**Cause.** The postdated fare counted as the one that finds out whether the gate is mended, until its time came.

**Fix.** The probe of [gate-1](gate-1-use-another-gate.md) finds that out. The postdated fare is withdrawn, and honoured at its card's next tap.

**Cost.** That one ride.

**Test.** In `crates/client/tests/cases.json`, which both example gates play: "a fare that was signed an hour ahead…", and its twin in `client_gates.rs`. `a_gate_whose_clock_is_an_hour_ahead_gives_no_ride_away` had a right clock and a postdated fare, so it pinned this bug. The case "after a validator's TooEarly, nothing is honoured…" took its place. An independent tester of the gates found that weaker, since its answer is mocked. So a test of the old name is back, in `client_gates.rs`: real validators refuse every live fare and probe of a gate, each dated an hour ahead on its way.
