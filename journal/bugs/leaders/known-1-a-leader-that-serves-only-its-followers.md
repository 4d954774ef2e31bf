# A leader that serves only its followers stops the shard (known-1, known-2, known-3, agreement-8, known-11)

**How it showed.** At 1,000 to 1,250 fares a second, each time with one faulty leader that nobody suspected:

| Id | The leader | Seen |
|---|---|---|
| known-1 | says `busy` to every client | 0 of 10,000 fares were paid |
| known-2 | is honest, but gates cannot reach it | 377 of 10,000 |
| known-3, agreement-8 | ignores clients, and first pauses to raise its followers' timeout | 684 of 21,600 |
| known-11 | is 170 ms late with everything | 1,829 of 40,242 fares ended as unknown |

**Cause.** A follower has 16 transfers with the leader at a time, and judged it by those alone. A leader that served them was kept,
though they are a small part of a shard's load. And in a crowd a client gave a `busy` fare up before it had shown it to any follower.

**Fix.** A follower suspects a leader to which it has had to carry fares for 2.5 s: see
[L3](../../decisions/failure-detector.md#a-leader-that-clients-go-round-l3) and `validator/src/detours.rs`. In a crowd the client shows `busy` fares to the
followers at once, within the budget that it had. A larger quota was tried too, and left known-1 at 0 of 10,000.

**Tests.** `a_leader_that_says_busy_to_every_client_cannot_starve_the_shard`, `a_leader_that_the_gate_cannot_reach_does_not_starve_the_shard`,
`a_leader_that_teaches_its_followers_patience_cannot_starve_the_shard`, `a_leader_that_takes_only_what_is_forwarded_cannot_starve_the_shard`.

On real processes at 1,250 fares a second, with the leader out of reach, all of 12,541 fares now got receipts where none had. With a leader
170 ms late, 9 of 40,242 ended as unknown. The simulator now plays such leaders in its [rushes](../../../docs/testing.md#the-simulator).

Two older runs with liars, in `lab/tests/runs/{faults,full_size}.rs`, let their gates bear `busy` for 35 s. They ask that every fare is paid once, and would not notice
refusals that end sooner. The four tests above are the ones that do.

**Cost.** Followers cannot tell such a leader from an overload, or from a client that writes only to them. Those now change the view too,
at first after 2.5 s and soon only every 20 s. `control_clients_that_crowd_the_followers_depose_honest_leaders_ever_more_seldom` bounds that;
it replaces a control that forbade any change. A liar that leads just after such a spell is borne for up to 20 s. One that fails its
clients less than a fifth of the time is kept.
