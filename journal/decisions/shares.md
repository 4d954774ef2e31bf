# Three checks of a signature instead of seven (S9)

This rule has been removed: see [every-signature.md](every-signature.md). Commit `14deb05` is the last with its code,
model and tests.

**The problem.** On 32 cores without IFMA, rush hour did not hold: 464 µs a fare, 29 cores busy, p99 1.6 s. By count, a
fare cost about 10.5 signature checks: 7 of its own, 2.8 for slices' certificates, and the rest for its block's. At 22 to
35 µs each, that was half of everything. Tuning could not remove it; only checking less could.

**The idea.** A signature needs one *honest* check, not seven. If the proposer is honest, its own is enough. If it lies,
at most one of the six followers does.

| Option | Checks a signature: healthy; one silent | Why or why not |
|---|---|---|
| everyone checks all | 7; 6 | the first version |
| each follower checks two thirds before it votes | 5; 4.3 | every lock is then valid, but it saves only 2 of 7 |
| one third to vote, a second third to commit | 3; 4.3 | chosen: the common case is cheapest, and the rest is checked only when a second round is needed anyway |
| two kinds of vote, light and heavy | 3; 4.3 | keeps locks valid, but changes the wire format and costs a third round when a follower falls silent. Not built |

The price of the third is that five votes no longer mean a valid block, so a lock, or three tails, can lead a new view
to a forgery. S6 therefore checks everything and stops short of the first one. That loses nothing final, since nothing
final is forged, and everyone stops at the same block. Even the second option would have needed this, for the tails.

**What else had to change,** because forged entries are now *executed* before anyone may have noticed them:
- A forged slice can overflow a balance. That used to be a broken invariant, and so a way to stop a process; it is now a
  bad block.
- A forged slice could skip a governance order or a handover in its stream, and a later, genuine one would then trip an
  assertion. So only blocks that merely move money are shared. Any other is checked in full, with its ancestors.
- Transfers of an abandoned block went back to the pool marked as verified. The next, honest, leader would have proposed
  the forgery, and been the only one to check a third of it that its pair of liars skipped. They go back unverified.
- A rescue (G5) has no opening round, so survivors check in full and leave a forgery out of their testimony.

**Numbers.** Rush hour, 30 s, three alternating runs, AMD EPYC without IFMA. The candidate also has the in-flight limit of
[pacing.md](pacing.md), which matters only under overload.

| | p50 ms | p99 ms | CPU µs a fare | Blocks a second a shard |
|---|---|---|---|---|
| before (`10b310c`) | 2027, 366, 363 | never, 1568, 1590 | 529, 463, 464 | 10 to 14 |
| with S9 (as in `39e92f1`) | 32, 29, 28 | 130, 74, 66 | 394, 391, 393 | 33 to 38 |

The CPU figures understate the gain, since the pacer spends what is freed on closer blocks.

**What it costs elsewhere.** With three colluding validators in a shard, which is beyond every promise, the first version
could fork but could not finalize a forged signature; this one can, if they are the leader and both members of a pair.
The lab's checker verifies what clients sent against the log, and would see it.

**How it is checked.** `protocol`'s tests try every set of liars and signers. `forgery.rs` has the stories, and
`model/weaken.py` shows that they catch each of seven checks left out. The simulator has a liar that leads forged blocks
as far as they go. A bounded model, since deleted, let any block hold forgeries in any third, and asked the solver for a run in which
one is final, or two final blocks conflict. With chains of 2 there is none within 3 views (14 s) or 4 (637 s, on a full
machine), and there is one under each of nine weakenings.
