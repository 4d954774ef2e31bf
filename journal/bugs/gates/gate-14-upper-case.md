# A signature in upper case was paid, and the gate said `unknown` (gate-14)

**Found by.** An independent tester of the gates.

**How it showed.** Five of five riders were charged at a shut barrier.

**Cause.** TypeScript compared the fare with its kept copy by the text of their signatures.

**Fix.** It compares ids.

**Cost.** None.

**Test.** "a signature in upper case opens the barrier at once", in `sdk/typescript/test/operations.test.ts`.
