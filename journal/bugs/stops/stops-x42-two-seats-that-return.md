# Two seats that returned cost a shard its leader (stops-x42)

**How it showed.** [On 21 servers](../../measurements/whole-path-on-many-machines.md#what-binds), a site came back after 20 s. In the next 15 s, 24 shards began 35 new views in one run and 43 in another, against 14 and 16 while it was away, the first loss included.
The commonest reasons were no final block, and a forwarded entry that stayed out.

**Cause.** While two followers are gone, every vote is needed, so the rest bear a stalled round for about a second. The two counted as present as soon as they were heard, though they had 20 s of blocks to fetch before they could vote.
So patience fell to about 120 ms while every vote was still needed, on hosts that stalled for longer.

**Mend.** A peer that has been gone counts as gone until its heartbeat tells of a height within 24 blocks of ours. A lying leader cannot make an honest follower go.

**A wrong guess:** that TCP delivered a stale backlog. In the servers' logs the two seats entered the present view together, 1.1 s after the cut had ended, and 20 s is longer than a silent link is kept.
On the virtual clock, a backlog of 4 to 8 s that came late changed no leader by itself, in either direction. It takes a third seat that stalls just after the return.

**Test.** `two_seats_that_return_cost_a_shard_with_a_starved_follower_no_leader`. Before, its cut changed the leader and 186 fares were given up.

**Not run:** the mend on separate machines. It may not be the only cause there, since those who catch up also load the five that serve them.
