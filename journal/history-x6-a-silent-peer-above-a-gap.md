# One silent peer keeps the blocks below a gap from being copied (history-x6)

**Open.** An independent review made one unarchived block lost, and had one validator ignore questions about the past. A standby fetched the
blocks above the gap and none below it, though six peers offered them. Nothing is lost by that alone. But a validator that loses its disk does not get those
blocks back, so their copies dwindle for as long as the archive is behind and that peer keeps its seat.

**The cause.** Since [history-x3](history-x3-old-keys-plant-a-false-past.md), a certificate is enough only below a block that every peer has said that it lacks.

**The attempt.** Going on without the silent peer's answer copies the blocks. It also lets old keys plant a false block whenever its honest holders are
out of reach for a while, with no gap at all: `old_keys_cannot_plant_a_block_while_its_honest_holders_are_silent` then fails. That is worse, so it was undone.
A cure would keep such runs without counting them as held, until a hash confirms them.

**Test.** `blocks_below_one_that_is_lost_are_copied_though_one_peer_is_silent`, in `governed/history.rs`, is expected to fail.
