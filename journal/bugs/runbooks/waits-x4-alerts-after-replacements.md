# One alert paged for good after two replacements, and one was missing (waits-x4)

**How it showed.** With two seats gone to standbys that Prometheus does not scrape, `ShardOneFailureFromStopping` paged about a shard that was whole. Only its
sibling had been mended (operators-x1). And no alert told of three seats in one site (runbooks-1).

**Fix.** The first is silent while most of the scraped validators see fast certificates, which take all seven. Governance shows `ridgeline_governance_seats_in_a_site`, and `SiteCrowded` makes a ticket of it.

**Tests.** Two cases in `alerts.test.yml`; the figures are read from real processes in `real_processes_show_what_they_do_…`.

**Cost.** A true page comes up to 30 s later. Until the standbys are scraped, as the runbook says, the count of validators is too low, so that page can come at six, or not at five.
