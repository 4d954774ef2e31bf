# The console's gate charged twice if its browser was killed (clients-x1)

**How it showed.** An independent review killed Chromium just as the gate page sent a fare, and started it again. The page knew of no fare, and signed
another: 500 for one ride of 250. Its read token was gone too.

**Cause.** Both were in `localStorage`, which outlasts a reload, but reaches the disk only seconds later. That broke the first rule of
[one ride, one charge](../../../docs/gates.md). The page also forgot a paid fare before the frame that says "Open" was drawn, against the second.

**Fix.** The fare, its receipt and the token are one record in IndexedDB. Each change is one transaction with strict durability, and the page waits for it
before it sends a fare, or shows an outcome or a balance. A settled fare is forgotten only after its outcome has been drawn.

**Test.** `web/test/killed.test.ts` kills the browser at both instants. One ride cost 750 before, 500 with IndexedDB alone, and 250 now.

**Cost.** A few synced writes for each tap. A fare that an older page left in `localStorage` is not read. This page taps only demo cards.
