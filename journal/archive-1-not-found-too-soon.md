# A paid fare was "not found" (archive-1, clients-18, promises-4)

**How it showed.** A merchant looked up a final fare, with no read token and no expiry, and got 404 or exit code 9. The leader's clock
was one second fast. A reader whose clock was slow got the same.

**Cause.** A written block dated after the question was taken as proof that all earlier blocks were written. But a leader may date
a block 5 s ahead (L6).

**Fix.** In `Archive::transfer`, for the command and the gateway alike: every shard must be written up to 10 s after the question, with
no gap before then. Five seconds are the leader's, and five the reader's. A block that is dated over 10 s ahead of the reader's clock counts
for nothing. What remains takes two faults at once: a reader whose clock is behind by more than the margin leaves, and an archive that lags by the
excess. A read token or the expiry makes the answer independent of that clock.

**Tests.** `a_paid_fare_is_not_said_to_be_not_found_when_its_leader_dates_blocks_ahead` and
`nothing_is_not_found_by_blocks_that_only_seem_later_than_the_question`, in `crates/archive/tests/archive/hard_cases.rs`.

**Cost.** Such a "not found" takes 11 to 12 s, where it took one. Whoever allows less gets `behind`. So `lookup` waits 20 s by default, and the route
15 s; a `wait_ms` that is given is kept to. The closing look-ups of `independent/` allow 15 s.

**Still open.** `a_paid_fare_is_not_said_to_be_not_found_by_a_slow_clock_and_an_archive_that_lags` shows what remains, and is expected to fail.
A reader whose clock is a minute behind, at an archive that is as far behind, sees the same rows and the same clock as a right reader did
a minute before, when "not found" was true. No rule over those can tell them apart.

That is no proof that it cannot be fixed, since the reader could ask more than the database. It could ask five validators of every shard how far they have voted. One of them is honest and has
voted for any block that was final before the question, so an archive that has passed those heights lacks none, whatever the clocks show. That has not been tried. It needs a new request, and the commands, which
now read only the database, would have to reach the validators. Or the archive could never say "not found" without the expiry, which would leave a merchant who has only an id with no answer.
