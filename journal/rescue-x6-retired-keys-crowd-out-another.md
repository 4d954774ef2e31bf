# Retired keys can keep another from being erased (rescue-x6)

**Fixed for a thief with up to seven retired keys. Open for eight or more.**

**How it showed.** A validator comes back over an hour after its replacement. A thief asks all of governance for bulletins, a thousand times a second
under each of four retired keys. The validator gets no answer, and keeps its key. Once the thief stops, it erases it.

**Cause.** Governance answers [at most four retired keys at a time](promises-12-a-missed-retirement.md#down-for-over-an-hour), and whoever asked first got the next answer.
Four keys could also fill the eight links, and a new link closed the oldest.

**Fix.** Retired keys wait in a line, each once, and are answered in turn at the same rate as before. When the links are full, a key that would
have two gives one up before any other does.

**Tests.** `a_thief_with_four_retired_keys_does_not_keep_a_fifth_from_being_erased`, and `a_thief_with_seven_departed_keys_…` in `net/tests/links.rs`.
Each fails without its half of the fix.

**Cost.** The line holds 56 bytes for each retired key that asks.

**Still open.** Eight keys that keep connecting close the validator's link before its turn comes, and one more retired key stays on its disk.
`nor_can_one_with_eight`, in `net/tests/links.rs`, is expected to fail. A cure would need turns at connecting, and a least life for each link. That was not tried.
