# Blocks that only silent validators keep go in an accepted gap (archive-x23)

**Fixed,** [by asking the operator](#the-fix). This page first said that no fix was possible, as follows.

**How it shows.** An archive with `--accept-gaps` looks for the oldest base: a saved state, with the blocks after it. It goes on without that base, and those blocks, in two cases:

- Only one or two honest validators hold it, and each fails to give it three times.
- The shard has retired, and for three rounds its holders cannot be reached or do not answer. It waits if three say that they are busy, or offer the base and break off
  ([archive-x28](archive-x28-a-retired-shards-busy-validators.md)).

**Why no fix is possible.** For each case there is a run in which nobody will ever give the base. There the archive must go on at some time, or `--accept-gaps` would never end, and no later block would be archived.
Now let the holders be silent until just after that time. Until then the archive has the same database and gets the same bytes, so it goes on here too. More tries would only move that time.

In the first case, that run is the one in which the two holders have crashed for good, or lie.

In the second it needs no faulty validator. An archive signs for the end of a retired shard, and all seven erase their keys and stop, as they should. Its database is then put back to a backup from before.
Compare an archive whose database is put back to the same backup just before it has signed, while all seven still run but are cut off from it. Nothing tells the two apart:

- The database is the archive's only memory, so it does not know whether it has signed.
- Governance lists the retirement before the validators leave, and does not record when they do.
- A host that has been given back answers no more than one that is cut off.

An archive without a key is waited for by nobody, so for it the validators may have left at any time.

## The fix

The argument takes for granted that `--accept-gaps` must end by itself. It need not: the operator knows what the archive cannot, and is at hand.

No gap is recorded until every seat has said that the next block is gone, and has given the snapshot that it offers. The log names the seats that have not. `--without` gives those up, and for them the old limit of three tries holds.
The same mistake was in a second place: a seat that was busy with the very next blocks, and had no older snapshot to offer, was not asked for them again.

**Cost.** One dead or lying validator holds up a gap until the operator names it. A retired shard whose validators have left always needs `--without`.

**Tests**, in `archive/salvage.rs`: `a_base_that_only_two_silent_validators_hold_is_waited_for`, `a_retired_shards_validators_are_waited_for_while_they_answer_nothing`, and two that begin `the_last_holder_of_` and end in waiting.
The other tests of that file name every seat in `--without`, so they still hold the archive to all that it did before.
