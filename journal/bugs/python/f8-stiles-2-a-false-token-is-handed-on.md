# A gateway's false read token was handed on as proven (f8-stiles-2)

**Found by** an independent test of the clients.

**How it showed.** One false page of history went into the token that the example scheme stores. Every later run then failed to read, with the gateway honest again.

**Cause.** A client takes a list's word back once a header refutes it. But `read_token()` gave that word out with the rest, and `observe` takes all of a token for proven.

**Fix.** `read_token()` first holds any new word against a reading of each shard, and leaves it out if it is refuted.

**Test.** `test_a_lists_false_read_token_is_not_handed_on`.

**Cost.** After a list, `read_token()` takes one read of each shard: 2 s if one is down, and over 10 s after a lie.

**Still open.** A lie about a shard that is down at that moment is handed on. So is one in TypeScript, whose `readToken.toString()` cannot ask anybody, and one in the token file of a command with `--gateway`.
