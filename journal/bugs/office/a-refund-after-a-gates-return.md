# A fare is refunded after a gate has given it back

**Who found it.** A review.

**How it showed.** A till gave back 200 of a fare of 250, and `refund` would still pay all 250.

**Cause.** A refund counted only the merchant's own payments with the fare's id as their reference. A till may be any account, and its reference is `unused/` and half of that id.

**Fix.** Both libraries also search the rider's credits for that reference, verify each, and count it. A stranger can thereby stop a refund, but only by paying it.

An independent tester then had a return missed, since the archive lacked the till's shard (wages-2). So a refund now waits until the archive has all shards.

**Cost.** One more search for each refund, and a wait for each idle shard's next block. While any shard is down, a new refund needs `--trust-archive`.

**What stays.** The ledger does not number a return, so it rests on the archive's word, and one that is made after the refund, or in the same second, is not stopped.
A gateway's token for the merchant's history alone shows only returns from the merchant's own account.

**Tests.** `tills::a_refund_counts_what_a_gate_has_given_back`, and the same in the SDK's `office.test.ts`.

**What that fix broke** (wages-x1). A refund now waits for every shard, which breaks P39. It was kept, since paying twice is worse. The expected failure is `tills::a_refund_within_one_shard_is_paid_while_another_is_down`.
