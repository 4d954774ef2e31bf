# A keyed payout that was prepared twice at once was `declined` (f8-clerks-2)

**Who found it.** An independent test of the fixes to the back office.

**How it showed.** In 23 of 30 pairs one run said `declined`, while the other had reserved the payout. The fix that keeps a declined payout from using up its key caused it.

**Cause.** A run asked for the key, then waited for a reading that had the other run's hold, and took the lack of money for its own.

**Fix.** When room is lacking it asks for the key again. A run writes the key before it reserves anything, so that answer is final.

**Tests.** `payout_proofs::two_runs_at_once_…`.

**Cost.** One more operation for a payout that is declined.
