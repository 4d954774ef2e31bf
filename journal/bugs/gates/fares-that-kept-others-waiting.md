# Fares that got no answer kept the others waiting

**Found by.** A review, for the gates. An independent tester of the gates (the second turnstiles-8), for `give-back`. Both show on real processes.

**How it showed.** One of two shards was down, and its riders tapped without a break. A healthy shard's fare, whose first answer was lost, was then settled after 17 to 167 s, and once not within 200 s.
With 15 fares that nothing could settle, run after run of `give-back` left the same six paid riders short.

**Cause.** Both asked after one fare at a time, in the folder's order, and each that got no answer took a second or more. `give-back` began at the top each time, and is cut short at its timeout.

**Fix.** Both ask after eight at once. `give-back` takes them in a new order in each pass, and makes its returns beside the asking. In the same run, the healthy fares were settled after 3 to 36 s.

**Cost.** In an outage, a gate has up to eight requests open beside its tap, where it had one. A Rust `Ledger` that blocks in `ask` still takes them one at a time.

**Tests.** "a fare that gets no answer keeps no other waiting", in the SDK's `cases.test.ts`, and `passes_of_give_back_that_are_cut_short_come_to_every_fare`.
