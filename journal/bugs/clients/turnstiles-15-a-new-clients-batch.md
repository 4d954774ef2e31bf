# A new TypeScript client's batch flooded itself (turnstiles-15)

**Found by.** An independent tester of the clients.

**How it showed.** With `payAll` as its first call, a client fetched the directory 512 times. On a busy machine its first 256 payments ended as `unknown`.

**Cause.** Each payment heard governance for itself, at every gateway.

**Fix.** A batch's payments share that question. It costs nothing.

**Test.** "a new client's batch hears governance once" in the SDK's `pay.test.ts`.
