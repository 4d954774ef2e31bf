# Epochs without growth

**Problem.** A validator that has lost its disk ends the epoch to take part again (R3). Every epoch added a succession of
1.3 KB, which every verifier needed. A liar may rejoin once an hour for ever. An independent review showed where that
ends: after 25 days, the first slice to a new shard held 1,902 successions and was larger than a block.

**Options.**
- Page the successions in slices, snapshots, bulletins and warrants. That is four new exchanges, and mends only the
  breakage. After a year of two such liars, a saved receipt and a new client would still need 17,520 successions: 23 MB.
- Evict whoever keeps rejoining. That is needed anyway, but it is not enough: there may be no standby, and a liar can stay
  just below any threshold.
- Let an epoch that changes no key need no succession. Chosen.

"A superseded committee counts only up to its end" protects against keys that have left. After a rejoin none has left. Five
of the same keys could sign in the new epoch what they may no longer sign in the old one, so that link protected nothing.

**The first idea was unsafe.** It was to accept any later epoch under the last known keys. But seats change one at a time, so
an old committee shares most of its keys with the present one. Take a verifier that has missed three evictions. The three
evicted liars could add their signatures to two honest commits, of a block that never becomes final. It would take three bad
keys where it had taken five. So a header now names its signers, by a hash of the seven keys, and an honest validator signs
only headers that name the keys which sit. This costs 32 bytes a header and one hash a block. In return, a client verifies a
receipt straight after a rejoin, where it used to wait a round trip for the succession.

A lineage still keeps its *latest* succession, even if it changes no key. That one says who leads and where the epoch began,
so slices, snapshots and acknowledgements work as before.

**Pages** are still needed for real changes of keys. About 1,600 of them fill a block, so a shard that had missed so many could
never have taken a slice again. A slice cannot be cut short, because its proofs hang on its sender's newest header. So a page is
an entry of its own. The receiver's acknowledgements go to the committee that it knows, which has left. The sender therefore
keeps offering its first page, and the receiver asks whoever brings it for the next.

**A new shard** starts with governance's committee from its warrant. Its seven validators may hold different warrants, and that
committee is replicated state. So they take the last change of keys before the charter, which all their warrants share.

## Evicting

A shard counts each seat's rejoins, and forgives one an hour. At 32 it tells governance through its stream. A rejoin bears the
validator's own signature, so this needs no witnesses.

That alone would have let one liar evict an honest validator. A leader that shows it another block than the rest makes it stop
voting (S2), and two seconds later it rejoins, to vote again. A test does so in every epoch, and had its victim replaced. A
rejoin could say why it is made, but a liar would always give the harmless reason. So the restraint is on the honest side:
with 8 unforgiven, a validator rejoins only for a lost disk, and otherwise waits for the next view.

## Receipts

Whoever knows only the genesis needs a link for each change of keys. Nothing shorter exists without long-lived keys or
recursive proofs, since the keys of the genesis are erased and cannot vouch for anyone later. Going through governance does
not help, because its keys change as often as any shard's.

But those links are the same for all of a shard's receipts. So a saved receipt carries the newest 16 KiB of them, and the verifier
takes older ones from a client's checkpoint. An archive still gives a whole receipt, for someone who has only the genesis.

## A year

`make long-life` plays a year on real validators in memory: three shards and governance. In every committee two seats rejoin
every hour, and a seat is replaced every four weeks. A disk is lost every week, 17 buckets move every day, and every quarter a
shard is added and another retires. The calendar leaps over the idle time. The test fails if a size outgrows its limit.

The year took six minutes. Shard 0 went through 17,499 epochs and 13 changes of keys. In all, 52 seats were replaced, 38,975
buckets moved, and four shards were added and four retired. Sizes are in bytes.

