# A thief's holds bar an account for good (f8-rules-16)

**Who found it.** An independent test of the payment rules.

**How it showed.** After 16 holds of one unit for a hundred years, and a new key, no card or payout could be made.

**Cause.** Only its own key closes a hold before its end, and every hold counted towards the 16.

**Fix.** Holds that have outlived a key do not count, up to 24 records in all. At most 16 holds for other keys may last over 48 hours, so a second thief can fill the other 8 places for two days at most.
Closing or shortening the holds was ruled out, since a rider can be its own controller.

**Tests.** `a_new_key_has_room_…` in the chain's `lockouts.rs`, and `owed.test.ts`.

**Cost.** Such an account has room for 8, and makes no long hold for another key. One whose key was replaced under rules 8 needs one more `set-key`.
