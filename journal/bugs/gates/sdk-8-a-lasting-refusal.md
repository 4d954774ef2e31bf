# One gateway's lasting refusal ended a TypeScript call (sdk-8)

**Found by.** An independent tester of the SDKs.

**How it showed.** A feed and a payment gave up after 25 ms of 30 s, while the other gateway restarted.

**Cause.** The call ended if the last failure of a round was lasting.

**Fix.** It ends early only when every gateway's latest failure is. An archive's "not found" still ends a look-up after one round, since it is an answer.

**Cost.** With a wrong token and one gateway down, `unauthorized` comes only when patience ends.

**Test.** The second and third of `sdk/typescript/test/failover.test.ts`.
