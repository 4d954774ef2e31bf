# TypeScript's events stopped for good at a payout (f8-clients-4)

**Who found it.** An independent test of the clients.

**How it showed.** `archive.events()` failed as `unreachable` at a true page of 2.3 MB, and again from the same cursor.

**Cause.** Events, and an authorization's operations, were not among the listings, so their answers were cut off at 1 MiB like a proof's.

**Fix.** Both are listings. A listing may have 128 MiB where it had 16, since a page of 10,000 events runs on to the end of its block.

**Test.** `the largest pages of events and of operations are taken`, in `transport.test.ts`.

**Cost.** A lying gateway can make a client hold 128 MiB for one listing. Proofs keep their limits.
