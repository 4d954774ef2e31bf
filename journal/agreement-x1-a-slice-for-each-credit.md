# A leader fills disks with a slice for each credit (agreement-x1)

**Open.** It is what remains of [agreement-12](agreement-12-a-leader-fills-blocks-with-junk.md). One lying leader must not fill a disk faster than an honest peak does.

**How it showed.** A leader brought each new credit in a slice of its own, of 1,215 bytes. In simulated time a follower logged 65 MB in 5 s, and the liar
still led. By the code it can keep up 11.5 MB a second. It needs about 9,500 true credits a second, which it can pay to itself from another shard.
A slice of 51 credits measured 3,297 bytes. So a shard that is paid all of twice rush hour, in 2,350 such slices a second, writes 7.7 MB a second.
Any other honest shard writes far less. No money is at risk.

**Cause.** M8 counts a KiB of a slice's proofs as one entry, as it does a KiB of a handover.

**Test.** `a_lying_leader_that_gives_each_credit_a_slice_of_its_own_…`, in `validator/tests/stories/padding.rs`, is an expected failure.

**Two fixes were weighed.** Neither was run.

- One more entry for each slice would hold this liar to about 6 MB a second. But it takes the honest shard above to its limit, and liars that take turns with
  their voters would still get five thirds as much.
- Slices that are cut short could count as old news does. But any liar can bring such slices to an honest leader, which would then have less room for fares.
  That leader would first have to refuse them, and its followers must then not hold it to them (L3).
