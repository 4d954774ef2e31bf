# A liar's very old base held up replacements (archive-x10)

**How it showed.** In an independent review of the fix for [archive-x9](archive-x9-the-last-snapshot-leaves.md). The archive was down. One validator had pruned nothing, offered a standby its
first snapshot, and gave the true blocks after it one at a time, each just in time. The standby reported that it was backfilling throughout, so no seat changed hands, though five peers had a
recent base. A quick liar could have put the shard's whole past on the standby's disk instead.

**The cause.** Peers were asked in turn, and the first offer was followed to its end, however old it was and however long that took.

**The fix.** A validator first backfills the blocks above the archives' height, and so hears their latest word. Then it asks all its peers at once, up to three times, and tries the newest offer that the
archives have passed. It waits at most three minutes for the blocks after an offer. Then it takes its seat, keeps what it has fetched, and asks again a minute later.

**Tests**, in `governed/history.rs`: `a_liar_with_a_very_old_base_neither_delays_a_replacement_nor_fills_the_newcomers_disk` and
`a_replacement_does_not_wait_long_for_a_base_that_only_a_slow_liar_has`. `a_standby_that_is_killed_while_it_fetches_its_base_has_one_when_it_takes_its_seat` fails if peers are asked only once.

**What it cost.** A silent peer delays each round by 6 s. Over a slow link, a standby may take its seat before it has its base. A liar with a recent base is tried first, and can
send it at 100 KB a second. That costs only time, since each part must add to a certified state and each liar is tried once: 40 MB would take seven minutes, of the hour that a standby has
(`two_slow_liars_with_the_newest_bases_delay_a_replacement_by_seconds_and_it_has_a_base`, with a small state).
While no honest peer has a base and the archives are behind, a liar can still feed a validator the shard's true past, as far as there is room to spare ([archive-x21](archive-x21-a-liar-who-alone-has-a-base.md)).
