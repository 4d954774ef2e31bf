# A read error that had passed left a shard stopped (links-1)

**How it showed.** An independent tester of links and disks started all seven while reads of their snapshots failed for 2 s. A minute later they were at height 0, and their logs called the snapshots damaged.

**Cause.** A page that could not be read counted as damage. The start passed the snapshot over, since peers have it, and nothing read it again.

**Fix.** The error is named. A start notes each snapshot, segment or opening that it could not read, and a thread tries those again until the validator votes. Once one can be read the process exits with an error, and its supervisor starts it anew.

**Not chosen.** Exiting at the first read error: one bad sector in a snapshot would then keep down a validator that mends itself today.

**Cost.** A validator that could have fetched the state from its peers may restart once.

**Test.** `read_errors::a_shard_that_started_while_its_snapshots_could_not_be_read_…`.
