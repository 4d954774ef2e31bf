# A gateway's false read token holds up later reads (K66)

**Who found it.** A review of the documents.

**How it showed.** After a list whose token claims a height that its shard never reached, the TypeScript client refuses every true balance as stale. Python merges such tokens in the same way.

**Cause.** A list's token is the gateway's word, and is merged with what was proven.

**Fix.** None yet. No answer is wrong, and a new client is free of it.

**Other ways.** None was built. Leaving such tokens out lets a balance lack a listed transfer. Proving each takes a reading of every shard for every page, and one stalled shard would stop all lists.
Forgetting them after some seconds loses a true credit whose sender has stalled. A bound could be lowered once a header, dated well after it was heard, refutes it. That needs a second token
for what is seen meanwhile, and a liar would still hold up reads for 10 s after each list.

**Test.** The expected failure at the end of `balance.test.ts`.
