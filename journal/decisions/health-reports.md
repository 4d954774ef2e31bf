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
