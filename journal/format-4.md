# Format 4

The fixes below change formats, or rules that all validators must share. So the version is 4, for the reason given under [format 2](format-2.md), and the same tests hold it.

**Cost.** There is no migration. A network of format 3 must stay on its build, or open anew from a file of its balances.
Its saved receipts need the old build too.

- A change of keys forgives the rejoins that three seats share, and those counts are part of the state ([muster-x33](muster-x33-the-last-two-that-saw-the-power-cuts.md)).
- Rejoins that wrong clocks have dated ahead count among those that are shared ([muster-x34](muster-x34-power-cuts-dated-ahead.md)).
- An added shard that has no directory yet goes by the governance in its charter ([stops-x30](stops-x30-an-added-shard-heeds-no-preview.md)).
- The archive's database has one more table and one more column, and its own format is now 3 ([clients-x33](clients-x33-silent-damage-to-the-archive.md), [clients-x34](clients-x34-damage-to-the-archives-other-tables.md)).
- The log has an end mark, in a file of its own ([disks-10](disks-10-the-end-of-the-log.md)).
