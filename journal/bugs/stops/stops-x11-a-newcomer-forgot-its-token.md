# A newcomer's next rejoin lacked the token of its seating (stops-x11)

**How it showed.** In an independent review of [stops-x1](stops-x1-a-newcomer-in-doubt.md) together with [money-x38](../money/money-x38-a-rejoin-on-another-branch.md). A seating clears a newcomer. The same process later asks for a rejoin (S2), and is killed before it sees that.
It comes back by a true snapshot, and was recovering though its disk was whole. Beside two faults it could not have rejoined.

**Cause.** The voting state kept the seating's token, but the process went on with the nonce that it had drawn at its start. So the seat's last rejoin looked like one of another branch.

**Fix** (R3, `consensus/replica/presence.rs`). From the seating on, the process begins its nonce with that token.

**Test.** `a_newcomer_that_its_seating_has_cleared_stays_cleared_…`, in `client/tests/governed/newcomers.rs`.

**Cost.** None.
