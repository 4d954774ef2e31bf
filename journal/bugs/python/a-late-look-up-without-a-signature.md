# Python's late look-up sent no signature

**Found by.** A review.

**How it showed.** Only by reading. Under rules 4, a gateway shows an old fare's receipt to a `pay` token only with the fare's signature. So `pay` of a fare that was past its grace would stay `unknown`, where TypeScript says `paid`.

**Cause.** The header `Transfer-Signature` was added to Rust and TypeScript alone.

**Fix.** Python sends it too. That costs nothing.

**Test.** `test_a_late_look_up_shows_the_fares_signature`.
