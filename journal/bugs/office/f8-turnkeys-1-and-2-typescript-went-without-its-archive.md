# TypeScript refunded without the archive that it had (f8-turnkeys-1, f8-turnkeys-2)

**Who found it.** An independent test of the clients.

**How it showed.** A fare that had been paid back by hand was refunded again. It took a spare gateway without an archive while the other was down or behind, or a token without `balance`.

**Cause.** [A refund goes on without an archive](f8-refunds-x1-paid-back-by-hand.md) if the client has none. One gateway's `no-archive` was taken for all of them, and so was a refusal of the reading that comes before the search.

**Fix.** A call ends with `no-archive` only if every gateway has said so. Only the search's own refusal lets a refund go on.

The first attempt gave no lasting reason at all unless every gateway had given one. That made a refund wait for a spare that was down, for a 403 that is about the token, and two tests caught it.

**Tests.** "f8-turnkeys-1 and 2" in `office.test.ts`.

**Cost.** Such a refund is `unknown` until the archive answers, or the token has its scope.

**A test of this fix** did the same with a spare that refuses history by 401 or 403 (f8-tellers-4). A refund now goes on only after `RefusedByAll`, which has every gateway's refusal.
