# A late host undid the placement (runbooks-1)

**How it showed.** One site was started 35 s after the others, as the documents allowed. Its seats went to standbys, governance
ended with three seats in one site, and nothing said so.

**Cause.** The policy acts as soon as five of governance run, and took any standby, even one that crowds.

**Fix.** A network made by `deploy` begins paused, and the last step of its start is `admin resume`. In a running network, a
replacement that would add crowding waits 30 times `dead_after_ms`. `status` names a site with three of a shard's seats, and
[an alert](waits-x4-alerts-after-replacements.md) its shard.

**Test.** `a_deployed_network_begins_paused_so_that_late_hosts_keep_their_seats`, `a_late_host_keeps_its_seat_for_five_minutes_…`,
`status_names_a_site_with_which_a_shard_would_stop`.

**Cost.** One more step at the first start; `GovernancePaused` tells of it after two hours if it is forgotten. After a true loss,
a seat for which no standby fits is empty for five minutes, unless an operator gives `replace`.
