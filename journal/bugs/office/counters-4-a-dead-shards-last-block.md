# A dead shard's last block stops the jobs of other shards (counters-4)

**Who found it.** An independent tester of the back office.

**How it showed.** All seven of a shard were killed under load. `refund`, `payout prepare` and `collect` within another shard then ended as `behind` for the whole outage, even with `--trust-archive`. An idle shard did no harm.

**Cause.** The dead shard's last block had paid strangers in the merchant's shard, and no archive had it. A job's reading put those credits in its token, and every list demanded all that the token had seen.

**Fix.** What an account has signed is executed only by its owners, so lists of its debits and authorizations ask only for their blocks.
A refund's search for [an earlier till's return](a-refund-after-a-gates-return.md) waits only for the payers of that rider's own credits.
So `--trust-archive` no longer skips that wait, which had brought the double payment back for all who needed the flag (counters-7).

**Cost.** That is one more list for each new refund, and two in TypeScript. `history` and statements still wait for such a block.

**Tests.** `tills::jobs_within_one_shard_wait_for_no_block_that_has_paid_a_stranger`, and `a_refund_waits_for_the_block_that_has_paid_its_rider`.

**An independent tester of that** had TypeScript pay twice again (booths-5). A token that may not read the rider's balance skipped the check, and behind a balancer one archive was checked and another searched.
Now one page of the rider's history is both checked and counted, and one that fails the check sends the client to the next gateway. The test is the SDK's "an archive that lacks a return…".
Rust also waited for credits from before the fare (booths-4): `a_refund_waits_for_no_credit_that_is_older_than_its_fare`.

**What stays.** A refund waits while its rider has a credit since the fare from a block that no archive has.
The expected failure is `a_refund_is_paid_though_no_archive_has_the_block_of_its_riders_top_up`.

**Ending.** [The ledger sums a fare's refunds](../../decisions/paying-by-keys.md), a gate's among them, so `refund` waits for no block of the rider's. That test now passes.
In a network that began before rules 8, it still counts the `unused/` returns of format 5's tills, but only as far as the archive has them. Such a return is a plain transfer from any account, which [cannot be known](K13-a-gateway-hides-a-refund.md) otherwise.
Waiting for it would keep this bug for ever in every upgraded network, for the sake of gates that are two releases old.

**The wait is back,** in upgraded networks only, since without it [a till's return was paid again](f8-refunds-x1-paid-back-by-hand.md). So there a refund waits while its rider has a credit since the fare from a block that no archive has. It ends as `behind`, and can be run again.
