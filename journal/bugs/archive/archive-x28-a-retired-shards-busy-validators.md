# A retired shard's busy validators were taken for gone (archive-x28)

**How it showed.** In an independent review of [archive-x23](archive-x23-a-base-that-only-the-silent-hold.md), whose page said that this could not be fixed. All seven validators of a retired shard ran, and had its blocks.
They said that they were busy for a few rounds, and an archive with `--accept-gaps` recorded those blocks as lost.

**The cause.** A retired shard's validators may have left for good, so the archive waited for none of their failures. But one that answers has not left.

**The fix.** The archive does not give a retired shard up while three of its validators say that they are busy, whether they are asked for a base or for blocks. One of the three is honest.
Three that offer a base and then break off get their tries back, as in any other shard ([archive-x24](archive-x24-fetches-that-all-break-off.md)).

**Tests**, in `archive/salvage.rs`. Five that begin `a_retired_shards_validators_are_waited_for_while_they_` and go on with `refuse` or `break_off` fail without the fix.
`two_liars_who_are_busy_for_ever_do_not_hold_up_a_retired_shard` fails if the archive waits for those that do not answer too.

**What it cost.** A thief with three of a retired shard's keys, who answers at their addresses, can keep such an archive behind. Block those addresses, and it goes on.

No fix is possible for that. The archive gets the same bytes as from three honest validators that are busy, one of which alone has an older base. If it ever went on, it would lose that one's blocks whenever they were busy for a moment longer.
`a_thief_who_is_busy_for_ever_at_three_seats_…` is an expected failure. With two such seats it passes.
