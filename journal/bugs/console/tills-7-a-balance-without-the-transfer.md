# A verified balance lacked the transfer just verified (tills-7)

**Who found it.** An independent tester of the clients.

**How it showed.** With the payer's shard stalled, a click on the payee of a verified transfer showed the old balance as verified.

**Cause.** Each look-up made a client with an empty read token.

**Fix.** Look-ups share the token that the gate page keeps, and save it before an answer is shown. Over plain HTTP they share one in memory.

**Cost.** One write for each answer.

**Test.** "a look-up demands all that an earlier one has shown", in `web/test/truth.test.ts`.
