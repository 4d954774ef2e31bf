# A leader fills disks with a slice for each credit (agreement-x1)

It is what remained of [agreement-12](agreement-12-a-leader-fills-blocks-with-junk.md). One lying leader must not fill a disk faster than an honest peak does.

**How it showed.** A leader brought each new credit in a slice of its own, with over a KB of proofs. A follower logged 57 MB in 5 s, and the liar
still led. It needs about 10,000 true credits a second, which it can pay to itself from other shards. Liars that brought such slices to an honest leader did as much.
The honest peak is a shard that is paid all of twice rush hour: 120,000 credits a second, in a slice of each stream every 60 ms. That writes 6.4 MB a second.

**Cause.** M8 counted a KiB of a slice's proofs as one entry, as it does a KiB of a handover.

**Fix** (M8, `validator/src/intake.rs`, and `add_arrivals` in `validator/src/relay/mod.rs`).

1. Each slice counts as 4 more entries, as a block's own header does. So slices of one credit fill a log at about 2.6 MB a second. Liars that take turns with
   their voters get five thirds of that, or 4.4 MB. Both figures are worked out from the rule. Leader and followers count alike, so an honest leader keeps its votes.
2. When more slices wait than the rate has room for, a leader takes one a block from each validator of another shard. What its own followers forward does not wait.
3. A block has room for at least three fares beside each slice (`room_beside`).

The first rule alone caused a new bug. Liars filled an honest leader's blocks with small slices, the rate spaced those blocks far apart, and the leader was deposed.
It was deposed too when its followers had to take turns.

The first two caused another, which an independent review found. Liars also sent small slices through the followers, about 200 for each block.
A block still had room for only 250 fares, so the shard paid about 2,000 a second of the 2,500 that twice rush hour brings. Its riders' own credits were enough for that.

**Tests.** They are in `validator/tests/stories/padding.rs`, and run in simulated time. In the last three, the shard also takes 2,500 fares a second.

| Test | Before | After |
|---|---|---|
| `a_lying_leader_that_gives_each_credit_a_slice_of_its_own_…`, at four rates | 57 MB in 5 s | at most 15 MB, with its burst |
| `liars_that_bring_a_slice_for_each_credit_…`: 96 liars and an honest leader | 63 MB in 6 s | 17 MB. It still leads, and fares and credits end under 1 s behind |
| `liars_that_bring_small_slices_through_followers_…` | without rule 3, 13,437 of 15,000 fares paid | 14,700 |
| `a_shard_that_is_paid_all_of_twice_rush_hour_keeps_up` | 38 MB in 6 s | the same, and no credit is later |

**Cost.** No format changes, and no block's validity. The figures here are worked out from the rule, unless they name a test.

- A shard takes at most about 1,900 slices a second, where it took 8,500. At rush hour it is sent 67 in turn, which use 3% more of its rate.
- If all fares go to one shard, it is sent 780, which use 31% more. The honest peak above takes over nine tenths of the rate, so such a shard has little to spare.
- Liars in many shards need fewer credits to use up an honest leader's rate: beside 2,500 fares, about 1,500 a second, not 6,000. In the test of 96 liars its blocks then came 70 ms apart, not 30.
- The review measured the worst that it found, with 96 liars and in simulated time. Blocks came up to 210 ms apart, or 270 beside 96,000 credits a second, and fares waited as long. A stream that is sent every 60 ms
  gets only one slice into each block, so its credits were up to 4 s late, where they had been 0.1 s. No more than 32 of its slices wait, and then the rest is asked for in one.

**What the rule does not bound.** New entries of a stream and new successions still count by the KiB, up to 10 MB a second. They are true, and a leader cannot make them up.
An honest leader writes such entries as fast, in a handover or after a stall.
