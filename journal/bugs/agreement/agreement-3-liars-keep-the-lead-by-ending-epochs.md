# Two liars keep the lead by ending epochs (agreement-3)

**How it showed.** Two neighbouring liars paid no fare for over eight hours.

**Cause.** A follower refuses a further end of the epoch from a leader that it had deposed (L1). It kept that fact as its reason for
suspicion. The leader sent a bad block first, and the reason became "it lied".

**Fix.** The fact has a flag of its own, `was_deposed`, which lasts for the view.

**Test.** `two_liars_cannot_keep_the_lead_by_ending_epochs`. **Cost.** None.
