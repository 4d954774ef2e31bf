# True receipts of a freeze or a new key were called forged (f8-clients-8)

**Found by** an independent test of the SDKs.

**How it showed.** The command and Python refused such a file of TypeScript's as altered, and TypeScript refused theirs.

**Cause.** The summary's `action` was `control` in TypeScript, and the change's own word in Rust.

**Fix.** Both write the change's own word. Both also take `control` for any change of control, since files have that.

**Test.** `repeats.test.ts` passes each kind of change from TypeScript to the command, with both words and with a false one. `verdicts.json` has every kind of operation, its receipts and their files, which Rust, TypeScript and Python must all write alike.

**Cost.** None.
