# An open poll showed a removed token or a closed card the next fare (sdk-5)

**Found by** an independent tester of the SDK, with a fare that was paid 22 s after the access had ended.

**Cause.** A caller was judged once, as its request began.

**Fix.** Any read that succeeds after more than half a second is judged again, since a list that waits for a read token has the same window.

**Cost.** One more check for each long poll, which for a card is a read. A JWT that expires during a poll gets 401.

**Test.** `a_poll_whose_token_is_removed_meanwhile_is_shown_no_later_fare`.
