# After a late body, a gateway closes the connection unannounced (clients-x4)

**Open.** It came with the fix of [clients-x3](clients-x3-a-paused-gateway.md), and an independent review of that fix found it.

**How it shows.** A gateway answers 504 to a fare whose body it has not read in time. The caller sends the fare again on the same connection, and finds that closed.

**Cause.** `close_after_unread_body`, in `gateway/src/routes/mod.rs`, adds `Connection: close` by the answer's status. Its list has 400, and not 504.
The other answers of 504 have read their body, and should keep their connection.

**What it costs.** One attempt, and no money. A broken connection means `unknown`.

**Test.** The last assertion of `a_fare_whose_body_is_not_read_in_time_…`, in `cli/tests/processes/gateway.rs`, is expected to fail.
