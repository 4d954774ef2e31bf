# One tap above a credential's limit shut that card out at every price (tills-2)

**Found by.** An independent tester of the clients.

**How it showed.** After a fare of 600 at a gate that may take 500, the card was refused at 250, for good.

**Cause.** The fare could be honoured only once a fare of 600 got a receipt, and nothing new is signed before that.

**Fix.** Past its grace, it is honoured for a cheaper ride at whose price a probe gets a receipt, and for no more. No second card signs at the refused price.

**What else was tried.** On paper: setting the fare aside, and signing anew. That charges twice if the gateway refused the fare and passed it on.

**Cost.** That one ride. For 90 s the card is sent to staff.

**Test.** In `crates/client/tests/cases.json`, which both example gates play: "a fare that is dearer than the gate may take…".
