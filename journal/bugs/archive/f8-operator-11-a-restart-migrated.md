# An archive's restart closed the way back (f8-operator-11)

**Found by** an independent test of the operator's tools. **Fixed.**

**How it showed.** After the program was replaced, a SQLite archive crashed, and its unit started the new one. That migrated and signed, and validators dropped blocks. Once the operators had gone back, the old archive could not go on.
Under Kubernetes no crash was needed: a new image restarted the archives, whose first container migrated PostgreSQL.

**Cause.** A start was taken for the operator's decision.

**Fix.** Only `migrate-archive` migrates. Beside a SQLite file that is not migrated, `ridgeline archive` ends before it writes anything, and names that command. Units and `up` start it again, so it goes on once the migration is done.
The archives' pods are replaced only when they are deleted, and migrate only once their secret has the key `migrate`. Like the rest of the manifests, that has not been applied to a cluster.

**Not chosen.** To migrate and not sign would keep history going, but a record that was migrated early is stale after going back. To migrate once rules 8 are in force needs a proof of the rules, which no client has.

**Test.** `migrations::an_archive_that_is_restarted_with_the_new_program_does_not_migrate_by_itself`. The tests and stories of stored networks now give the command.

**Cost.** One more command for each SQLite archive, also under `up`. History stands still while the wrong program is being restarted, and validators keep their blocks.
