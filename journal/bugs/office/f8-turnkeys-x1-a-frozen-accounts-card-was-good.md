# A frozen account's card was called good (f8-turnkeys-x1)

**Who found it.** An independent test of keys and control.

**How it showed.** TypeScript's `cardStatus` said `isGood` after a freeze, so a thief's offline taps were priced, and the card stayed off the deny list.

**Cause.** It read the card's record, and not the account's control. The scheme's office in Python reads both.

**Fix.** An open card of a frozen account is good at no time. Dating the freeze was tried, but the archive lists no operation under an account's control.

**Test.** "a card is not good while its account is frozen" in `owed.test.ts`.

**Cost.** Taps from before the freeze wait for its end, as their collection would. After that, an open card is good again for all its taps, so close a stolen one.
