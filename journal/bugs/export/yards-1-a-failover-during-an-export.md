# A failover during an export left final fares out (yards-1)

**Found by** an independent tester of backups and archives, on real processes. **Fixed.**

**How it showed.** PostgreSQL's primary crashed while `export` read it, and the connection went to a replica that was 3 s behind. The export said `whole`, and gave a payer 10,000 for a proven 5,000. So did every later export of its chain.

**Cause.** The export planned by the heights that it found at first, and connected anew in silence. Blocks that a database lacks read as empty, and the final count of ids was made in that same database.

**Fix** (`archive/src/query/replay.rs`). Each use of the database requires those heights, and the same gaps below them. Otherwise the export fails, and says to try again. It does not wait, since a replica may never catch up.

**Elsewhere.** A search by reference went on from a cursor that its database had not reached, and so skipped transfers. It now fails as behind, as history did.
Statements, totals and the move to files check each step already, and the jobs' searches require their read token on each page. The audit reads no archive. `holds release` can leave a hold that has only just become overdue to its next run.

**Cost.** One more look at the shards' rows for each of an export's queries. A chain that such an export has spoiled stays wrong: begin a new one.

**Tests,** in `archive/restoring.rs`: `a_replay_answers_nothing_once_…` and `a_search_does_not_go_on_…`.

An independent tester of this fix showed that a search checked only its cursor's shard: [sheds-1](../archive/sheds-1-a-page-from-another-archive.md).
