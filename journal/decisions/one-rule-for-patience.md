# A leader gets the time that a quorum needs

**The problem.** A measured delay counted up to 250 ms, and a disk "crawled" from 750 ms, which bought 15 s if three crawled or were gone. An independent test found what lay between and beside those thresholds.
One disk at 650 ms stopped a shard for 15 s where one at 900 did not. Two liars that sent heartbeats and never voted were neither crawling nor gone. The sweep below shows the same from 30 ms a sync on.

## The rule

Each validator times its syncs, and its heartbeats say what they take. A **round** of ballots is three syncs and a round trip of the slowest follower that the leader cannot do without (`flow/src/quorum.rs`).
A block gets two rounds, and a forwarded fare four. The old timeouts remain as the least, so on a healthy shard nothing changes.

| A leader can do without | Because |
|---|---|
| two followers | two liars cannot then raise the figure |
| one fewer for each that is gone | |
| none, after two failed views | liars can promise a quick disk and never vote, and no follower sees that. But either both liars have now had their turn, or an honest leader was given too little |

The last state ends with eight blocks in a row that were too quick to have needed the slowest. A liar that comes to lead in it could live on its accomplice's word, so two leaders get it for a minute each, and only a third keeps it.
A new leader earns its rounds step by step: one for the reports, one for the `Open`s, and two for its first block.

The flag for crawling, its 750 ms and its 15 s are gone. The heartbeat's byte counts ms up to 250, and then five steps that double from 400 ms.
A validator of the last release reads only the last step as crawling, so during the roll it bears new peers' disks of 0.75 to 3.2 s only by doubling its timeout.

## Figures

`trials/patience_sweep.py LAB disks`, on the virtual clock, which now stands still behind a sync of over a second as a node does. Round trips are 20 ms, and syncs from 30 ms to 4.5 s.
A stop is counted in syncs. A healthy block takes two to four.

| The worst of 13 sync times, one seed | Longest stop, before | After | Changes of view, before | After |
|---|---|---|---|---|
| all seven slow | 4 | 4 | 2 | 0 |
| three followers slow | 21 | 8 | 13 | 4 |
| the leader and the next two slow | 20 | 7 | 13 | 3 |
| one slow, two dead | 22 | 7 | 14 | 2 |
| the leader slow, two dead | 24 | 10 | 15 | 2 |
| one slow, two mute | 33, and fares given up | 13 | 24 | 6 |
| the same, and they are next in turn | 46, and fares given up | 13 | 25 | 6 |
| two slow, one mute | 35, and fares given up | 7 | 25 | 4 |
| three slow, two withhold | 39 | 16 | 12 | 5 |
| three slow, two censor | 21 | 10 | 14 | 6 |
| three slow, with clocks 4.98 s ahead | 35, and fares given up | 8 | 13 | 2 |
| one of those, two dead | 34, and fares given up | 7 | 14 | 2 |
| one of those, two mute | 40, and fares given up | 15 | 24 | 6 |

No fare is given up now. A quicker disk's stop was up to ten times as long as a slower one's, and is now up to 1.7 times: a change of view at the onset is made or missed by chance.

With round trips of 100 to 400 ms (`links`), the longest stop is 9 steps of a sync and a round trip without liars, and 15 beside mute ones. Two that withhold blocks reached 20 and 31 in one run each, at 2 s a sync.
Sixteen faults and lies in the leader, with each of them in its successor or in seat 4 (`pairs`), cost a fare at most 538 ms, on one seed. The other pairs of seats were not swept.

## What else it took

| Change | Why |
|---|---|
| Only a certificate of the present view ends its opening | [liars-5](../bugs/leaders/f8-liars-5-a-late-certificate.md) |
| A new leader's large blocks lengthen no timeout; an epoch's last block gets 40 ms less; a fare that is passed over is overdue at once; leaders that were given up stay so in the next epoch | [stops-x44](../bugs/stops/stops-x44-a-views-start-is-asked-of-liars.md) |
| A block or a clock that is too far off is a reason to suspect | [liars-3](../bugs/leaders/f8-liars-3-a-leader-with-a-wrong-clock.md) |
| A leader dates its blocks by the clocks that it needs | [liars-4](../bugs/stops/f8-liars-4-clocks-apart-and-slow-disks.md) |
| A client's usual wait may grow with its round trips | [liars-6](../bugs/leaders/f8-liars-6-long-links.md) |

## What failed

- **Four rounds for an opening, all at once.** Two mute liars that were next in turn then stopped a shard for 18 to 33 syncs. Step by step it is 10 to 13.
- **Ending the slowest's time with any block under 60 ms.** With a disk of 30 ms some blocks were, and the view changed 9 to 11 times in 9 s.
- **Ending it every minute, for ever.** Each change took the lead nearer to the liars, and a change that the leader had asked for did not count as a failure. One run stopped for 95 s.
- **Ending it with one quick block.** A view's first block can seem quick, since a follower signs it late. A far follower beside two mute liars then cost 21 changes in 40 s.
- **Counting no detour for a fare that was proposed anyway.** [It let a liar stay for good](../bugs/leaders/f8-liars-6-long-links.md).
- **Never multiplying the time for large blocks.** It brought the liars down as far, but on links of 40 Mbit/s honest leaders were changed four times, where none had been. So only a new leader's blocks are exempt.
- **A margin for a new leader's large block until it is final.** A liar leaves just that block unfinished: 640 ms.

Not built: followers that show each other their ballots, to see who does not vote. A liar can show one to them and keep it from the leader.
Nor a new field for the disk's time. The five spare values of the old one round up by at most two, and need no second form of the heartbeat.

## What it costs a fare

Nothing on the virtual clock. With all well, and with the leader killed, paused or 70 ms late, the longest waits are 39, 92, 136 and 137 ms before and after. The first three have the same packets, syncs and checks.
The overloads of `k45.py` are as before, but for full links, whose seeds change zero to five leaders either way. No run on real processes has timed it alone.

A returning site was played too: the leader stops for 300 ms, at seven moments after its two successors are back. They are passed over at once while they are behind, and the longest wait is 255 to 501 ms, as before.
It is the pause itself, since the other five are all needed.

## What is left

- Two liars can raise the round for an honest leader, which costs nothing until that leader fails too.
- After two failed views, a lying leader whose accomplice claims a slow disk may take up to 40 s a block, for a minute.
- While every quorum has a disk of over 130 ms, clients go round any leader, so followers keep one that serves only them. That was so from 750 ms.
- The first slow syncs stop a validator's loop before it can say so. That costs up to two changes of view, and most of each stop in the table.
- With round trips of 400 ms, a network that starts may change its first leader once. Its followers judge it before they have measured their links.

## Tried for other bugs

[One patch](../trials/followers-word.patch) uses the needed follower's word in two more places. Neither was kept.

- **U24, fares given up beside starved followers.** The pacer allows for that follower's stalls, and not the third slowest's. With two seats cut off and two starved, at 8,300 a second, six runs gave up 60,377 fares, for 107,388.
  Two of the six were worse. That is a gain worth more runs, and no cure. No leader changed in any, so the cause is the window, and not patience.
- **U62, a leader that outwaits its followers.** It counts on no more delay than that follower has told of. The packets of a full machine stay under their bound, at 20.9 and 23.4 a block.
  But one follower's word, a second old, does not show what four allow, so the gap stays. No run has shown the bug, so nothing could show a cure.
