# The advice for a lost refund or collection paid it twice (after-8)

**Found by** an independent tester of recoveries.

**How it showed.** An operator who followed `refund`'s message and the manual paid 500 for 250, and 600 for 300.

**Cause.** Both went by the old archive alone, which lacks the lost blocks. The payees had kept their credits.

**Fix.** Both now also count the payee's rows in `shortfalls.csv`. The jobs themselves were right to pay nothing.

**Cost.** One more step by hand. A credit does not name its payer, so a job cannot take it.

**Test.** recovered_jobs.rs, `through_two_recoveries_old_jobs_go_on_and_pay_nothing_again`, checks the message.
