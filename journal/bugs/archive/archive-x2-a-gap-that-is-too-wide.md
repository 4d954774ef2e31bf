# An accepted gap took in blocks that were not lost (archive-x2)

**How it showed.** In an independent review of the first play of the story `gap`. The archive had lost its database, and was started with
`--accept-gaps`. A fare of height 1494 was paid after that, and the archive went on from 1511. No archive had signed for that fare's block.

**Cause.** An archive executes blocks, so it needs a state to go on from, and it asked a validator for its present one. The blocks between the last
one that it had signed for and that state were skipped, although validators kept them. When it next signed, they could drop them.

**Fix.** A validator prunes its log only up to a saved snapshot that the archives have passed. It keeps that snapshot and all later ones, and serves them
from its disk. An archive that must accept a gap asks all seven, and goes on from the oldest above its own height, in a retired shard too. If keys that have left
signed that snapshot, it first follows the blocks from there to one that the newest keys have signed. Each seat has three tries, so a liar's snapshots cannot keep it
busy for ever. Only then does it take the present state.

An archive with a key no longer accepts a gap for want of the opening balances while the validators have the first block. It says where to find the file.

**Tests**, in `processes/archives.rs`: `a_gap_leaves_out_no_block_that_the_validators_still_keep`,
`a_gap_leaves_out_no_kept_block_after_a_change_of_keys_and_a_restart_of_all`, `a_gap_leaves_out_no_block_that_a_retired_shard_still_keeps` and
`an_archive_that_is_waited_for_accepts_no_gap_for_want_of_the_opening_balances`.
`an_archive_skips_to_no_saved_snapshot_by_old_keys_from_which_no_blocks_lead_on` is in `processes/retirements.rs`, and
`a_snapshot_stays_until_the_archives_have_passed_the_next_and_no_longer` in `stories/backfilling.rs`.

Newcomers fetch such a snapshot too ([archive-x9](archive-x9-the-last-snapshot-leaves.md)).

**Cost.** A new request, `SavedSnapshot`. While an archive is behind, a disk holds one more snapshot for every 256 MiB of log, and so fills sooner. The log is released a snapshot
at a time, so up to 256 MiB more of it stays. Without a listed archive nothing changes. A validator that does not answer delays a gap by about 12 s.
