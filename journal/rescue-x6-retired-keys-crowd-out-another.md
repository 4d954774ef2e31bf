# Four retired keys can keep a fifth from being erased (rescue-x6)

**Open. No fix was tried.**

**How it shows.** A validator comes back over an hour after its replacement. A thief asks all of governance for bulletins, a thousand times a second
under each of four retired keys. The validator gets no answer, and keeps its key. Once the thief stops, it erases it.

**Cause.** Governance answers [at most four retired keys at a time](promises-12-a-missed-retirement.md#down-for-over-an-hour), and whoever asks first gets the next answer.

**A fix** would serve those keys in turns. The eight links that they share would need turns too, since a new one closes the oldest.

**What it costs.** One more retired key stays on its disk.

**Test.** `a_thief_with_four_retired_keys_does_not_keep_a_fifth_from_being_erased` is expected to fail.
