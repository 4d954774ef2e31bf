# A drained shard that was switched off stopped the tools (runbooks-7)

**How it showed.** It stopped `audit`, `roll` and every "not found", with no word of what to do.

**Cause.** A drained shard is still in the directory, so they wait for it.

**Fix.** They still wait, but name the way out: `admin retire`, which after a finished drain needs none of its validators.

**Test.** `a_shard_that_is_switched_off_retires_only_once_it_is_archived_and_the_commands_that_it_stops_say_so`.

**Cost.** See [the page of the rule that it shares](runbooks-3-retired-before-it-was-archived.md).
