# A restart of PostgreSQL made an archive forget that it lies apart (cellars-4)

**How it showed.** An independent tester of the fix of K11 restarted the server. The archive signed nothing for as long as governance or the other archive was down.

**Cause.** A database is told from its clone by its server's start. So the archive took its own last report for a second database's, and withdrew what it had learned.

**Fix.** That fault stops the signing while it lasts, and withdraws nothing.

**Cost.** It still signs nothing for 15 s after such a restart.

**Test.** `an_archive_signs_again_after_a_restart_of_its_server_though_the_other_is_down`, which failed before.
