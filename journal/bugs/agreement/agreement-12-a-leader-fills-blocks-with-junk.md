# A leader fills blocks with transfers that cost it nothing (agreement-12, known-8)

**How it showed.** One lying leader made 81,920 transfers final in a second, of a payer who had nothing or who paid itself. That was 15 MB in
each log, and nobody suspected it. At 160 bytes a result it comes to 2.4 GB of each validator's memory, and the manifests ask for 1 GiB.

**Cause.** M7's limits bind only an honest leader. Transfers have no fee, so a liar with many keys looks like a real crowd.

**Fix** (M8, `validator/src/intake.rs`). There are two rules.

1. A shard takes 10,000 entries or KiB a second. An honest leader keeps to that, and followers hold back their votes from one that does not.
   They go by their stopwatches, so no format changes, and a leader gains nothing by how it dates its blocks.
2. A follower suspects a leader under which the memory of transfers has grown by a million records. The rate alone would not do: after a stall a
   shard forgets nothing for 15 minutes, which is 1.7 GB at the full rate. Two liars in a row now add about 320 MB. That figure is worked out from the 160 bytes, and was not measured.

**Tests.** `a_leader_cannot_fill_block_after_block_with_…` (three), `a_leader_under_which_the_memory_of_transfers_keeps_growing_is_deposed`,
`an_honest_leader_keeps_to_the_shards_rate_and_is_not_suspected`.

**Cost.** A lone shard's highest rate falls from about 50,000 fares a second to about 10,000: offered 20,000 for 12 s on real processes,
it paid 11,000 a second, changed its leader twice, and told the rest `busy`. Its share of twice rush hour is 2,500. A handover goes at
10 MB a second at most. A shard whose memory grows by a million honest fares changes its leader once. The new setting `shard_rate` raises
all three, if every validator of the shard has it; raise their memory with it.

## Old news

**How it showed.** A leader brought each new credit in a slice with 4,095 old ones. 276 credits took 47 MB of a follower's log in 5 s, and
the liar still led. A made-up succession of a committee that the shard knows already did the same, with 46 MB.

**Cause.** The rate counted those bytes as it does a handover's, a KiB as one entry. Fares have five entries to the KiB.

**Fix** (`old_bytes` in `validator/src/intake.rs`). A follower counts the entries of a stream and the successions that the shard has already
as one more entry for each 256 bytes. So they fill a log no faster than fares, about 2 MB a second. A leader that writes them faster gets no votes,
and is deposed for that. An honest leader cuts all old news off against the very block that it is making (X2), so the rule never costs it anything,
whatever view change, rescue or handover came before. No block's validity changes.

**Tests.** `a_lying_leader_that_fills_blocks_with_old_credits_is_slowed_or_deposed`, `…_with_old_successions_…` and
`control_a_leader_may_write_new_entries_faster_than_fares`, in `stories/padding.rs`.

With a throwaway assertion that no honest leader proposes any old news, seeds 0..1500 and the governed stories passed.

**Cost.** A follower looks once at each entry of a slice. Nothing else.

A leader could also give each new credit a slice of its own: see [agreement-x1](agreement-x1-a-slice-for-each-credit.md).

## What remains

Liars that take turns with their voters get up to 1.9 times the rate. A liar that has money can open accounts with a unit each, and those stay.
