# A change of price charged both prices (gate-x2)

**Found by.** An independent tester of the gates, as a lead.

**How it showed.** A rider got `unknown` at 250, tapped again at 300, and paid 550.

**Cause.** A paid fare was good only for a ride at its own price, which might never come again.

**Fix.** What a card is owed adds up. It signs only for what is lacking, and change stays in `owed/`, whose names already had an amount. Holds do not add up, since a capture names one; a spare hold moves no money.

**Cost.** After a fall in price, the change is good only at that gate. A merchant may see one ride as two fares. Four tests pinned the old sums, and now pin the new; the total after both rides is the same.

**Test.** In `crates/client/tests/cases.json`, which both example gates play: the rise, the fall, and the cheap fare.
