# What two tests found in the changes to hedges, refusals and patience (f8-stormers-1 to 5, f8-riders-1 to 5)

**Who found them.** An independent test of the core, and one of the gates, both on `b370c0ca`. None lost money, but riders-3 refunded twice.

## Mended

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| riders-3 | TypeScript refunded a fare that was paid back by hand, if its `trustedGateway` had no archive and another gateway had | That one's refusal counted as everyone's | It then asks them all, and goes on only if all refuse | a case of "f8-turnkeys-1 and 2" in `office.test.ts` |
| riders-1 | A healthy spare declined 20 of 20 hedges while another shard was slow. [The new hedges](../../decisions/leaving-a-slow-gateway.md) caused it | One median over all shards | One for each shard. A shard with under eight fares a second at that gateway declines none | the unit test in the gateway's `hedges.rs` |
| stormers-1 | A half-upgraded shard with syncs of 2 s stopped for 52 s. [The rule for patience](../../decisions/one-rule-for-patience.md) caused it | Heartbeats told a slow disk in steps, and `32b0f75c` knows only 255 | Before rules 9, a sync of 750 ms or more is told as 255 | the unit test in `quorum.rs` |
| riders-2 | `NO_PROXY=*.example.com` was no longer obeyed. The choice of a proxy by its scheme caused it | The new matcher has no wildcards | Either matcher exempts a host | a case of `a_gate_takes_only_a_proxy_…` |

These tests were written with the fixes, and were not seen to fail. The original scripts were played again.

## Open, with no attempt and no test

| Id | How it shows | Cause, by reading |
|---|---|---|
| stormers-3 | At a `shard_rate` of 1,000 or 3,000, one payer's flood of debits with eight legs stops a third or more of the riders, for 10 s after its end | Not traced |
| stormers-2 | At 1,000, one token's empty accounts delay 65% of another's debits by over a second | The queue `delayed` has no turns by token |
| stormers-4 | With two clocks of governance 4 s ahead, each pause of a follower has the leader deposed. The new dating of blocks caused it | `time_to_propose` steps to another clock, and followers depose for a leap of 2 s |
| stormers-5 | A hand-back beside two slow disks costs 0.7 to 1.5 s, in three of eight runs | Not traced |
| riders-4 | Behind nginx, `statement --timeout 2` waits on a hung gateway | Its probe reaches the healthy one |
| riders-5 | A gateway that keeps sending blanks takes all of a TypeScript call's patience. The fix of f8-clients-12 caused it | Any answer earns more time, though only lists are large |
