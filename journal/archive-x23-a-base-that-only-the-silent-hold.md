# Blocks that only silent validators keep go in an accepted gap (archive-x23)

**Open. No fix is possible.**

**How it shows.** An archive with `--accept-gaps` looks for the oldest base: a saved state, with the blocks after it. It goes on without that base, and those blocks, in two cases:

- Only one or two validators hold it, and each fails to give it three times.
- The shard has retired, and all that hold it fail to give it three times.

**Why no fix is possible.** Take two runs. In the first, the holders are silent for a while and then answer. In the second they never answer, or never give the rest of what they began.
The second is allowed: any two validators may crash or lie, and all of a retired shard's may have left. So there the archive must go on at some time, or `--accept-gaps` would never
end, and no later block would be archived. Let the silence of the first run last beyond that time. Until then the archive gets the same bytes in both, so it goes on in the first too.
More tries would only move that time.

**What to do.** Start all of the shard's validators before you accept a gap. Without `--accept-gaps` the archive skips nothing.

**Test.** `a_base_that_only_two_silent_validators_hold_is_waited_for`, in `archive/salvage.rs`, is expected to fail. It shows the first case. The second has no test of its own.
