# A silent database hung `pay --resend` and look-ups (clients-19)

**How it showed.** With PostgreSQL frozen, `pay --resend` never asked the shard, and did not end.

**Cause.** It asked the archive first, and that wait had no limit.

**Fix.** Every wait on the database has a limit, and `pay --resend` gives the archive one second.

**Test.** `no_command_route_or_signal_waits_for_a_frozen_database`.

**Cost.** See [the page of the rule that it shares](../archive/archive-6-every-wait-on-the-database.md).
