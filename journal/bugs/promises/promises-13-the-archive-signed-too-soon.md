# The archive let a retired shard go too soon, and told it too seldom (promises-13, promises-12)

**How it showed.** The archive's database was put back by 13 s, in which a shard had retired. Its validators had left on the archive's word,
so every feed waited for good (promises-13). And two validators that were down for the three seconds in which the archive gave that word
kept the retired shard's keys (promises-12).

**The cause.** The archive signed the moment that it had written, said so three times, and then stopped following the shard.

**The fix.** It signs only for what its database has held for `--sign-after`, 30 s by default, and looks at the database again just before.
That goes for checkpoints too. A database that goes back by less therefore holds all that was ever signed for. Validators that served on for a
fixed time would have raced with the archive's return; this way they wait however long that takes. It repeats its word every 30 s for as long as it runs.
It tells only the shard's last committee, so a validator outside that one no longer waits for it.

**Tests**, on real processes: `an_archive_whose_database_goes_back_by_seconds_still_gets_the_shard_that_retired_meanwhile`,
`validators_that_were_down_when_their_retired_shard_was_archived_still_erase_their_keys` and
`a_validator_that_missed_its_replacement_and_its_shards_retirement_erases_its_key`.

**What it cost.** Validators keep 30 s more of blocks, and a retired shard's keys exist 30 s longer. An archive that restarts more often than that
signs nothing. It keeps a sleeping thread for each retired shard. A database that goes back further needs
[the other archive](promises-8-one-archive-was-the-only-copy.md).

A validator that stays down for over an hour has [a page of its own](promises-12-a-missed-retirement.md#down-for-over-an-hour).
