# A mandate with no payees was a card, and a cut statement a bad answer (sdk-x1)

**How it showed.** An independent tester of the clients left both as leads.

**Cause.** `payees=[]` was the same as none given, which makes a card that may pay anyone. Half a line of a statement went to the JSON parser.

**Fix.** An empty list is `malformed`, as in TypeScript. A line without its end is `unreachable`.

**Cost.** A program that passed an empty list for a card must leave it out.

**Test.** `test_bad_input_is_refused`, and `test_a_statement_that_breaks_off_within_a_line_is_unreachable` in `sdk/python/tests/test_network.py`. It fails with the wheel of `4eb78bfe`.
