# A gateway showed no directory while governance was down (clients-x5)

**How it showed.** `the_directory_and_later_committees_verify_from_the_genesis` failed in CI, and in 17 of 48 runs on a quiet machine. On a
busy one it passed. After governance was killed, `GET /v1/directory` answered 504 for good, although the shard was well.

**Cause.** A gateway showed a directory only with a recent reading that held the hash of its own newest one. Governance can fall silent
just after a change, which the gateway has heard of and no shard has. No reading then matched until governance was back. Fares went on.

**Fix.** When every shard has had its turn without a match, the gateway fetches a shard's own copy, and shows it if that shard's verified
reading holds its hash. The gateway goes on routing by the newer one, and the SDK never goes back to an older one.

**Test.** `a_shards_copy_of_the_directory_is_shown_although_governance_fell_silent_with_a_newer_one` forces that order, and fails without the fix.
The test that first showed it is unchanged. Both passed 100 runs of 100, at a priority that kept other work out of their way.

**Cost.** In that state each such request asks every shard once, 25 ms apart, and then fetches a directory. A caller can be shown an older
version than before, as it always could by another gateway.

**An independent review** found no caller that goes back to an older directory, and three faults. All are mended.

- The gateway went on to the next shard and the next seat together. Two silent seats in each of three shards then made every request end in 504.
  It now asks the seats of one shard in turn. `two_silent_seats_in_each_shard_hide_no_copy_of_the_directory` shows it.
- On the word of a shard's copy, the gateway answered 404, "no such shard". Governance may have founded that shard since. Now only governance's
  own directory gives that answer. So while governance is down, a request for a shard that the gateway does not know waits, and ends in 504.
  The last assertion of the first test shows it.
- That test expected one exact version. Governance also makes a new one when it has stood still for 20 s, as it may on a busy machine.
  The test now looks for the key that was granted.

**A second review** found no fault in those mends. With governance dead and three shards, a copy was shown after 1.1 s, and after at most 2.2 s with any of five pairs of seats paused in every shard.
A request for an unknown shard ended within 20 ms of its `wait_ms`, and got 404 again once governance was back.
A dead shard costs each such request up to a second: with two of the three dead, and two seats of the last paused, it took 4.3 s. So in a wider outage, give a `wait_ms` above the default.
