# Format 5: changing the rules of a network that holds money

**The problem.** Every earlier format needed a new network. So a leak that an independent review had found, a payer's balance in each
receipt, could not be closed where it mattered. [The rules](../../docs/upgrades.md) are U1 to U7, V1 and R9.

## Options

| Question | Options | Chosen |
|---|---|---|
| When does a shard switch? | at a height or a time, which a stalled shard misses; at an epoch's end, which costs every shard a pause; at the first stream entry of the new rules | the entry. No stream waits for its receiver |
| Where does new state go? | a second copy of each stored type; a trailer that has no bytes under rules 4 | the trailer. One generic type serves the bookkeeping, the snapshot's head and governance, and panics if it is written under rules 4 |
| Who is too old? | a field in health reports, which are stored and so cannot grow; one in `Status`, which an old build cannot be asked for; the hello | the hello, whose layout never changes. So new rules need a new link version |
| When are pads hashed? | at each transfer; ahead, with the ids, which a leader does singly; together, when the records are first read | when first read. Leader, follower and skimmer all use the lanes |
| Does a saved receipt keep its balance? | with its pad, so that `verify` shows it as before; without | without. The file is what gets handed on |

## Holes in the design on paper

- **A refusal is stored too.** `Upgrade(4)`, refused under rules 4, would have put unknown bytes in a log that the last release must still read. And `Upgrade(6)`
  would be refused by this build and obeyed by the next, which then could not replay the block. Such commands now enter no block.
- **A preview carries entries and applies none.** It may hold the order, and does not switch its shard. It now raises the log's layout all the same.
- **A block that switches may be dropped, and is still in the log.** So the layout follows every block that was held, and not the tip.
- **A batch that is mended from the end mark** must keep its layout. It is part of the batch's label.
- **A snapshot may be saved before the log's next write.** Its pages have the new layout too, or an old build would pass it over as damaged.
- **A handover reads its block's records before the block ends.** They are sealed first, or a parcel would carry open balances.
- **A branch of governance that is behind** may be shown a mark before it has switched. That is a gap, as with buckets.
- **Nobody knew when the switch was done.** Shards confirm it.
- **"The lower of two versions" needs the older build's help.** This one answers a hello of the next link version in its own. With one link version spoken,
  refusing an old hello after the switch needs no code yet: the release that speaks two must add it.
- **The archive keeps no signatures.** A look-up takes a sealed balance from the debit's movement, so it has none for a declined or expired transfer. And a sealed debit's
  balance is checked only against its neighbours and the validators' proof.

## Measured

Profile `measure`, four cores without builds, on a Xeon with IFMA that other work kept overloaded.

**Cost.** Two networks of one build side by side, opened with rules 4 and rules 5: 3 shards each, 150,000 wallets, 3,750 fares a second, 20 s. Validators' µs a fare:

| Rules 4 | 371.6 | 374.0 | 373.7 | 370.6 | 374.5 | 370.8 |
|---|---|---|---|---|---|---|
| Rules 5 | 376.0 | 380.4 | 376.1 | 375.6 | 375.2 | 380.1 |
| More | 1.2% | 1.7% | 0.6% | 1.3% | 0.2% | 2.5% |

That is 1.3% on average, give or take 0.3, and the aim was 1%. We suspected marks, but in the last four runs governance cost only 0.3 µs more on average. A profile shows 0.1% in the new code itself,
and 0.34% in all batched hashing outside the kernel of SHA-256. The rest was not found, since profiling both sides overloaded them; a settlement is 16 bytes longer in memory and in each reply. The seal and marks were not
measured apart, and neither were 48 shards.

**A roll** forward and back between two builds that differ in one message, with 2 shards at rush hour's density: 42 restarts in 35 s, 150,091 fares, the longest in 120 ms.

**With the last release's own program:** it made a network, this build ran it, and it ran it again with no rejoin. `admin upgrade` named the one validator that still ran it. The switch of one
shard took 0.1 s. It then refused logs and snapshots by their version, and changed no byte.

## What marks did to the tests

The simulator's recovery waits until every stream entry is acknowledged. With marks, one story took 2.6 s in place of 1.7, and another 11.7 s in place of 3.7. Traces showed
that nothing but a mark was outstanding. In the second, the shard's leader is cut off from slices, so the acknowledgement comes only through a follower, after 10 s, and the next mark waits as long.
Making marks urgent would have every validator resend each second while governance is down. So recovery still needs every mark acknowledged, and is timed without them.

## An independent review

By reading, it found no way for honest validators to disagree at the switch, or to switch without the command. It mended three things.

- **Going back did not work as written.** On real processes, two shards went from 6ab2237 to this build, back, forward again, and to rules 5.
  The validators' disks passed every step. But the old build refused the migrated archive, and its `pay` refused the new read token. The changelog
  advised a backup, which can lack blocks that validators have dropped since. The runbook now undoes the migration, and a test runs its
  statements. Migrating only at the switch would need a writer for two formats.
- **A look-up could show a wrong balance beside a true proof.** Under rules 4 the balance was in the verified receipt. Under rules 5 it came from
  one unchecked row. It is now checked against the movements on both sides, and left out if that fails. An error would have withheld a good receipt.
- **`ridgeline-lab merge` would have refused every run.** The parts' setups must be equal, and each had gained its own clock's time.

A lone shard whose governance is down for 30 s holds one mark. Its longest wait on the virtual clock is 4 ms under either rules.

Two changed tests had become looser, and are strict again. One no longer changed the last byte under governance's root, and one took either
version for the genesis and for a backup. A wait in `history.rs` grew from 150 to 152 s. It only sets the scene, and 150 s is exactly a fare's life and grace.
