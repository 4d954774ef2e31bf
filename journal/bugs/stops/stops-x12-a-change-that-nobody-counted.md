# A change of governance's keys that a shard had missed was not counted (stops-x12)

**How it showed.** In an independent review of [money-x40](../money/money-x40-three-keys-behind-the-directory.md) together with [meet-x7](../money/meet-x7-a-preview-after-a-missed-change.md). The operators go on without shard A, and one key leaves governance.
Then A's answer arrives, so their word lapses. A liar shows A that change by a slice without entries, and then passes on two previews. So two more keys leave, with A's consent.
Those three and two liars sign a bulletin in which A has retired, and its validators erased their keys.

**Cause.** The shard counted the keys that it had set aside, and a change that only the preview showed. The first change was neither.

**Fix** (X5, `chain/execution.rs`). A shard also heeds no preview whose attesters lack two of the keys that its directory lists.

**Test.** `nor_if_the_first_left_under_a_word_that_has_lapsed_since`, in `client/tests/governed/sleepers.rs`.

**Cost.** The third replacement waits until A hears the stream. A shard that was being added counted from the genesis, which is fixed: see [stops-x30](stops-x30-an-added-shard-heeds-no-preview.md).
No format changes, but the rule decides whether a block is valid, so a shard's validators must share it.
