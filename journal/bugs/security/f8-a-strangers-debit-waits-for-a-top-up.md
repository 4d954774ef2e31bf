# A stranger's debit waited for its victim's top-up

**Found by** a review, for the like of [f8-gateway-1](f8-gateway-1-anyone-learns-any-balance.md). It was shown on simulated validators only.

**How it showed.** A stranger's debit of an account was denied in 9 ms, but in 5 s while a credit to that account was held up. By the code, four such debits also took all the places in which the account's own fares wait, so that those were declined.

**Cause.** A validator held whatever it could not pay (Q9), also what no money would help.

**Fix.** It does not hold an operation that its last final block would deny. If a later block gives the signer the right, the leader still holds it when it drafts the block.

**Test.** `top_ups::a_strangers_debit_waits_for_no_top_up_…`, in `client/tests/governed`.

**Cost.** An operation that cannot be paid is judged once more.
