# Leaders pile up on a few servers (K48)

**Found by** [a run at four sites](../../measurements/four-sites.md).

**Cause.** Only first leaders are spread over the servers. A fault passes the lead to the next seat, and nothing hands it back. No promise says who leads, and no fix has been tried.

**Test.** `a_first_leader_that_is_back_from_a_restart_leads_again` is an expected failure.
