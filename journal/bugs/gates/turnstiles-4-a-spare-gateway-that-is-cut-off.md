# A spare gateway that was cut off turned a healthy shard's riders away (turnstiles-4)

**Found by.** An independent tester of the clients.

**How it showed.** One shard was stalled, and the TypeScript gate's spare gateway could reach no validator. Riders of other shards were told to tap again.

**Cause.** Every call that failed passed the turn on for all. [gate-4](gate-4-a-hung-spare-gateway.md)'s fix passed over only a gateway that hangs, and this one answers 504.

**Fix.** A fare that fails moves only its own shard's turn, or that of fares past their grace. All follow once it gets a receipt elsewhere, or if the gateway hangs.

**Cost.** When the main gateway is cut off, more riders may have to tap again, until the first fare is sent again a second later.

**Test.** "a stalled shard's fare moves no other shard's…" in the SDK's `failover.test.ts`.
