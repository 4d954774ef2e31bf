# After a top-up, a fare from a key without `read` waits until a move has settled (K58)

**How it showed.** A review found it in rule V4. The rider's account has moved, and holds the top-up, and the fare is still not sent. While any shard is out of touch with governance, no move settles.

**Cause.** Such a key may not have the proof that would lead it through the bucket's earlier owners (Q3). So validators say that they are behind.

**Fix.** In place of the account, a validator names the bucket's owners, with its own counts. The client visits the owners that three name alike, as a reader does. Any key may read their counts.
Three such answers that meet the raised token then release the fare.

An older client would close the link on that reply, and an older validator on a new request. So the client asks for it by a count of zero in its read, which an older validator overlooks.
Governance also knows the earlier owners, but not their order, and may be down. That way was only weighed.

**Cost.** One more kind of reply. The fare still waits while an earlier owner is down, as one from a key with `read` does.

**Tests.** `a_key_that_only_pays_does_not_wait_for_a_move_to_settle`, in `governed/top_ups.rs`, was an expected failure. The test before it now holds up each leg of the credit in turn.
