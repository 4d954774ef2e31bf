# A stranger's mandate undid other people's credits (K6)

- **Found by:** a review of the documents listed it, and an independent tester showed it on real processes.
- **How it showed:** a lapsed mandate on another shard took a shop's 10,000, and nothing was listed.
- **Cause:** the highest limit of the whole network decided what a job might pay anew.
- **Fix:** only records that could have sent the credit count: by shard, time, limit left and payees. Exports remember lists of payees, and each undone credit has a row.
  Keeping every credit was weighed first. But a lost wage and a stranger's lost payment of that amount leave the same sources, and `collect` cannot tell whose credit it was.
  So every repeated job would pay twice.
- **Cost:** a plain payment that such a record could have made is still undone. It is listed, and its payer owes it.
- **Test:** `lost_tails::only_an_authorization_that_could_have_paid_a_credit_undoes_it_and_each_is_listed`, and `disasters::`.
