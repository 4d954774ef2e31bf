# A shard that ran let three keys leave the governance in its directory (money-x40)

**How it showed.** In an independent review of previews ([meet-x2](meet-x2-governances-seat-waits-for-itself.md)). Shard A sets a key of governance aside, and then hears of governance only through a liar there.
The liar passes on a true slice without its entries, which brings the succession. Then it passes on two previews. So three keys leave, each with A's consent.
Those and two liars sign a bulletin in which A has retired, and all seven of A erased their keys. Nobody had said `admin go-on-without`.

**Cause.** A shard heeds no preview that would put it three keys behind. It counted from the committee that slices had shown it. But validators judge bulletins and warrants by the directory, which changes only with the stream's entries.

**Fix** (X5, `chain/execution.rs`). A change of governance's keys counts as unheard until the shard's directory lists it.

**Test.** `a_shard_that_runs_lets_no_three_keys_leave_…`, in `client/tests/governed/sleepers.rs`. Without the fix seven erase their keys. With it the third replacement waits until A hears the stream.

**Cost.** That wait. No format changes, but the rule decides whether a block is valid, so a shard's validators must share it.
