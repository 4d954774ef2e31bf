# A dropped certificate excuses a leader that leaves out every fare (agreement-2)

**How it showed.** One lying leader made 4,410 empty blocks in two minutes, paid no fare, and was not suspected.

**Cause.** With over 32 certificates waiting, a follower dropped the highest, but still knew its height to be final. A follower that knows
itself to be behind has no grievance. The leader kept four followers in that state, by turns.

**Fix.** The certificate of the highest final block is never dropped (`consensus/src/replica/follow.rs`).

**Test.** `one_lying_leader_cannot_leave_out_every_fare_for_ever`. **Cost.** None.
