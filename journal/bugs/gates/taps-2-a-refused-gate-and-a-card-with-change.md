# A refused gate had a card with change sign, and then gave the ride away (taps-2)

**Found by.** An independent tester of the gates.

**How it showed.** A gate with a wrong token was refused at 250. A card with 50 of change then signed for 200 all the same. Mended 95 s later, the gate honoured that fare: 300 for two rides of 250.

**Cause.** A refusal was marked, and looked up, by the exact amount that is signed. Since [cards sign for the difference](gate-x2-a-change-of-price.md), that need not be the price.
The same mistake showed in two more ways. After a refusal of 200, the next card signed for 250. And a gate that was refused at 250 honoured an old fare of 200.

**Fix.** In both gates, a refusal counts at every price from its amount up, and a receipt ends all refusals up to its amount. The probe is for what would be signed or honoured.
The only refusal that depends on the amount is a credential's upper limit, so that order is sound.

**What else was tried.** On paper: looking up both the price and the difference, which lets the next card sign after a refusal of 200. And probing while any amount is marked, by which one tap above a credential's limit would slow every later tap for good.

**Cost.** A tap lists `refused/`, which is empty as a rule, where it looked for one file. That was not timed. After a refusal, one card still signs at each lower price, as before.

**Test.** In `crates/client/tests/cases.json`, which both example gates play: the four rides with "a card with change".
