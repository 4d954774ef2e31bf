# A gateway called a body that was cut short "too large" (clients-x6)

**How it showed.** In an independent review, a caller stopped sending halfway through a fare's body. The gateway answered 413, which tells
a gate to mend its request. The fare was good, and only had to be sent again. No money was at stake.

**Cause.** The gateway took every failure to read a body for its limit on the length.

**Fix** (`gateway/src/extract.rs`). A body that is cut short gets 504 with the outcome `unknown`, like [a late one](clients-x3-a-paused-gateway.md).
One whose chunks are garbled gets 400. Only one of over 4,096 bytes gets 413. Each answer says that the connection closes. It costs nothing.

**Test.** `a_body_that_is_cut_short_or_garbled_is_not_called_too_large`, in `cli/tests/processes/gateway.rs`.
