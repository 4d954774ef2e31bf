# Roles for access keys

**Problem.** An independent review found that the `access.key` of a client which only pays could fetch every block, and so list every rider's travel.
Gateways face the public, and shared that key with the archives. The rule that mends it is V4, in `docs/upgrades.md`.
The options below were weighed by reading the code. Only the chosen ones were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where roles live | each shard's extension, replaced whole by an order | In the directory: gates verify its bytes, which may not change (U2). In each validator's settings: hundreds of files that must agree |
| Where they are enforced | on each reply as it leaves; blocks and snapshots also on arrival, to save the work | When a link opens, or only on arrival: a request for a future block waits, and would be answered after the role was gone |
| How a validator knows the key | `Input::Connected` names it | From the key's bits in a connection's number: they are few enough to grind. A separate input: a shell that forgot it would need a default |
| A key that is granted later | only pays; `--roles` gives more in the same command | `read` by default would keep old scripts, and hand every balance to whoever asked to pay. Two commands: two rounds of signing while a key is leaking |
| The first `set-roles` of an upgraded network | the other keys keep all | Clearing them would stop the archives, and then fill the validators' disks |
| `init`'s `access.key` | the gateways' key, with `read` | With no role, every copied gateway's folder and every program that shows a balance would break |
| The genesis | a last field, with no bytes if it is empty | Inside the directory or the constitution: it would change the hash of every genesis of version 4 |

**What going through the requests turned up.** The design said only that `read` adds accounts. Refusing `Read` on arrival would have stopped a paying key from paying:

- A client that meets a bucket's new owner before governance has told it asks the old owner to read the account, and counts the refusals that say `Moved`.
- A fare that follows a top-up first reads its payer's balance (Q6).

So a read is worked on as ever, and only its answer is swapped for the refusal. That refusal then means that the validator has come as far as the token, and three of them release
the fare. At first this was weaker than a proof while the payer's bucket moved: see the review below.

`Pay` had a side channel. The pool asks whether the payer can afford a transfer before its signature is checked, and rations those who cannot. A key that had used
up that ration could have told `Busy` from `BadSignature`, and bisected any balance with forgeries. This was found by reading, and not tried. A key without `read` now has each
signature checked first, alone. That costs it one more check a fare. Gateways have `read`, and keep the batches.

**Cost.** Every block hashes the table: 34 bytes for each key that has a role, so 107 bytes with `init`'s three. Keys that only pay have no row.
The worst case, 1,024 keys with roles, is 35 KB a block. Each fare costs one look-up of its connection and two scans of those short lists. Neither was timed.

**Left out.** Shards do not confirm the order, so `set-roles` ends when governance has decided, as `revoke-access` does. A retired shard hears no order, so
an archive that still needs its last blocks must use a key that could follow when it retired.

## An independent review

It found no reply that shows a key without roles another rider's balance or travel. It mended these:

- **A fare could overtake its top-up (Q6).** A bucket's new owner withheld its answer while the credit was still passing through the old one. And two liars, with a lagging
  validator of the old owner, made three. Now a validator says `Behind` until the move settles, and a withheld answer names its directory's version, which must be the
  token's or later. The price is that such a fare waits for the settling. A proof of the bucket's owners without its page would spare that, for a new kind of proof.
- **The lone signature check was free.** A copy of a waiting fare was charged nothing, and a refused one 20 µs, so one connection could keep a leader's thread busy.
  It is now charged 200 µs, as a resend's is.
- **The lab's junk liar** named a key that real networks do not list, so it took that slow path. It now names a listed one.
- **The lab's `--network`** excused an unrecorded transfer that had expired before the run even if it ran during it. Now its block must be from before too.

The simulator times recovery without R9's marks. A mark is the only confirmation that is not urgent, so the clock still stops only when all else that it waited for holds.
Marks keep the phase's overall limit.
