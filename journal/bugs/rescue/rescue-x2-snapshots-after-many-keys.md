# Snapshots failed after thousands of changes of keys (rescue-x2)

**How it showed.** With the longest addresses, 6,500 replacements in governance made the first part of its snapshot larger than a frame. On a
slow machine or link, [timers ran out sooner](../../decisions/epochs.md#where-it-breaks). The shard could then seat no standby.

**Cause.** A snapshot's first part and a bulletin carried every succession of their shard, and each warrant all of governance's.

**Fix.** Both carry them in pages of 256 KiB (`protocol/src/pages.rs`). A warrant travels bare, after the successions that it needs, and the
receiver puts those back. A full page means that another follows, so a short lineage goes in one message as before.

- A snapshot's head counts only once the last page is in. No state is taken before that.
- A request for a bulletin says which epochs the asker knows. It takes pages from three senders at once, each apart, so two liars cannot spoil or hold up the third's.
- A liar cannot send pages for ever: each must be full, be all news, and agree with the keys in the receiver's directory.
- A client is sent a bare warrant if a whole one would fit no frame. As a rule it has governance's successions by then (G1). One that has not, because
  governance is down or its only contact sits in that shard, must wait for governance.

**Tests.** `a_snapshot_can_be_sent_after_thousands_of_changes_of_keys` restores governance and an added shard after 6,500 changes, and tries false pages.
`governed/many_keys.rs` lets no such message over 320 KiB through. It replaces 120 validators of governance, and then, under two liars, adds a shard and replaces one of its seats.
Neither runs on real sockets. An independent review made a build with pages of 2 KB, in which every client gets its warrants bare. It passed
14 tests of real processes, with rescues, added shards, contacts, gateways and archives.

**Cost.** `WantBulletin` has two more fields, and there is a new message, `Page`. Snapshots that hold a warrant or over a page of successions change.
A process's first bulletin takes half a second more for each 200 successions. A page and the directory must still arrive within 0.75 s and four round trips,
which works out at about 3 Mbit/s. Governance's state is [still one piece](../../../docs/governance.md#what-grows-with-age).
