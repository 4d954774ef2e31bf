# A shard that has missed a change of governance's keys heeds no preview (meet-x7)

**Fixed for one missed change, and open for more.** It takes one more fault in governance than progress is promised for, and an earlier `admin go-on-without`.

**How it shows.** In an independent review of [meet-x5](meet-x5-a-succession-by-a-key-set-aside.md). The operators go on without shard A, and a key leaves governance. A has heard their word, but not of that key.
Another of governance then dies beside two liars who attest nothing. Only now does A's answer arrive, so the word lapses ([money-x33](money-x33-a-word-that-did-not-lapse.md)).
The dead seat waits for A, and until it is filled no slice leaves governance.

**Cause.** A can hear of the dead key only by a preview ([meet-x2](meet-x2-governances-seat-waits-for-itself.md)). Since meet-x5 it heeds none by keys of which it has not heard.
Without that rule this seat is filled. But A could then expect the second change first, and refuse the true successions for good, which is worse.

**Fix** (X5, `chain/execution.rs`). The preview carries the succession that A has missed. If that changes just one key, A sets that key aside first, and then the one that the preview names.
It is then where two previews would have left it. All other rules hold, so it heeds no such preview while it has another key set aside.

**Tests.** In `client/tests/governed/attesting.rs`, `…_though_a_shard_has_missed_the_change_before` was the expected failure. `or_the_two_changes_before` is one now, and the test after it takes the way out.
In `setting_aside.rs`, `two_keys_that_were_previewed_…` now asks for the same order of keys after one such preview, and `no_preview_counts_after_two_changes_…` has the limits.

**Cost.** No format changes. A shard that has missed two changes still heeds no preview, since three keys and two liars could sign anything for it. [Go on without it](../../../docs/runbooks.md#an-order-is-stuck) once more.
