# Python looked up nothing while governance was down (tills-5)

**Who found it.** An independent tester of the clients.

**How it showed.** `look_up` failed, and a paid transfer past its grace stayed `unknown`, while balances and history worked.

**Cause.** A receipt from the archive was checked like a stranger's, by a header of governance at most 10 s old.

**Fix.** A look-up gives governance up to 3 s, and then goes by its last word and a recent header of the shard, as a fare does. `verify` is as strict as before.

**Cost.** That wait, while governance is down.

**Test.** `test_a_look_up_needs_no_governance_and_a_recovered_network_denies_no_earlier_payment`.
