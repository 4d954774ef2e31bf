# A recovered network's first statement hid the morning (depots-10)

**Found by** an independent tester of the operator's tools. **Fixed.** The statement gave the balance at the recovery as that of midnight, and no warning.

**Cause.** Only pages looked at when a continuing network had opened.

**Fix.** The opening line has that time. `statement` and `totals` warn, and a gateway adds the header `Whole-Since`. The SDKs show the opening line's time; their `totals` do not pass the header on. It cost nothing.

**Tests.** `a_recovered_networks_first_statement_opens_at_the_recovery`, in `archive/edges.rs`, and the warnings in `processes/continuity.rs`.
