# A shard that has missed a change of governance's keys heeds no preview (meet-x7)

**Open. A fix is possible, and was not built.** It takes one more fault in governance than progress is promised for, and an earlier `admin go-on-without`.

**How it shows.** In an independent review of [meet-x5](meet-x5-a-succession-by-a-key-set-aside.md). The operators go on without shard A, and a key leaves governance. A has heard their word, but not of that key.
Another of governance then dies beside two liars who attest nothing. Only now does A's answer arrive, so the word lapses ([money-x33](money-x33-a-word-that-did-not-lapse.md)).
The dead seat waits for A, and until it is filled no slice leaves governance.

**Cause.** A can hear of the dead key only by a preview ([meet-x2](meet-x2-governances-seat-waits-for-itself.md)). Since meet-x5 it heeds none by keys of which it has not heard.
Without that rule this seat is filled. But A could then expect the second change first, and refuse the true successions for good, which is worse.

**A possible fix.** The preview carries the succession that A has missed, so A could set both keys aside, in that order. That would not help a shard that has missed two changes.

**What it costs.** Time, and no money. Start the dead key again, or [go on without that shard](../docs/runbooks.md#an-order-is-stuck) once more.

**Tests.** In `client/tests/governed/attesting.rs`, `…_though_a_shard_has_missed_the_change_before` is expected to fail. The test after it goes on without the shard.
