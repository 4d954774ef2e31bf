# After a top-up, a fare from a key without `read` waits until a move has settled (K58)

**How it showed.** A review found it in rule V4. The rider's account has moved, and holds the top-up, and the fare is still not sent. While any shard is out of touch with governance, no move settles.

**Cause.** Such a key may not have the proof that would lead it through the bucket's earlier owners (Q3). So validators say that they are behind.

**Fix.** Open. None was built. The promise allows the wait: the fare ends as `unknown`, and unsent. A key with `read` does not wait.

**Cost.** None.

**Test.** `a_key_that_only_pays_does_not_wait_for_a_move_to_settle`, in `governed/top_ups.rs`, is an expected failure.
