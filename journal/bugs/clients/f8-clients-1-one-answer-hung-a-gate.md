# One answer with status 101 hung a TypeScript gate for good (f8-clients-1)

**Who found it.** An independent test of the clients.

**How it showed.** After a proxy had once answered `101 Switching Protocols`, a gate answered no more taps and refunded nothing, and `payAll` never ended.

**Cause.** `node:http` then emits only `close`. The time limit relied on cancelling the request, which did nothing any more.

**Fix.** A request fails when it closes, and a call ends at its limit whatever the transport does. That also covers a caller's own `fetch` that ignores its signal.

**Test.** `an answer that switches protocols …` and `a call ends in time though …`, in `transport.test.ts`.
