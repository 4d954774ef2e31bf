# After a power cut, every muster waited anew for a shard that was down (muster-x35)

**Found by** the simulator, in a trial of all tests. Seed 5810000 needed over the 60 s that a recovery may take. Changes to other timers then shifted it to 14 s, which was chance.

**How it showed.** All of governance loses power while one of its seats changes hands, and shard 1 has three validators left. Governance then stood still four times for 10 s, and only after that could it rescue shard 1.

**Cause.** Each epoch that ends before the rejoins are final brings the doubt back ([muster-x31](muster-x31-a-seating-overtakes-the-rejoins.md)). Each spell of doubt started R7's patience afresh.

**Fix.** A process remembers which shards and archives were silent for its whole 10 s. In a later muster of the same doubt it asks everybody afresh, and waits 3 s for those and 10 s for all others.
A shard of which one validator says that it has seen more gets its 10 s again. Half of the shards must still agree, each time.
The list goes with a rejoin, with the process, and when R10 raises a new doubt.

**Why R7 holds as before.** It promises that a witness is heard if it speaks in the first 10 s. Every muster of one doubt is about what the same disk had forgotten when its process began, and each witness still has 10 s after that.

**Not chosen.** Keeping the answers, since a slice may have reached a witness since. Keeping only the time, since a shard that was never asked or never silent would lose its turn.
No wait at all, since a witness that has come back must be heard: an archive takes up to 2 s to speak.

**Cost.** A witness that is silent for the first 10 s, and returns between 3 and 10 s into a later muster, used to be heard and now is not. By then the shard has already signed blocks without it. Each further muster still takes 3 s.

**Tests.** `a_second_muster_does_not_wait_again_for_a_shard_that_is_down`, in `governed/power_cuts.rs`, was an expected failure. `consensus/floors.rs` has two for who gets which turn.
