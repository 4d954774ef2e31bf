# A leap of block time left governance without a spare standby (clocks-x6)

**How it showed.** The rush of seed 764799: `three standbys report, and no validator could be replaced`. Found by an independent review.

**Cause.** A lying leader of governance made block time leap forward, within what voters accept. It was [deposed for that](../money/money-8-governances-leader-stopped-the-timers.md), but the
leap had lapsed every report. Until the standbys' next ones, up to 2 s later, a replacement was refused for want of a standby.

**Fix** (`governance/src/health.rs`). Up to 10 s of what a step has above 1.25 s does not age the report of a spare standby (G4).

**Test.** `a_leap_of_block_time_leaves_the_spare_standbys_spare_and_an_outage_does_not`.

**Cost.** A standby that dies in an outage of governance of under 15 s may be chosen for up to 4 s after it, and is then dismissed as any silent one is. Governance's state roots change.

**What it does not cover.** A setback still clears all reports. Two liars that lead one after the other can bring one about if honest clocks differ, and it costs the same 2 s.
