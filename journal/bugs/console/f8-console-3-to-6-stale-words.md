# The console's words outlived their cause (f8-console-3 to f8-console-6)

**Who found it.** An independent test of the console, in Chromium.

**How it showed.** A new token was blamed for the last one's error. "The gateway does not answer" stayed. A gate with no token said "Ready". A reference with a pasted space found nothing, and a refund looked like any credit.

**Cause.** Errors were kept until the next click, and nothing asked again.

**Fix.** A new token starts from nothing. Look-ups and the gate ask again while the gateway is silent. A refused balance brings up the form for a token. A reference is searched as typed, and then trimmed. A line whose reference is an id is called a refund if its receipt shows that.

**Test.** `reloads.test.ts` and `desk.test.ts`. In `truth.test.ts`, the test of a refused fare now lets balances through, since the page would otherwise ask for a token before the tap.

**Cost.** One look-up for each line whose reference is an id.
