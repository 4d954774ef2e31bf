# After a late body, a gateway closed the connection unannounced (clients-x4)

It came with the fix of [clients-x3](clients-x3-a-paused-gateway.md), and an independent review of that fix found it.

**How it showed.** A gateway answered 504 to a fare whose body it had not read in time. The caller sent the fare again on the same connection, and found that closed.

**Cause.** `close_after_unread_body`, in `gateway/src/routes/mod.rs`, adds `Connection: close` by the answer's status. Its list has 400, and not 504.
The other answers of 504 have read their body, and should keep their connection.

**Fix** (`gateway/src/extract.rs`). The answer to a late body carries that header itself. It costs nothing.

**Test.** The last assertion of `a_fare_whose_body_is_not_read_in_time_…`, in `cli/tests/processes/gateway.rs`.
