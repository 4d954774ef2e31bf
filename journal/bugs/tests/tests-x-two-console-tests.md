# Two tests of the console failed on a busy machine

**How it showed.** "q leaves no folder behind" found the folder, with only a checkpoint in it. "a look-up demands all that an earlier one has shown" saw one token twice.

**Cause.** Both were the tests' own. A gateway of an earlier test still ran in the demo's folder; that it saved the checkpoint is inferred from what was left. The second test took any request for a balance, also those of the gate page, which reads out of sight.

**Fix.** That gateway is stopped with its test. The second test blocks the gate page's reads, so that only a look-up can advance the token.

**Cost.** None.

**Test.** `web/test/newcomer.test.ts` and `truth.test.ts`.
