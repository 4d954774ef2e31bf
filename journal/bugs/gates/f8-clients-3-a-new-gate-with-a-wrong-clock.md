# A new Rust gate with a wrong clock said "tap again" for ever (f8-clients-3)

**Who found it.** An independent test of the clients.

**Cause.** A gate that pays through gateways never asked why it had not heard governance.

**Fix.** It is `refused`, as in TypeScript, if governance's word fails only by its date, or a gateway turns its token away.

**Test.** "a new gate with a wrong clock is out of service", for each example gate.
