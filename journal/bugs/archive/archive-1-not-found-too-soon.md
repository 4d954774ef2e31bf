# A paid fare was "not found" (archive-1, clients-18, promises-4)

**How it showed.** A merchant looked up a final fare, with no read token and no expiry, and got 404 or exit code 9. The leader's clock
was one second fast. A reader whose clock was slow got the same.

**Cause.** A written block dated after the question was taken as proof that all earlier blocks were written. But a leader may date
a block 5 s ahead (L6), and the reader's clock may be anywhere.

**A first fix was not enough.** It waited for blocks dated 10 s after the question. But a reader whose clock is a minute behind, at an archive
that is as far behind, sees the same rows and the same clock as a right reader did a minute before. No rule over those can tell them apart.

**Fix.** The margin is gone, and no clock is read. A validator's status says how high it has signed. The reader asks for that after the question
(`crates/archive/src/inquiry.rs`). `Archive::transfer`, for the command and the gateway alike, says "not found" only when there is no gap and, in every shard that has not retired, five of the committee that the
archive has reached gave a height below its last block. A final block has five signers, so any five include an honest one of them.

- Two liars that say too little are not five. Two that say too much, or nothing, leave five that are honest.
- A word counts for the key that it came from, so a replaced validator has no say. Nor has one that may have forgotten its votes (R1 to R6).
- Each validator's lowest word is kept, so an archive that always lags still gets there.
- A gateway's look-ups share rounds of questions, two a second at most, and none while nobody waits. A round that began before a question does not count for it.

The `final_height` that a status already had would not do: a leader can hand out a receipt before any honest validator knows that the block is final. Nor
would it do for the archive's writer to ask, and to note that in the database: a reader at a replica that lags would take old notes for new ones.

**Tests.** In `crates/archive/tests/archive/hard_cases.rs`: `a_paid_fare_is_not_said_to_be_not_found_by_a_slow_clock_and_an_archive_that_lags`, which was the expected failure;
`a_paid_fare_is_not_said_to_be_not_found_when_its_leader_dates_blocks_ahead`; `nothing_is_not_found_by_blocks_that_only_seem_later_than_the_question`; and
`two_liars_neither_deny_a_fare_nor_hold_up_a_denial`. Also `a_status_counts_a_vote_for_a_block_that_only_the_leader_may_know_to_be_final`, and the tests in `inquiry.rs`: of the rounds, of each standing, and of a seat that changes hands during a question.
An independent review found [archive-x12](archive-x12-a-signed-height-after-a-muster.md).
By hand, with real processes: the archive was paused, a fare was paid, and `lookup` ran under a clock that was 16 s behind. It exited with 9 before this fix, and with 6 after it.

**Cost.** A status is 8 bytes longer. To say "not found" without the expiry, `lookup` needs the access key, and must reach five validators of every shard, as must a gateway.
A round is one request to each ledger validator, and one read. The answer took 0.8 s on two shards, where the margin took 11 s, so `lookup` and the route wait as long by default as the others: 10 s and 5 s.
