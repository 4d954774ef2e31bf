# An audit believed keys that governance had said were gone (money-x51)

**How it showed.** In an independent review of [money-x44](money-x44-an-archive-believed-a-copy.md). A client has governance's word that five keys have left shard A. Old keys of B sign a copy of the directory
that lists them again, at the thief's address. While governance was out of reach, the audit's `pull` took a snapshot of A by those keys. A thief could so choose the books that were audited.

**Cause.** An audit judged snapshots by its client's newest directory, which may be a copy.

**Fix** (G1, `audit/source.rs`). It judges them by governance's own. If a copy gives the shard other members or another end, it asks governance, and takes no snapshot while the two differ.

**Tests.** `audit/tests/audit/old_keys.rs`. They pull one shard's snapshot through a real client.

**Cost.** One more question to governance when a seat changes hands during an audit. An audit needs governance anyway.

**Review.** An independent review saw the tests fail without either half of the fix, once it had added a check for the first half. It attacked a whole audit, and found [money-x70](money-x70-an-audit-ignored-its-own-snapshot.md).
