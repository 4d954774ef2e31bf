# A leader whose load had ended outwaited its followers

**Found by** `a_suspension_under_load_deposes_no_leader_and_an_export_at_once_has_every_fare_that_was_paid`, which failed 8 times in 40 on a crowded machine.
Followers found an honest leader silent half a second after the suspension.

**Cause.** Since [one controller](../../decisions/one-controller.md), a leader under pressure spaced its heartbeats by its own worst delay, and trusted its followers to allow for as much.
But each forgets on its own clock. A new process assumes 40 ms for 2.1 s, so its heartbeats were 70 or 110 ms apart when its followers fell to 45.
Under load, proposals hid that. A suspension ends them, and the shard still counts as busy until its next idle block. A final certificate could likewise be kept for 130 ms, where followers bear 120.

**How we knew.** In one log, followers of two shards spoke within 3 ms of each other, 2.19 s after their start. The export, snapshots and the leader's rest were wrong guesses.

**Mend.** A leader counts on a delay only while it has a block in flight. Otherwise a heartbeat goes every 35 ms at most, and finality within 40.

| The delay that a leader counts on | Packets a block, on a full machine with a silent follower (the bound is 25) |
|---|---|
| none, ever | 26.4. The safest rule: the process test passed 40 times in 40 |
| with a block in flight: the least, middle or greatest of its last three ballots | 27.8, 28.1, 26.7 |
| with a block in flight: the worst of its last one or two periods | 25.9, 26.4 |
| the worst of its last two periods, always | under 25, but followers can still forget first |
| **with a block in flight: its worst delay** | under 25 |

**What is left.** With a block in flight and nothing to send, a leader can still count on a delay that its followers lack. No run has shown that. To close it, followers would have to say what they allow.

**Test.** `a_leader_with_no_block_in_flight_counts_on_no_delay_that_its_followers_may_have_forgotten`.
