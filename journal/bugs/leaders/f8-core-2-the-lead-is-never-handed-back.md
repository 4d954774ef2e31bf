# A first leader that restarted was never given the lead back (f8-core-2)

**Found by** an independent test of the core.

**Cause.** A new process owed the lead to seat 0, but a running one noted only the loss of the epoch's first leader, who is whoever ended the last epoch.

**Fix.** Both mean seat 0, which placement spreads. The wish for it also lasts as long as six changes take on the shard's links, where it lasted a second. On real processes seat 0 led again after 91 s.

**Cost.** Up to six changes of view that were promised, and did not happen.

**Test.** `the_first_seat_gets_the_lead_back_whoever_began_the_epoch_and_however_long_the_links`, in `sim/timed/patience.rs`.
