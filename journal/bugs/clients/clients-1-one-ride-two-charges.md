# One ride was charged twice, or opened by another fare (clients-1, clients-2, clients-8)

**How it showed.** A gate said "tap again", settled the fare as paid a second later, and signed another at the next tap. A kept
fare of 1 opened for a ride of 5,000 (clients-1). A gateway that kept a receipt and later said 404 made a gate charge again
(clients-2). The console forgot a fare of a few seconds because one validator called it past its grace (clients-8).

**Cause.** Each gate forgot a fare when it knew the outcome, or was told one, and not when the rider had ridden.

**Fix.** All three gates follow [one set of rules](../../../docs/gates.md). The SDK no longer passes on a gateway's
`past-grace`, and has the option `trustedGateway`. Two more cases came to light, and the same rules cover them: a kept fare whose file was damaged was dropped
as invalid, and after a reload the console showed a kept fare at another price. An independent review found a third: the console's operator could write off a fare whose
receipt had come since its card was barred. That fare is now kept.

**Tests.** `crates/cli/tests/processes/example_gate.rs`, `sdk/typescript/test/{gate,pay}.test.ts`, `web/test/hearsay.test.ts`.

**Cost.** A card could be [barred](clients-10-a-barred-card.md). A kill just after opening gives a ride away. A paid tap has two more syncs of a folder.
The gates have a new line of output, and no longer ask once more when their input ends. The SDK's `Payment` has a sixth outcome.
