# A space in a list of gateways failed a revocation

**Who found it.** An independent tester of the back office, as a lead.

**How it showed.** With `RIDGELINE_GATEWAY_MONITORS="a:1, b:1"`, `token remove` said that `b:1` does not answer, and exited with 6.

**Cause.** The space went into the URL.

**Fix.** Each address is trimmed. It costs nothing.

**Left as it is.** An empty `RIDGELINE_NOT_BEFORE` is an error of usage that names the flag, and nothing is sent. It vouches for orders, so a script whose variable came out empty should hear of it.

**Test.** `tokens::a_list_of_gateways_may_have_spaces_after_its_commas`.
