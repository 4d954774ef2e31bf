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

**Holes that an independent review found in that fix.** Each has a test that failed, beside those above.

- The Rust client took the payer's bucket from the settlement, which the forger writes. So any shard's old keys still paid any fare. It
  now goes by what it asked (`nor_do_they_by_giving_the_payer_…`).
- Once governance had been silent for 2 s, it believed any shard about any account. Now five validators of the account's owner must say
  that it has left (`nor_do_they_while_governance_is_down`). So while governance is down, an account that has moved since the client last
  heard it gets no answer if its old owner has no quorum or has retired. Three were asked at first. A second review got past that with
  two liars and an honest validator that had not seen the account arrive (`nor_with_two_liars_of_the_owner_…`).
- Five were had too. Three honest validators voted for the block in which the account arrived, and were cut off before they heard that it was
  final. With two liars they said that it was elsewhere (`nor_with_two_liars_of_the_owner_and_three_validators_…`). The client now asks with a floor (Q2):
  the witness must have sent governance all that governance had received from its shard when it named the owner. The shard's word of the arrival is
  among that, so no honest validator that has missed the arrival answers.
- Once an account had truly left, *any* shard was believed about it (`nor_do_they_pay_for_an_account_that_has_moved_to_a_third_shard`). The five must
  now point to the shard that answers. So while governance is down, an account that has moved on from where its old owner points gets no answer.
  The SDK has neither hole: it takes no witnesses, and waits for governance ("one shard's old keys answer for no account of another shard").
- With a checkpoint of any age, as in every run of `ridgeline pay`, the thief only had to be quicker than governance. A word that is over
  two minutes old now makes the Rust client and the SDK wait about 0.3 s for a new one (`…_gives_governance_a_moment…`). While governance is
  down that costs the Rust client up to 0.4 s once, and the SDK 0.3 s every two minutes.
- A new Rust gate sent fares before it had heard governance, and so charged riders at a closed barrier (`a_new_gate_charges_nobody_…`).

**What remains.** Take a client whose newest knowledge is committee C. In one world C still sits, five members answer, and governance is down.
In the other C has left, a thief answers with its keys, and the honest are slow. The client gets the same bytes. Fares must flow in the first, so
it accepts in the second. That is a client whose word of governance is not yet
two minutes old, or that is kept from governance, for which
`a_client_with_a_stale_checkpoint_…` is an expected failure. If C is governance's own committee, it is a new client too
(`a_new_client_takes_no_directory_from_governances_own_old_keys`).
