# A dead shard stopped the feeds of healthy ones (f8-ushers-1, f8-ushers-3)

**Found by** an independent test of the fix that made feeds wait for their read token. No release had it.

**How it showed.** A shard died whose last block had credited another, and had not reached the archive. A shop that it had never paid then got no feed once it had read its balance, and `events` stopped after any repeat.

**Cause.** A balance's token, and a repeat's, demand the block of every credit that the shard has applied. Feeds waited for all of those, and threw away the items that they could show.

**Fix.** An account's feed waits only for its owners, and for its own credits. A repeat's token has only the shard's debits.
A page that has items and says `behind` is given, though it stops short of its token. A page without items still fails.

**Cost.** Such a page waits ten seconds, until it is `behind`.

**Tests.** `dead_shards`.
