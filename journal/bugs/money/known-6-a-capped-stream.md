# A leader that held slices back capped a stream (known-6)

**How it showed.** At 1,000 fares a second into one stream, about 650 credits a second landed.

**Cause.** A follower that stepped in sent one slice, and then waited for seconds again.

**Fix.** The follower that is brought a slice asks for more, until the backlog has landed (X3).

**Test.** `credits_keep_up_though_the_payers_leader_holds_slices_back`.

**Cost.** See [the page of the rule that it shares](money-2-a-leader-trickles-credits.md).
