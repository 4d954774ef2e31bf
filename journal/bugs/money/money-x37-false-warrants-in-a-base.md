# False warrants were kept from a base, and from the state after a gap (money-x37)

**How it showed.** In an independent review of [money-x31](money-x31-a-detour-spoilt-every-snapshot.md) and [money-x34](money-x34-a-padded-warrant-stopped-an-archive.md). A liar puts false successions of governance into the warrant of a true snapshot.
A standby saved that as its base (N3), to give to archives. An archive with `--accept-gaps` made it its checkpoint. The true warrant of a later rescue does not follow from such successions, so no later checkpoint could have been read.

**Cause.** No root covers a snapshot's warrants, and these two ways of fetching one compared them with nothing.

**Fix** (M5, `validator/base.rs`, `archive/follow/follower.rs`). Both put their own warrants in, as in [money-x36](money-x36-successions-that-nobody-had-heard-of.md). An archive makes those that it lacks from governance's state.

**Tests.** `a_detour_in_a_base_is_not_kept`, in `client/tests/governed/detours.rs`, and `an_archive_that_accepts_a_gap_keeps_no_false_succession_…`, in `cli/tests/processes/retirements.rs`. Both are about a founding.
`an_archive_goes_on_from_a_gap_that_holds_a_rescue`, in `archives.rs` there, shows that an archive gets the warrant of a rescue from governance. It has no liar.

**Cost.** An archive whose gap holds a rescue waits until a validator of governance answers.
