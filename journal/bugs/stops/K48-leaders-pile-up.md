# Leaders pile up on a few servers (K48)

**Found by** [a run at four sites](../../measurements/four-sites.md).

**Cause.** Only first leaders are spread over the servers. A fault passes the lead to the next seat, and nothing hands it back. No promise says who leads, and no fix has been tried.

**Test.** `a_first_leader_that_is_back_from_a_restart_leads_again` is an expected failure.

## The ending

A follower that lost its first leader, to silence or a closed link, waits until all seven have been well for 45 s. It then suspects each leader in turn until the first leads again (`consensus/replica/hand_back.rs`). The test is an ordinary one.

| Option | |
|---|---|
| A `Suspect` for a later view, so that one change does | not built. A muster relies on each `Suspect` being for a view that is on disk (R6) |
| An entry that ends the epoch and names the leader | not built. It changes the rules, and lets a liar ask for the lead |
| **Up to six ordinary changes in a row** | chosen. No message or rule is new, and older builds join once three ask |

Each return doubles the 45 s, so a seat that keeps failing, or a liar, costs ever less. What the six changes cost a fare was not measured; by count it is about that of a paused leader.
Followers hold this in memory. So if fewer than three have run since the loss, as after a rolling restart of all seven, the lead stays where it is.

A new process now takes the first seat to have been lost if another leads, and so does one that leaves a view for a muster (`so_does_it_after_all_seven_have_restarted`).
It cannot know that the first seat was deposed for lying, so such a liar gets one more turn after three have restarted. Restarts that are over 45 s apart still hand nothing back, since each wishes alone.
On the virtual clock, in four sites, the six changes cost a fare at most 153 ms.

## Restarts that are far apart

A wish that has lapsed now comes again after twice as long, and so meets those of peers that have run for longer (`so_does_it_if_the_others_restart_a_minute_apart`). A leader that stepped down, as after a quick restart, is owed the lead too.
Each shard also waits 200 ms more for each of its number, up to 10 s, so that a fleet's hand-backs do not all fall into the same second. That has not been measured on a fleet.
