# The Rust gate opened for keys that it had seen leave (clients-15)

**How it showed.** The example gate verified a receipt under the new keys, and then printed `open` for one under the old.

**Cause.** It checked a receipt's signatures, and never asked whether those keys still sat.

**Fix.** It holds each receipt against its successions and governance's directory. A receipt by keys that have left counts only with an
archive's proof that its block is in the shard's history.

**Tests.** `cli/tests/processes/old_keys_at_the_gate.rs`. `a_lying_gateway_cannot_open_the_barrier` gives its gate a directory, since one
without stays closed whatever the receipt. No test has the gate accept a true old receipt by its history proof.

**Cost.** The example is about 70 lines longer. Once a minute, a rider waits for the gate to fetch the directory. Without an archive, a fare
that is past its grace and whose keys have left stays unsettled.
