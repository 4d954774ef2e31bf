# A flood beside a lying leader cost riders their fares (U25)

**Found by.** A run at full size, and then a trial with one busy merchant.

**How it showed.** On the virtual clock, with one account over its rate and a leader that says `busy`, 1,074 riders were given up in three seconds. With no liar, the honest leader was changed after 12 s.

**Cause.** The flood's receipts showed the gateway a leader that serves all it can, and showed the followers one that serves most fares. Its late fares went to the followers after 10 s, and each earned two more copies.

**Fix.** [A flood is no evidence](../../decisions/whose-refusal.md) for a leader, or against it. No rider is given up in that run, and the longest wait is 298 ms.

**Test.** Those of `lab/src/sim/timed/limits.rs`.

**Cost.** For 2 s after a client has come to it, a follower counts the payers of each final block.
