# After a recovery, every card that tapped in the outage was barred (gate-6)

**Found by.** An independent tester of the gates.

**How it showed.** Eight of eight later taps were `barred`.

**Cause.** A sound fare of another network counted as damaged.

**Fix.** It is honoured. The gate does not ask whether this network continues that one: a network that `4eb78bfe` recovered cannot say, and only the gate itself writes its folder.

**Cost.** The operator loses those that were not paid, within the daily limit.

**Test.** In `crates/client/tests/cases.json`, which both example gates play: "a fare of the network before a recovery gets one ride".
