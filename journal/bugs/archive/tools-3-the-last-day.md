# No statement of a stopped network's last day (tools-3)

**Found by** an independent tester of the operator's tools. After a recovery, the old archive said `behind` of that day for ever.

**Cause.** A statement needs a block after the day's end, or a recent one. An archive cannot tell a network that has ended from one that it has lost touch with.

**Fix.** The caller says so, with `--so-far`. The statement then ends at the last block, and says `so far`. As a default it would give a short day whenever an archive lags. It costs nothing.

**Test.** `the_last_day_of_a_network_that_has_stopped_is_given_on_request`.
