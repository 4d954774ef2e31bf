# A false copy of the directory made a read token forget a living shard (money-x45)

**How it showed.** In an independent review, beside [money-x44](money-x44-an-archive-believed-a-copy.md). Five keys have left shard A, and a client has not heard of that yet. They sign a copy of the directory in which B has retired.
The client's next read dropped all that its token said of B. Governance's word removed the copy, but not the harm: a later read of B could leave out a transfer that the client had seen final.

**Cause.** A token forgets retired shards (Q5), and took the retirements from the newest directory, which may be a copy.

**Fix** (Q5, `client/session/read.rs`, `cli/balance.rs` and the SDK's `balance.ts`). A token forgets a shard only when governance's own directory lists it as retired.

**Tests.** `a_false_retirement_in_a_copy_…` in `client/tests/governed/old_keys.rs`, and "a retirement that only a ledger shard's copy lists…" in the SDK's `balance.test.ts`. `cli/tests/processes/read_tokens.rs` shows the copy to `ridgeline balance`.

**Cost.** A token keeps a retired shard until its client next hears governance.
