# A follower went on forwarding a fare that it had given up (leaders-x14)

**How it showed.** `a_shard_without_a_quorum_is_marked_and_carries_out_its_orders_when_it_is_back` failed once the policy's decisions came [a little later](../clocks/clocks-x2-old-reports.md).
A fare that had waited for over 10 s in a stalled shard ran when the shard came back. That was no wrong answer, since its client had been told `unknown`.

**Cause.** A pool gives a fare up after 10 s, and tells its client `busy`. The forwarder noticed that only when a block became final. In a stalled shard none does, so it kept sending the fare
to the leader, and the fare kept one of its 16 places.

**Fix** (L4, `validator/src/forwarder.rs`). Before it sends anything again, a follower lets go of the fares that its pool no longer holds. That sends no answer to any client.
A client that sends the fare again has it forwarded again.

**Test.** `a_follower_stops_forwarding_a_fare_that_it_has_given_up_and_takes_it_again`, in `client/tests/misled/forwarding.rs`.

**Cost.** Such a fare may no longer count as one that the leader was slow to take (L3). Its 10 s still count as time in which clients went round the leader.

**What it does not promise.** The leader's own pool may hold the fare for 10 s more. `busy` and `unknown` never mean that a fare will not run.
