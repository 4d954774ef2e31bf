# A gateway's false read token was handed on as proven (f8-stiles-2)

**Found by** an independent test of the clients.

**How it showed.** One false page of history went into the token that the example scheme stores. Every later run then failed to read, with the gateway honest again.

**Cause.** A client takes a list's word back once a header refutes it. But `read_token()` gave that word out with the rest, and `observe` takes all of a token for proven.

**Fix.** Python's `read_token()` first holds any new word against a reading of each shard, and leaves it out if it is refuted. A word that cannot be checked, because a shard is away or because TypeScript's `toString()` cannot ask anybody, is marked in the text, and the next client can take it back. [The decision](../../decisions/a-gateways-word-in-a-token.md) has the options.
Python's `balance` of a moving account also took its whole copy of the token for proven. Now only what a call has added to its copy is.

**Tests.** `test_a_lists_false_read_token_is_not_handed_on`, `sdk/python/tests/test_hearsay.py`, and TypeScript's "a list's false read token is taken back by a client that was given it as a text".

**Cost.** After a list, Python's `read_token()` takes one read of each shard: 2 s if one is down, and over 10 s after a lie. A marked bound takes twice the room in a text.

**Still open.** TypeScript takes a word back only after two calls have failed 15 s apart, so processes that all end sooner keep handing it on. The token file of a command with `--gateway` takes the gateway's word for good.
