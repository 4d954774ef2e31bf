# A paused gateway called a good fare malformed (clients-x3)

**How it showed.** In the story `storm-with-cuts`, seed 9826, a gateway was paused for 13 s between a request's headers and its body. It then answered 400 to a well-formed
fare, which had been paid already. A 400 tells a caller to mend its request, and not to send it again.

**Cause.** The gateway waits 10 s for a body, and took the end of that wait for the caller's mistake.

**Fix** (`gateway/src/extract.rs`). It answers 504 with the outcome `unknown`, as for any other fare of which it has no proof in time.

**Test.** `a_fare_whose_body_is_not_read_in_time_is_unknown_and_not_malformed`, in `cli/tests/processes/gateway.rs`.

**Cost.** A caller that never sends its body gets 504 where it got 400.
