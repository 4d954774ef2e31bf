# Auditing a network that does not stand still

X6 says that balances + money in flight = the supply at every cut. But 49 shards cannot be read at one instant, and a
receiver that is read a little later than its sender has credited money that the sender still holds.

Adding up each stream's "sent less received" makes the total come out right for any cuts, and that is its weakness: a
receiver that credits 70 for a debit of 100 just looks like 30 in flight. So the total alone shows little, and each stream's
two ends have to be compared at one position.

| Option | Why not |
|---|---|
| Stop the load and let the streams drain | The audit is for a running network |
| A marker that every shard passes on (Chandy and Lamport) | A new kind of entry in consensus, for a tool; and a stalled shard leaves it hanging |
| Replay each shard's blocks up to a consistent cut | Needs blocks that retention may have deleted, and moving one shard's cut can move the others' again |
| Allow a tolerance | Then it is no proof |

Chosen: two exact checks that need no common instant. Each shard must add up at its own cut. Each stream must agree at the
receiver's cursor, and the sender can show its cumulative value at any position from the last acknowledgement on, since it
keeps those entries anyway. At one real instant the cursor is always inside that window. So all heads are asked for at once,
and for a stream that is missed both ends are read again. Streams come before accounts in a snapshot, so that is cheap.

What it cannot see: two errors in one stream that cancel, or the right sum credited to the wrong account. The lab's checker
covers those. A stream that never lines up is reported as unknown, never as balanced.

Measured once at full size (48 shards, 30,009,000 accounts), idle: 1.2 s, 14 s of CPU and 2.0 GB in the auditor.
Under load, five audits each: at 2 shards and 3,000 fares a second, 0.15 to 0.23 s; at 16 shards and 8,000 a second on an
overloaded machine, 0.3 to 2.3 s, two of them with money counted twice. All ten matched every stream.

## A count that depended on chance

`audit_balances_under_load…` failed once in CI, 2.7 s in, and passed 60 times of 60 afterwards. The log had lost the message, but its backtrace left only a failed start, or the count of matched streams.
That count included any stream that had carried something. Since R9, a block whose fares all stay within their shard sends governance a mark, so three shards could show six streams or up to nine.
The count is now of the streams between ledger shards, and governance's are still compared. The test is unchanged. A new one sends a mark on purpose, and failed before the mend.
That this was CI's failure is inferred, and was not reproduced with real processes.
