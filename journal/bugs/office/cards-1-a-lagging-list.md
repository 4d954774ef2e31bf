# A lagging list has a payout paid twice (cards-1)

Found by an independent tester of cards. An archive lacked the shard that the account had left. `prepare` made a spare hold, and `--recover` took that for the payout's own.

**Cause.** A list under an empty read token says "none" however far behind it is. `operations_by_reference` also showed a later owner's rows before the earlier owner's were written.

**Fix.** A job gets an account's list only by handing in a `Proven` reading, which the token has then seen. `prepare` and `--recover` read after a barrier
([cards-10](cards-10-a-final-mandate-is-denied.md)). The list holds a later owner's rows back. **Cost.** One denied operation for each call.

**Test.** `processes/hindered_jobs.rs`: `an_archive_that_lacks_the_shard_…`.
