# An overload of over 10 s changes honest leaders (N4)

**Found by** the developers, on a fleet. It is also half of K49, and the other side of K64.

**How it shows.** On the virtual clock, twice a rate of 3,000 changed three leaders in 25 s. Each change cost a second in which the overload had to be shown anew, so those served had a p99 of 723 ms, and the others of 805.

**Cause.** Clients excuse an overloaded leader for 10 s, and then turn to its followers, who depose it. That is on purpose.

**What is mended.** A proven overload outlasts a change of leader, and a new leader's burst is bounded ([surge-1](../clients/surge-1-an-overload-at-a-low-rate.md)). The same run has p99s of 152 and 23 ms, so the promise on overload holds however long it lasts.

**What was tried.** Followers that count no detours while the shard is at its rate. It was built: the two calls of `count_detour` for clients' fares were skipped while `Saturation::is_reached`.
The long overload then changed no leader. But `a_leader_that_pays_itself_at_the_shards_rate_and_ignores_riders_…` failed: the liar kept its lead, and let four riders a second through. So it was not kept.

**Why no other fix is known.** Take an honest leader with more fares than its rate, and a liar that pays itself at that rate and serves each client a few. Followers see full blocks of valid fares in both.
Each client sees a few receipts and many refusals in both, and cannot know what other clients are served. So any rule that keeps the first for ever keeps the second, which then censors for ever.
A shorter excuse would depose more honest leaders, and a longer one would lengthen K64. Only a fee, or proof of which client brought each fare, could tell them apart.

**Test.** `a_long_overload_is_served_as_well_as_a_short_one` asserts the rate and the waits. That no leader changes is its expected failure.
The 15 s that one shard took to change its leader after a site was lost are under [K45](K45-slow-rounds-cap-a-shard.md).

## The ending

The argument above holds, but asks too much. Nobody needs to tell the liar from the honest leader while the liar serves *well*: under an honest one, any holder of an access key could flood the shard, and leave a client only its share.
So a client that gets 250 receipts a second, while three followers say that the shard is at its rate, excuses the leader for as long as that lasts. That is over twice what a gateway asks of a shard at rush hour.
The liar of `starving.rs` serves four a second, and goes as soon as before. The test is an ordinary one.

**What is left.** Leaders still change after 10 s if each client gets less, as at a low rate with many gateways, or if processors run out before the rate does, which followers do not back.
**The cost:** a liar that pays itself at the shard's rate can hold each client to 250 receipts a second for good.

## On many machines

Starved followers made fares late, and the others deposed honest leaders for it, hundreds of times. Three things changed. None was measured apart, and the virtual clock did not show that storm.

- Detours count for less while two other followers are slow or gone, as they did for a follower's own delays. A lying leader cannot bring that about.
- A new leader's time for its backlog also covers forwarded fares, and the rule on most fares.
- A follower judged the new leader by the old one's detours, for one turn. That suspicion seldom left it, but it was logged.

**Tried, and not kept:** ample service excuses a leader without the followers' backing, so that full processors change none either. It fails `load_is_an_excuse_for_ten_seconds_only`, since a liar could then do without the shard's rate.
Its test, `a_long_overload_of_the_processors_changes_no_leader`, went with it. That is back as an expected failure, with the same load, limits and seed.

**Not built:** followers that back `busy` while their own processors are full. On a packed machine they always are, so a liar there could hold each client to 250 receipts a second for good.
And where only the leader's thread is full, as on separate machines, its followers would see nothing.
