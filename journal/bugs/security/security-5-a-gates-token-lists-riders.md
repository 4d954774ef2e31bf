# A gate's token listed all of its merchant's riders (security-5)

**How it showed.** To settle its own fare after the grace, a gate needed `history` of its merchant, which lists every payer, time and place.

**Cause.** Only the scope `history` could look a transfer up.

**Fix.** The scope `pay` looks a transfer up by its id. An id covers a random nonce, so only those who have seen the transfer know it. The documents, the
help of `token` and the tested gates give a gate only `pay`.

**Test.** `a_gate_can_look_up_its_own_old_fare_with_a_token_that_lists_no_riders`, in `crates/cli/tests/processes/gateway.rs`.

**Cost.** Whoever has `pay` and learns an id can read that one transfer. Under `--anonymous pay`, that is anybody who learns it. Tokens that gates already hold keep
their scopes: make them anew.
