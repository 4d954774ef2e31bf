# A gateway whose token file was gone refused every gate, and was ready (admin-9)

**How it showed.** An independent tester of the operator's tools found it. Every fare got 401, `/ready` was 200, and nothing was logged.

**Cause.** A missing file was an empty list, also at a reload.

**Fix.** A file that had entries and is gone counts as unreadable: the entries hold, the gateway is not ready, and it logs why. So for issuers.

**Cost.** To remove all tokens, write `{}`.

**Test.** `a_gateway_whose_token_file_has_gone_keeps_its_gates_and_is_not_ready` in `processes/tokens.rs`.

**It fails without the fix.** A review took out the rule on a missing file, and the gateway stayed ready.
