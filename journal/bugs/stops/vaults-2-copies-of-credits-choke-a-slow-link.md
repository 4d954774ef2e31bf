# Copies of credits choke a slow link between two shards (vaults-2)

**Found by** an independent tester of the fix of [links-2](links-2-a-move-floods-a-slow-link.md). `4eb78bfe` has it too.

**How it showed.** On real processes, with 200 kbit/s from one shard to another, 7,718 credits were still unacknowledged after 82 s, 2.1 MB and 244 connections.

**Causes.**

- Seven senders each sent whole slices when theirs were overdue, and a leader sent its whole backlog twice: to the next seat, and back to the leader that this named.
- Seven receivers asked all seven senders, for reads that waited and for the rest of a stream, and went on asking those who brought only copies.
- The kernel closed 57 links. A proxy in front of a slow link takes nothing for seconds, and `TCP_USER_TIMEOUT` counts that as no answer. Each time the slice began again.
- A slice of 256 KiB takes that link 10 s, and a link is closed as silent after 8.

**Fix** (`validator/relay/copies.rs`, `net/link.rs`). Whoever is overdue sends only the start, and a leader keeps its place. Slices that are asked for start small and grow with the pace at which they land.
A seat is asked once at a time, and rests after a late answer. Links that carry slices get 30 s from the kernel, and a receiver in mid-frame sends a TLS key update, which older builds accept too.

| Real processes, 200 kbit/s | Backlog | Carried | Connections |
|---|---|---|---|
| before | 7,718 left after 82 s | 2.1 MB | 244 |
| starts of 8 KiB, the kernel's 4 s, and requests repeated while nothing landed | 4,495 left after 81 s | 2.0 MB | 213 |
| requests always held back | none after 39 s | 0.87 MB | 43 |
| the same, with 5,054 credits after a black hole of 17 s | none 32 s after it | 0.76 MB | 183, of which 140 in the hole |
| now | none after 49 s | 1.18 MB | 52 |

The simulator passed with the second row already, since it closes no links. An earlier attempt only cut the followers' own slices, and failed too.

**A mistake on the way.** Requests were at first held back with no backlog too. One lost answer then cost a top-up 2 s, and `a_cards_fare_waits_for_a_top_up_that_its_gate_has_not_seen` failed.

**Cost.** A read that is served by a follower gets about 20 credits at first if over 90 wait, and four times as many with each request. A dead link between shards is found after 8 to 30 s, and not 4.
Just after answers were lost, a read may wait for its stream's ordinary turn. A link that does break still costs two copies of the backlog.

**Tests.** `a_backlog_of_credits_crosses_a_slow_link` was the expected failure. `a_link_is_kept_while_one_frame_crosses_it_slowly` was seen to fail with the kernel's 4 s.
