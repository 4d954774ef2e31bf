# A false list held reads up for two or three patiences (f8-clients-13)

**Who found it.** An independent test of the clients.

**How it showed.** Reads failed for 31 s with the default patience, and for 121 s with one of 60 s. The manual says 15.

**Cause.** A gateway's word was doubted only when a whole call had failed, and checked only at a later failure. A read under way also kept its copy of the false token.

**Fix.** The doubt begins at the first failed attempt, and a timer checks it. A read takes a new copy of the token once a word has been taken back. The same cases now take 19 and 17 s.

**Test.** `a false read token is taken back 15 s after a read has first failed …`, in `balance.test.ts`.
