# A recovered network called a paid fare never executed (ops-9)

**Who found it.** An independent tester of the operator's tools.

**How it showed.** After the runbook that loses nothing, a look-up of a paid fare with its expiry gave 404, on which callers sign anew.

**Cause.** The archive counted all time before its genesis as covered. Only `cut.json` told of the old network, and only two commands read it.

**Fix.** D8. The genesis lists the networks that it continues, so whoever pins it knows. The archive answers `gap` for whatever one of those could have run,
and its lists are whole only since the opening. A genesis of version 5 cannot change, so its list is filled in from `cut.json`, outside its bytes.

**Other ways.** The cut could have been served by gateways, but a client of validators has none, and a gateway without the file would lie.
The first design went by the expiry alone. That left the new network's own fares of its first minutes unsettled for good, so a look-up can name its network.

**Cost.** Genesis version 6. In a recovered network, a look-up with neither expiry nor network never says `not-found`.

**Test.** `continuity::its_gateway_and_archive_deny_nothing_of_the_time_before`, among the processes.
