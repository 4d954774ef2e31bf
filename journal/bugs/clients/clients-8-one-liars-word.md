# The console's gate charged twice on one liar's word (clients-8)

**How it showed.** One validator called a fare of a few seconds past its grace. The console forgot it, and signed another.

**Cause.** A validator's reason has no proof, and the SDK passed it on as an outcome.

**Fix.** No reason settles a fare, and the SDK no longer passes on a gateway's `past-grace`.

**Test.** "a fare of a few seconds that somebody calls past its grace is paid once", in `web/test/hearsay.test.ts`.

**Cost.** See [the page of the rule that it shares](clients-1-one-ride-two-charges.md).
