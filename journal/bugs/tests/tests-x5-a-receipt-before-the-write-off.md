# A test of the gate page let the receipt through before it wrote the fare off (tests-x5)

**How it showed.** On a busy machine, `a paid fare that a gateway denies bars the card, until the operator writes it off` found 250 debited and not 500.

**Cause.** The test let the gateway answer truly again, and then clicked "write that fare off". But the page asks by itself every 2 s. If the receipt
came between the two steps, the page rightly kept the fare, and the next tap opened for it.

**Fix.** The click comes first, while the gateway still denies the fare. No assertion has changed. The other order has a test of its own,
`a fare whose receipt came while its card was barred is not written off`.

**Shown** by sleeping for up to 3 s before the gateway answers truly, and for 5 s after. Before, the test failed 3 times in 3 with those figures.
After, it passed 13 of 13.
