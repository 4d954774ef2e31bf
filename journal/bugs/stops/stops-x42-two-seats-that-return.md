# Two seats that returned cost a shard its leader (stops-x42)

**How it showed.** [On 21 servers](../../measurements/whole-path-on-many-machines.md#what-binds), a site came back after 20 s. In the next 15 s, 24 shards began 35 new views in one run and 43 in another, against 14 and 16 while it was away, the first loss included.
The commonest reasons were no final block, and a forwarded entry that stayed out.

**Cause.** While two followers are gone, every vote is needed, so the rest bear a stalled round for about a second. The two counted as present as soon as they were heard, though they had 20 s of blocks to fetch before they could vote.
So patience fell to about 120 ms while every vote was still needed, on hosts that stalled for longer.

**Mend.** A peer that has been gone counts as gone until its heartbeat tells of a height within 24 blocks of ours. A lying leader cannot make an honest follower go.

**A wrong guess:** that TCP delivered a stale backlog. In the servers' logs the two seats entered the present view together, 1.1 s after the cut had ended, and 20 s is longer than a silent link is kept.
On the virtual clock, a backlog of 4 to 8 s that came late changed no leader by itself, in either direction. It takes a third seat that stalls just after the return.

**Test.** `two_seats_that_return_cost_a_shard_with_a_starved_follower_no_leader`. Before, its cut changed the leader and 186 fares were given up.

## On separate machines, and what the mend cost

On 14 servers at 60,000 fares a second, a site's return then brought 8 changes of view, in 4 of 49 shards, and no fare was given up. That is one run, with other hosts and less load than before.

But its longest wait was 2 s. In each of the four a leader stalled just after the return, and the next in turn was a seat that had returned, still 1,800 blocks behind in one of them. It opened its view, and could make no block.
The other returned seat now counted as gone, so followers bore that for over a second.

**So a seat that is returning cannot lead,** once its heartbeat has told of a height over 24 blocks below ours. It is passed like one that has restarted. Whoever is furthest ahead is never passed so.
On the virtual clock the longest wait went from 348 ms to 182: `a_seat_that_returns_is_passed_over_at_once_while_it_is_far_behind`. There such a leader also fell silent, so the servers' whole second was not reproduced. This second mend has not run on separate machines.
