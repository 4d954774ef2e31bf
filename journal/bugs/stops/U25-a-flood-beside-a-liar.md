# A flood beside a lying leader cost riders their fares (U25)

**Found by.** A run at full size, and then a trial with one busy merchant.

**How it showed.** On the virtual clock, with one account over its rate and a leader that says `busy`, 1,074 riders were given up in three seconds. With no liar, the honest leader was changed after 12 s.

**Cause.** The flood's receipts showed the gateway a leader that serves all it can, and showed the followers one that serves most fares. Its late fares went to the followers after 10 s, and each earned two more copies.

**Fix.** [A flood is no evidence](../../decisions/whose-refusal.md) for a leader, or against it. No rider is given up in that run, and the longest wait is 298 ms. On full processors a busy payer also falls to its least rate. On real processes, riders' p99 beside one merchant is 132 to 137 ms, where it was 453 to 1,591. The run at full size was not repeated.

**Test.** Those of `lab/src/sim/timed/limits.rs`, and `a_busy_payer_gets_the_least_rate_in_all_while_riders_wait_for_processors`.

**Cost.** For 2 s after a client has come to it, a follower counts the payers of each final block. A payout gets 625 payments a second while its leader is short of processors and has riders.
