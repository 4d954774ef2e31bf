# A newcomer that its seating had cleared called no roll (stops-x10)

**How it showed.** In an independent review of [stops-x1](stops-x1-a-newcomer-in-doubt.md). A standby that has rebooted is seated, and votes. Then its machine is put back, with its memory, to just before the seating.
It took part again at once, in the epoch in which it had voted, and remembered none of those votes. A standby that had never rebooted was exposed by its peers in the same story.

R4 counts such a disk as a liar, so no promise was broken. But the roll call is the only guard against a bookmark that is wrong.

**Cause.** A rejoin ends the roll call, since its nonce is new in this process. A seating did so too, but its nonce is on disk.

**Fix** (R6, `consensus/replica/presence.rs`). After a seating the roll call goes on.

**Test.** `the_roll_call_exposes_such_a_copy_…`, in `client/tests/governed/newcomers.rs`.

**Cost.** One round trip to four peers, which every other newcomer pays too. No format changes.
