# TypeScript called a paid payout `declined` (f8-auditors-1, f8-turnkeys-9)

**Who found it.** An independent test of the core under load, and one of the clients.

**How it showed.** With the archive down and the account nearly empty, `preparePayout` said `declined` of lines that were all paid.

**Cause.** f8-porters-4 was mended only in the command. The SDK guessed from open holds when the archive failed.

**Fix.** It asks the ledger for the first hold's key, as the command does.

**Tests.** "f8-auditors-1" in `payout-proofs.test.ts`.

**Cost.** One operation in place of a search, for a payout that lacks room.
