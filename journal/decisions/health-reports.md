# What governance believes

**Problem.** Governance must act on what 343 validators see, two in every seven of whom may lie, and it must hear from a
shard that has no quorum.

**Options.**
- Reports in each shard's own blocks and streams. They would be certified for free, but a stalled shard would say nothing,
  and its leader could choose what is said.
- Governance's validators watch everyone: 2,352 links that are busy all the time.
- Each validator signs its own report, and governance's blocks hold them. Chosen. Its validators ask a shard directly only
  when its reports are missing. With 48 idle shards in memory, that is 171 reports a second and 27 KB a second with their
  answers. Governance's state is then 66 KB, and an empty block of it takes 0.5 ms in a test build.

**Three is not enough by itself.** A validator that is cut off from its shard misses all six others, honestly. With two
liars that makes three against anyone, and the committee could be evicted seat by seat. So three who still hear a validator
outweigh any who do not, and likewise three who see blocks become final. Without that rule
`two_liars_get_nobody_evicted_and_nothing_moved` fails.

**Slowness is not the time to finality.** That is what riders feel, but a lying leader can keep it just under the timeout
and so have its shard drained. The round trip to the fourth nearest peer and the validator's own syncs are beyond two liars'
reach. The threshold is relative as well as absolute, so that a wide network or one busy machine drains nobody.

**Buckets bounced all the same.** The rule was: move only what lowers the worst load, and wait while a move is under way. A
test with three busy accounts had up to 12,000 buckets going to and fro without end. A small move can be ordered and
confirmed between two looks, so the wait never began, and the next decision used loads from before the move. Now both
shards must have been still for a whole period. The same test showed 4,000 buckets being moved for 4% of the load: the many
quiet buckets now go only if they gain a tenth by themselves.

## G4 in detail

[The manual](../../docs/governance.md) states the rule. These are its steps and constants, under rules 8.

Each validator signs a **health report** every two seconds, and sooner when there is news, and sends it to governance's
leader. It needs no quorum or leader of its own shard. A figure is believed when three of a committee report that much.
One that has stood still itself waits up to 2 s for a block before it reports its shard as stalled.
A report names the newest directory that its author has. When governance's time goes back, or leaps by over 20 s, it makes a new version
of the directory, and hears no report that names an older one. So the reports of an outage cannot be sent again under clocks that are behind.
A report goes to all seven of governance unless it says that all is well: so does every report of a standby, and every one with a
delay or a load above the limits of the genesis's policy. The followers hold their leader to those (L3), if dated within 5 s of their clocks.

| What is believed | What governance does |
|---|---|
| four of its peers have missed a validator for `dead_after_ms`, which `init` and `deploy` set to ten minutes (one that says that it is catching up, for a minute more). Three are too few, since the others may hear it | replaces it |
| a standby that is to be seated has been silent for 10 s more than `dead_after_ms`, or has not caught up in two minutes | dismisses it |
| a validator signed two blocks for one height: one proof is enough | replaces it |
| it proposed a block with a forged signature: three have each checked that proposal | replaces it |
| it has signed 32 rejoins (R3) more than were forgiven, at one an hour, and 32 more than the seat with the third most: its shard certifies that | replaces it |
| the shard's delay has been above 50 ms, and three times the median shard's, for 4 s | drains it, and refills it once it has been well for 60 s |
| it has been marked stalled three times within 60 s | the same |
| it has paid over 25,000 transfers a second (`capacity_per_s`) for 10 s | moves buckets to the least loaded shard, if that lowers the higher load by a tenth |
| it has finalized nothing for 3 s, and fewer than three say otherwise | marks it stalled; after 30 s orders it drained, if that still holds. Its orders run in the first blocks that it can finalize |

**The policy asks before it acts.** If governance's clocks have stood still, the reports of its outage look new. So when a decision
is due, governance first makes a new version of the directory, a **challenge**, and counts only the witnesses whose reports name that
version or a later one. A challenge serves only the decision for which it was made, such as to replace this validator or to mark that shard.
It is open until that is decided, or for 35 s (a report's life and 30 s), and the same question is not asked again meanwhile.
A validator that reports trouble, or that three of governance ask directly, asks for bulletins. So no leader can keep the challenge from it, and it answers at once.
A standby is dismissed only once three of its shard have answered, and its time starts afresh if governance has not heard that shard for 15 s.
For a seat of governance, any ledger shard will do, and governance asks them all directly.
Proofs of misconduct need no challenge. A proven liar's replacement waits
up to 15 s for the answers about a death in its shard, since the dead go first.

Under clocks that are behind, liars could keep the answers too, until their dates come. So governance's validators ask a shard directly, once a second, while a question about it
is open or its standby is silent. Each reports whose last report reached it before its date, and by how much. A validator's answer does not count while three of them say that it is over 10 s ahead.
For the dismissal of a standby the limit is 5 s, since beyond that a leader can leave the standby's reports out. What they say counts for 15 s, or until their next reports.
So wrong clocks can hold a decision up until they are right ([clocks-x8](../bugs/clocks/clocks-x8-answers-that-seem-early.md)).

Peers also miss a validator of which they have seen no ballot while blocks became final for 15 s. It gets the minute of one that is catching up.
One that its leader leaves out of the certificates shows a commit to all its peers every 5 s, so no leader can have it replaced.

These are the [policy's defaults](../../docs/runbooks.md#the-policy). While it is paused, only the stalled marks and the dismissal
of standbys go on. After a pause, nobody is replaced for absence until the reports from before its end have lapsed (5 s).
The policy dismisses no standby of a shard that is marked stalled, so it cannot use up those that a rescue needs.
At most a quarter of the shards, or one, are drained unprompted at once.

Only a validator's own key can sign its rejoins. Liars can drive an honest one to at most 8 of them (R3), so it must also
reboot or lose its disk 24 times within hours to be replaced. The mark stays until it is replaced, however long that takes.
A power cut costs every seat a rejoin (R6), so the rejoins that three seats share count against nobody. They still lengthen the wait for the next rejoin (R3).
A newcomer starts with none, so a change of keys forgives every seat the rejoins that three shared. A seat keeps all that it had beyond those.

A validator's **delay** is the longer of its round trip to a quorum and its own disk's syncs. Two liars can raise neither,
as they could the time to finality. If a shard's reports stop, governance's validators ask that shard directly, and three of
them can have it marked. They go on asking until the mark is off. They pass on the answers and hold their leader to them (L3), so a leader that drops reports is
deposed. A client that knows of the mark gives a fare up as `unknown` after `stalled_patience` (1 s).

The policy's timers run by block time, which may jump (L6). Governance takes a jump as it takes a stall of its own: the
reports that it holds lapse, and it waits for new ones before it acts. A date that lies in the future counts as long ago.
A leader can make block time leap by 10 s (L6). So up to 10 s of what a step has above 1.25 s does not age the report of a spare standby.
A leader could make such jumps within what voters accept, so its followers depose it if block time gains over 2 s on their stopwatches.
Within those limits a leader can still make reports lapse for a moment. So the timers for a slow, overloaded or recovered shard start afresh
only if reports say otherwise, or have lapsed for 10 s. Governance acts only on reports that have not lapsed.
When its time goes back, it refuses the reports of the time that it has already lived through (M3).
