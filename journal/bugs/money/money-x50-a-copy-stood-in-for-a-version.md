# A false copy of the directory let a read go back to an account's old owner (money-x50)

**How it showed.** In an independent review of [money-x45](money-x45-a-token-forgot-a-living-shard.md). A rider moves from B to C, and pays a merchant in A. A token from a read of the merchant's balance goes to a client
whose checkpoint is a few seconds older than all that. Five keys that have left A sign a copy of the directory with a very high version. A liar of B then shows a true reading from before the move.
The client gave the rider's balance without the fare. No key of B or C had left, so this is not [clients-17](../clients/clients-17-a-new-client-and-old-keys.md).

**Cause.** A token holds a move that has settled only as a version of the directory. The client compared that with its newest directory, which may be a copy, and took the flushed heights and the owners from there too.

**Fix** (Q5, `client/session/read.rs` and the SDK's `balance.ts`). Only the reading's own header, or governance's own directory, can meet the token's version. A reading must pass the heights and owners of both that directory and the copy.

**Tests.** `a_false_copy_does_not_stand_in_…` in `client/tests/governed/old_keys.rs`. In the SDK's `balance.test.ts`, "a ledger shard's copy does not stand in…" and the test after it.

**Cost.** Suppose that governance goes down when its last change has reached some shards and not others, and before a client has heard it. With a token from one of the first, that client
reads nothing in the others until governance is back. Fares are not held up.
