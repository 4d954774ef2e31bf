# A leader that took each slice just in time capped a stream (leaders-x11)

**How it showed.** Of 1,250 credits a second, about 850 landed. After 40 s, 30,720 had landed of 37,494 that were over 10 s old, and the
liar still led. It took the receiver's leader and one lying validator of the sender. Found by [an independent attempt with two liars](../../measurements/two-liars.md).

**Cause.** A follower holds its leader to one slice of a stream at a time ([money-2](../money/money-2-a-leader-trickles-credits.md)), for three timeouts.
The leader's own silences raised those to nearly 3 s. Its accomplice saw to it that the watched slice was half of a full one, which no other displaces.

**Fix** (`Forwarder::has_late_slice`). Once a watched slice has been out for two timeouts, not counting what a leader's silences have added,
each further 100 ms counts as [a detour](../../decisions/failure-detector.md#a-leader-that-clients-go-round-l3). By the code, a leader that is kept must now take
a slice about every 500 ms, which is over 4,000 credits a second for each stream.

**Test.** `a_stream_of_1250_credits_a_second_keeps_up_though_the_receivers_leader_takes_each_slice_just_in_time`, in `client/tests/misled/trickle.rs`.

**Cost.** An honest leader that is that slow with forwarded slices for seconds on end is changed, as under an overload.