| | Early | Late | It grows with |
|---|---|---|---|
| requests for a fare, and for a read | 1 | 1 | nothing |
| a receipt | 1,000 | 1,000 | nothing |
| an empty slice | 1,013 | 1,045 | the logarithm of the number of shards |
| a reading | 1,514 | 1,578 | shards added |
| a token | 100 | 124 | the shards that sit, and which of them the client has read |
| a saved receipt, as JSON | 1,875 | 23,717 | changes of keys, up to this: its 13 successions just fit |
| the directory | 2,086 | 5,920 | shards added |
| a bulletin | 4,292 | 24,451 | changes of keys, and shards added |
| governance's state, less its last 256 decisions | 6,533 | 14,035 | the same |
| a ledger shard's snapshot, less buckets and the last minute's blocks | 8,354 | 31,908 | the same |
| a new client's first read of a shard: requests | 8 | 8 | one more round for every 64 changes of keys |
| the same: bytes received | 10,700 | 125,186 | changes of keys. All seven validators send them |

**A wrong guess.** We expected a token to grow by 60 bytes for each retired shard, and the first run of the year failed on
that. It grew by 24 bytes for each *pair* of shards of which the client has read one, just as if the shard were still there.
Reads did not need those counts, but an archive did, to know whether it had every debit that the token had seen. So
at first they stayed, and the test's limit was raised. A second review showed that the archive needs a better rule anyway: it
must reach the heights that the token's directory lists (Q5). Those imply every count of a retired shard. So a token now
forgets such shards, and the test holds the whole token to a fixed size.

**What is left to grow,** with operators' acts alone. Retired keys stay in governance's state, because a key that came back could
sign twice in one life. A retired shard keeps its slot, its committee and its charter, because its receipts must still verify
and every table is by slot.

## Where it breaks

Snapshots, bulletins and warrants were not paged at first. [They are now](../bugs/rescue/rescue-x2-snapshots-after-many-keys.md). To see what breaks first, we planted a snapshot with many successions on six nodes
with real sockets and files, and let a seventh fetch it. This was a test build, on a busy machine.

| Successions | First part | Verifying it | The seventh node | A new client has paged through them |
|---|---|---|---|---|
| 1,000 | 1.2 MB | 0.15 s | has it after 0.4 s | after 1.1 s |
| 13,400 | 16.5 MB | 1.4 s | has it after 1.7 s | after 2.2 s |
| 13,800 | 16.9 MB | 1.4 s | never: no frame holds it | after 2.2 s |
| 4,000, all on half a core | 5.0 MB | 1.2 s | has it after 3.4 s | not tried |
| 10,000, all on half a core | 12.4 MB | 2.6 s | never: its patience ends first | not tried |

"Never" means not within 40 s. We had expected the frame to be the only limit, but on a slow machine the timers come first.

We did not add pages then. Liars cannot raise the count, and a network that replaces every validator every month needs decades to get
there. Nor does governance refuse a replacement near the limit: it cannot know a machine's speed, and a refusal would end replacements
just as the limit does.

## Successions in pages

[The manual](../../docs/governance.md#what-grows-with-age) says what grows. This is how it travels.

Successions travel in pages: 64 at a time to a client, and 256 KiB at a time in snapshots and ahead of a bulletin. There a warrant is **bare**:
governance's successions come before it, once. In memory and in a warrant on its own, each warrant repeats all that governance had by then. So a shard holds this many:

    its own changes of keys + (1 if it was added, + 1 for each rescue) × governance's changes of keys

Each takes up to 1,273 bytes with addresses of 21 characters, and 7 bytes more for each further character. Liars cannot raise the count:
a rejoin leaves no succession behind, and every change of keys uses up a standby that operators have admitted.

A validator asks for two pages of a bulletin a second, which is about 400 successions. It does that once in each process, since it says which of
governance's it has. So after 5,000 changes in governance, a standby that starts takes about 12 s to learn where it belongs.

A client gets warrants whole while its answer fits a frame, and bare after that. It must then hear governance first.
What is still sent in one piece is governance's own state, with 40 bytes
for each key that has left. It fills a frame after about 400,000 replacements in the whole network: a century, if every seat of 48 shards is replaced every month.
