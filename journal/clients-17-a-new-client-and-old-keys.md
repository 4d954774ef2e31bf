# A new client believed keys that had left (clients-17)

**How it showed.** A client with only the genesis said `paid` of a fare that was declined, on a receipt by five keys of the first
committee. Honest validators would have told it of the change a millisecond later. The SDK asked only the lying one of two gateways.
The old keys of any one shard were enough, for any payer.

**Cause.** A client took the genesis for the present, and any shard's word for any account.

**Fix** (G1). Before its first fare or read, a client takes a directory under a header of governance that is at most 10 s old, unless
its checkpoint has one. It asks again once a minute. A shard's answer for an account that this directory gives to another shard waits for
a recent word of governance. The SDK asks every gateway, and has a checkpoint; both example gates keep one.

**Tests.** `a_new_client_takes_no_receipt_…`, `one_shards_old_keys_pay_no_fare_of_another_shard` and `while_governance_is_down_…` in
`client/tests/governed/old_keys.rs`; `sdk/typescript/test/liars.test.ts`; `a_new_gate_does_not_open_…` in `cli/tests/processes/`.

**Cost.** One round trip at the start, and links to governance from every client. A client without a checkpoint cannot pay or read while
governance is down, or while its own clock is over 10 s ahead. While governance is down, the SDK and the gates take no answer for an account that
has moved since they last heard it, and the Rust client waits 2 s once. The checkpoint has a new format.

**What remains.** Take a client whose newest knowledge is committee C. In one world C still sits, five members answer, and governance is down.
In the other C has left, a thief answers with its keys, and the honest are slow. The client gets the same bytes. Fares must flow in the first, so
it accepts in the second. That is a client with an old checkpoint, for which
`a_client_with_a_stale_checkpoint_…` is an expected failure. If C is governance's own committee, it is a new client too.
