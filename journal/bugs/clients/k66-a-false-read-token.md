# A gateway's false read token holds up later reads (K66)

**Who found it.** A review of the documents.

**How it showed.** After a list whose token claims a height that its shard never reached, the TypeScript client refuses every true balance as stale. Python merges such tokens in the same way.

**Cause.** A list's token is the gateway's word, and is merged with what was proven.

**Fix.** Both SDKs keep, beside the token, what it would be without any list. When a call fails, they note what each gateway has said, and read every shard 15 s later.
A header that is dated over 10 s after that word, and has not come as far, refutes it. The client then drops that gateway's word, and refuses its lists. A credit is held against its sender, so a stalled shard makes no liar of anybody.

**Cost.** A liar holds reads up once, for about 15 s. While calls fail, a client that has seen lists reads every shard each 15 s. A false token that was already handed on as text stays false.
In Python only a failed balance or payment begins the check.

**Other ways.** On paper. Leaving such tokens out lets a balance lack a listed transfer. Proving each takes a reading of every shard for every page, and one stalled shard would stop all lists.
Forgetting them after some seconds loses a true credit whose sender has stalled. A bound could be lowered once a header, dated well after it was heard, refutes it. That needs a second token
for what is seen meanwhile, and a liar would still hold up reads for 10 s after each list. That is what was built, once we saw that a liar who is caught need not be heard again.

**Test.** The last two of `balance.test.ts`, of which the first was the expected failure; Python's `test_a_lists_false_read_token_is_taken_back…`.
