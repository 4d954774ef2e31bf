# A gateway called a body that was cut short "too large" (clients-x6)

**How it showed.** In an independent review, a caller stopped sending halfway through a fare's body. The gateway answered 413, which tells
a gate to mend its request. The fare was good, and only had to be sent again. No money was at stake.

**Cause.** The gateway took every failure to read a body for its limit on the length.

**Fix** (`gateway/src/extract.rs`). A body that is cut short gets 504 with the outcome `unknown`, like [a late one](clients-x3-a-paused-gateway.md).
One whose chunks are garbled gets 400. Only one of over 4,096 bytes gets 413. Each answer says that the connection closes. It costs nothing.

**Test.** `a_body_that_is_cut_short_or_garbled_is_not_called_too_large`, in `cli/tests/processes/gateway.rs`.

**An independent review** cut a fare's body at every byte, plain and in chunks, with and without TLS. Each got 504 `unknown`, and was told that the connection closes. So did bodies that ended in half a TLS record, or in a TLS close.
A damaged TLS record got no answer, which also means `unknown`. Bodies of 4,096 bytes were read, those of 4,097 got 413, and five kinds of garbled chunk got 400. It found no fault.
