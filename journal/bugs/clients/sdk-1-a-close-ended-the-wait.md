# After a close, the TypeScript SDK awaited no top-up (sdk-1)

**Who found it.** An independent tester of the SDKs.

**How it showed.** 35 of 40 fares were declined.

**Cause.** Any receipt marked the credits as landed, but a gateway does not wait before a close.

**Fix.** A close awaits and marks nothing, as in Rust and so in Python.

**Cost.** None.

**Test.** "a close, for which no gateway waits, leaves a top-up awaited", in `network.test.ts`.
