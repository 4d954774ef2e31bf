# One stolen gate froze a gateway (security-3)

**How it showed.** After one token had sent one refused transfer 30,000 times, 0 of 5 other gates were served, and nothing said which token
it was.

**Cause.** A refused fare stays for its wait even if its caller hangs up, each refusal walks all copies of it, and all tokens shared one
limit.

**Fix.** `gateway/src/fares.rs`. A token has at most 32 copies of one transfer under way, and 4,096 fares, or 16 once the gateway is half
full. A fare counts until it ends, and a new `tokens.json` does not reset the count. The log names a token that is refused. Now 5 of 5 are
served.

**Test.** `a_stolen_gate_has_few_copies_under_way_even_if_it_hangs_up` in `crates/cli/tests/security`, and
`a_hundred_stolen_tokens_leave_room_for_thousands_of_gates` in `fares.rs`.

**Cost.** A task and a hash for each fare. With 2,000 gates on one token, a gateway passed 5,000 fares a second on 0.61 of a core. Gates
that share a token share its limits, and get `busy` beyond them.
