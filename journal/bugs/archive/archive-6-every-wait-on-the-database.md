# A silent database hung everything that used it (archive-6, clients-19)

**How it showed.** Connections to PostgreSQL fell silent, or the server froze. The archive stopped without a word and ignored SIGTERM. The gateway's history hung
whatever `wait_ms` said, and `pay --resend` never asked the shard.

**Cause.** Only connecting had a timeout.

**Fix.** Every call to the database, and the wait for a free connection, has a limit (`sql/deadline.rs`): the caller's `--timeout` or `wait_ms`, and otherwise 30 s. A query that
is given up is cancelled, and the idle connections are dropped with its own. `pay --resend` gives the archive one second before it asks the shard. After SIGTERM the archive waits 10 s
for the next shard's checkpoint, and no service waits for a blocked thread. The route `committees` says `unknown` of a retired shard when the archive fails, and not that there are no more.

**Tests.** `an_archive_and_a_gateway_leave_connections_that_have_fallen_silent` and `no_command_route_or_signal_waits_for_a_frozen_database`, in `crates/cli/tests/processes/databases.rs`, against a real PostgreSQL.

**Cost.** A true query that takes longer than the caller allows now fails, such as an old statement of a very busy account: allow more time. A question that has begun gets one
second, so a wait can be that much longer than was asked. The archive uses `tokio-postgres` directly, and no longer `postgres`.
