# A stranger's orders stop a merchant's payouts and refunds (receipts-5)

**Who found it.** An independent tester of [running once](../../decisions/running-once.md).

**How it showed.** After 2,049 free orders from any account of a bucket, the others' new payouts and refunds were denied as `forgotten`. Orders in a full bucket also cost validators 4 to 6 times the CPU.

**Cause.** A bucket had one list of fingerprints, and one time before which it knew nothing. Every order copied and hashed that list.

**Fix.** [Rules 7](../../decisions/running-once.md#rules-7) keep a list for each account and kind. The longest makes room, and only its own time moves. A block hashes each bucket once.

**What stays.** A stranger can still cut a list of over 1,024 down to that. With 256 accounts in the bucket, which takes four million keys to find, it can cut any list to 8, and make newcomers share its own.
What is forgotten is then refused, and never paid twice. Orders in different full buckets, or one in each block, still cost a hash of 41 KB each.

**Tests.** `forgotten::a_strangers_orders_in_the_bucket_…` on real processes, and `fingerprints.rs` in the tests of `protocol` and of `chain`.

**Ending.** [Rules 8](../../decisions/idempotency-keys.md) evict nothing. A stranger who fills a bucket's free rows makes its other accounts lock a unit for each new key, and that is all.
The test is `a_stranger_who_fills_the_bucket_…` in the chain's `keys.rs`.

On real processes: `forgotten::no_number_of_later_orders_…`, and `a_strangers_orders_in_the_bucket_…`.
