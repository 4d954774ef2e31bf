# A read without a token left out the fare just paid (promises-6)

**How it showed.** With no fault at all, 50 of 50 balances lacked the fare whose receipt had come just before on the same connection.

**Cause.** A gateway took a missing `Read-Token` for an empty one. It cannot know what a caller saw elsewhere.

**Fix.** Every request whose answer has a token must bring one, or gets a 400 that says what to send. A client that has seen nothing sends `none`.
That includes paying and the feed: the token that they return would otherwise silently lack all that came before.

**Test.** `a_request_without_a_read_token_is_refused_and_told_what_to_send`, in `crates/cli/tests/processes/read_tokens.rs`.

**Cost.** A change of interface: every client of a gateway must send the header. The SDK does so for its users.
