# A leader that said `busy` was borne for twice as long as promised (leaders-x9)

**How it showed.** Seed 730111: `[share] 0 of the last 301 fares had a receipt within a second`. Two leaders in a row served only their followers. The first was borne for 5 s and
the second for over 8 s, where L3 says 2.5 and 5. The rushes of 732479, 732799, 733183, 733759 and 737087 failed alike. Found by an independent review.

**Cause.** A follower began each step of 100 ms with the transfer that it counted, and passed over any other within it. A client's budget lets it go round a leader about
every 95 ms, and on a fast network a liar serves each such fare within milliseconds. So only every second fare counted, while steps were forgiven as fast as ever.

**Fix** (`validator/src/detours.rs`). Steps lie on a fixed grid, so every step with a transfer in it counts, as [the rule](../../decisions/failure-detector.md#a-leader-that-clients-go-round-l3) always said.

**Test.** `every_step_with_a_transfer_counts_however_the_transfers_are_spaced`.

**Cost.** A transfer that is on its way as a step ends counts in both. So clients that often write to followers depose an honest leader somewhat sooner. The bounds on how often are the same.
