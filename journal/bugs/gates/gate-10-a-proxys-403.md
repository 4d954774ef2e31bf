# A proxy's 403 was no refusal (gate-10)

**Found by.** An independent tester of the gates.

**How it showed.** Four of four such fares were honoured.

**Cause.** Both gates read the status from the JSON body. The same page was `unreachable` in both SDKs, and `other` in the command.

**Fix.** All go by the HTTP status, and give it the same code. A gateway that does not answer, or half an answer, is `unreachable` in the command and in Python too.

**Cost.** None.

**Test.** In `crates/client/tests/cases.json`, which both example gates play: each of a proxy's answers. `errors.test.ts` and `test_cases.py` check the codes.
