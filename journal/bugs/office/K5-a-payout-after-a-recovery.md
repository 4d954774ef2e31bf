# The libraries pay a payout again in a recovered network (K5)

A limit in the guarantees, which an independent tester showed: a wage of 1,200 came to 2,400.

**Cause.** The new archive's empty list was taken for "never prepared". Only the command looked for `cut.json`, and its `--recover` said "Nothing was paid".

**Fix.** The archive says that its lists begin when the network opened, and both libraries need `not_before` to go past that. Nor does it deny an authorization or a fare that it
lacks, so `collect` and `refund` end as `gap`. The command refuses a `--not-before` that the plan file contradicts.

**Cost.** A fare of the old network is refunded by hand, as before.

**Tests.** `processes/recovered_jobs.rs`: `through_two_recoveries_…`, and the SDK's `office-recovered.test.ts`.
Both were seen to fail with an archive that does not say when its network opened. The SDK then threw no `gap`, and the command said that no such payout was prepared.
