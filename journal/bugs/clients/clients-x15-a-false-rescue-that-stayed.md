# A client went on believing a false rescue after it had heard governance (clients-x15)

**How it showed.** Five old keys of governance sign a warrant that hands a shard to a thief's committee. A liar of that shard shows it to a client that has not heard that those keys have left.
The client then hears governance, and still takes the thief's certificates, also after a restart. The SDK said `paid` on a forged receipt.

**Cause.** A client drops a lineage that passes the listed committee with other keys ([clients-13](clients-13-a-false-succession.md)). A rescue follows *from* the listed committee, so nothing contradicted it.
A warrant was judged only once, by what the client knew when it arrived.

**Fix** (G1, `client/session/vouching.rs`, and `hasFalseWarrant` in the SDK). With each directory from governance, a client judges its warrants again, as validators do ([money-x27](../money/money-x27-the-warrant-of-a-dropped-block.md)).
One that the directory does not list must be later than that directory, and rest on no keys that have left. Otherwise the shard's lineage is dropped and fetched again.

**Tests.** `a_client_that_has_believed_a_false_rescue_…` in `client/tests/governed/old_keys.rs`, and "a false rescue that was believed is dropped…" in `sdk/typescript/test/superseded.test.ts`.

**Cost.** After such a lie, the shard's successions are verified again.
