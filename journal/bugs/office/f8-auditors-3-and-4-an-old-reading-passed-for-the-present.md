# An old reading passed for the present (f8-auditors-3, f8-auditors-4)

**Who found it.** An independent record of clients' requests under faults.

**How it showed.** A site with an office, its archive and two validators of each shard was cut off for 7 s. A fare was paid back by hand elsewhere, and `refund` then paid it again. `collect` said that a final mandate had never existed.
TypeScript and the refund service did the first too, if their clock was 4 s slow.

**Cause.** A job took a block's date for proof that the block was new. The command also gave up waiting for one after 3 s, and went on with what it had.

**Fix.** `cash-out` had the right rule: an operation that can only be denied gets a block that is younger than the call, by any clock. That is now `Client::observe_present`, for the command, the office and Python. TypeScript does the same.

**Tests.** `owed::a_job_takes_no_old_reading_for_the_present` of the command, and "f8-auditors-3" in `owed.test.ts`. Neither cuts a network: the first takes the shard's quorum away, and the second drops what is submitted.

**Cost.** One denied operation for a refund, a file of refunds, or a payout's check of its room. It replaces a wait for the shard's next block, of up to a second.

**A test of this fix** found that TypeScript's `recoverPlan` still took an old reading (f8-tellers-1). And a gateway refused the new operation to a credential that is bound to payees, and a stranger's signature to a rider's own token (f8-tellers-2, which the fix caused).
The job's own key now signs it, and any grant that may pay allows it.
