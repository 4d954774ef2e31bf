# The command of 054f3004 pays again what only the new archive knows (keys-2)

**How it shows.** An SDK pays an order with a reference and no key, after the archive was migrated. The `pay --reference` of `054f3004` searches the SQL database that was left behind, finds nothing, and pays it again.
That takes one of two things: the network has not had `admin upgrade` yet, or the command is given `--not-before now`.

**Cause.** That program takes a search as a help, and leaves the rest to the ledger, which never knew the SDK's order. It did the same in its own release whenever its archive was behind ([K1](k1-an-order-from-a-second-folder.md)).

These were weighed by reading its `pay/elsewhere.rs`.

| Option | Why not |
|---|---|
| The migration renames the database, raises its format, or marks a gap in it | it only warns of an archive that it cannot search, and pays. It would then pay the orders from before the migration again too |
| Keep writing the old database | the SQL archive would have to stay, whole |
| Migrate only after `admin upgrade` | the old archive would have to run through the roll, and history would stop at the switch. A lost network's database has no network to ask |
| Validators refuse an order with an old date under rules 7 | that is also what it sends with no archive at all, as its manual allows. Its back offices would stop during the roll |
| Rules 8 refuse an undated `once:` nonce | its captures have one, and so have programs that follow its formats.md. `--not-before now` is its user's word that the order is unpaid |

**Tried** with the real program of `054f3004`, under rules 7. An order was paid with no key while its archive was stopped, and the command then ran from a new folder.
Its database was left stale, removed, overwritten, emptied of its tables, replaced by a folder, and locked. It paid again all six times, four of them after a warning. So nothing that a migration does to that file stops it.

**Why nothing else can.** That program decides by three things: its folder, that database, and the validators' answers. The folder and the database do not have the SDK's payment.
Nor does the shard's state: a payment with a random nonce leaves only balances, which another reference would have left the same. So validators must answer the retry as they answer a new order with another reference, and they can only pay both or refuse both.
Rules 8 refuse both, except with `--not-before now`, whose nonce is also that of its captures. Before the switch, validators must execute as `054f3004` does, or a rolling network would fork. What is left is to keep writing the SQL database, which only narrows the window to that archive's lag.

**Open.** Replace the command in back offices before the archive is migrated. The new one searches the new archive.

**Test.** The expected failure `an_older_command_with_a_stale_archive_…`, in the chain's `key_upgrades.rs`, sends both of that program's nonces. CI does not build the old program.
