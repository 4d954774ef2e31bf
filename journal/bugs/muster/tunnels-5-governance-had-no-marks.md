# Seven that fell back asked only governance, which had no marks (tunnels-5)

**Found by** an independent tester of the fix of [muster-3](muster-3-a-bookmark-left-behind.md).

**How it showed.** Seven moved, made 360 blocks of fares to another shard, and fell back to their old folders. The shard came back as `well`, and a wallet was spent twice. Governance was up throughout.

**Cause.** A block that sends a credit sends no mark (R9), since the receiver sees it. But a start asked only governance. It also compared only heights, which a shard that only takes credits leaves nowhere.

**Fix.** A start that finds its shard stopped asks every other shard, as a muster does. If it holds every block that its roll call names, one of those must meet the floors exactly, counts included.
That is no false alarm: a block that seven votes made final is under our own head, and one that five commits did is under the lock of an honest one of the five in the roll call. The margin of 8 blocks stays for a validator that lacks some.

**Elsewhere.** A muster and a survivor ask every shard already. The only other reader of those heights is the audit, which takes them stream by stream.

**Cost.** A shard that restarts as a whole waits 2 s if any other is down, and dials every validator: 2.4 s for 48 shards. A lone restart stops asking once it has heard three peers that take part.

**Tests.** `nor_do_they_if_only_another_ledger_shard_has_seen_one_fare`, and `five_that_are_killed_under_load_are_not_taken_for_fallen_back`, in `client/tests/governed/rollbacks.rs`.
