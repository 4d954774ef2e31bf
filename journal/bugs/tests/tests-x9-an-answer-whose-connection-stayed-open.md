# A test waited two minutes for an answer that it had (tests-x9)

**How it showed.** `old_history_leaves_s3_under_load_and_kills_…` failed in CI after 139 s. Its first archive had started and complained of nothing, and its second never started.
So it was waiting to see segment 0 in the bucket. It had failed there twice before, on busy machines, and was changed twice with no cause found (`95fc3963`, `4fcd7d7c`).

**Wrong guesses:** that the segment was deleted before it was seen; that SeaweedFS had no room for a volume; that the second archive had died, and said why only on its standard output, which the test did not show.

**The clue.** A wait gives up after 100 s, but the validators ran for 126 s after the archive's start. So one question to the bucket had taken about two minutes, which is SeaweedFS's `-s3.idleTimeout`.

**Cause.** The fixture sent `Connection: close`, and read to the end of the connection. We sent SeaweedFS 4.18 such `HEAD`s for 40 s at a load of 43. It answered all 11,078 at once, but kept three connections open. The two that we timed closed after 120.0 s.
Its connections push their deadline forward at each read, which probably undoes the deadline by which Go's server ends a request's last read. The test asks up to 50 times a second.

**Fix.** The fixture reads the status line and no more. The other S3 test used the same function while its server started, where 120 s is also the limit.
The archive is not affected: its library goes by an answer's length.

A failed wait now names its caller's line and how long it took. A service that has ended shows its last words. `make test` ends with the failures' messages.

**A second reading of `4fcd7d7c`.** It is stricter than what it replaced: the segment must reach the bucket, and one more kill comes before deleting begins. It brought back the frequent questions, and with them the failure.
