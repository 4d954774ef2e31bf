# Quorums: 7 in one round, or 5 in two

**The problem.** A shard has seven validators, of which two may lie. A fare can become final in two ways, and a new
leader who hears from only five must never contradict either. The promise fixes two numbers (7 votes, 5 commits); the
others had to be worked out, with the rule by which a new view chooses its start.

## What earlier work taught

| Work | What it does | What we took, or left |
|---|---|---|
| Zyzzyva (Kotla et al., 2007) | Final on all 3f+1 speculative replies, or on 2f+1 and a second round | The two kinds of finality. Not its view change: Abraham et al. (arXiv 1712.01367) fork it with four replicas in the first log slot, ten years after it was published |
| The repair (arXiv 1801.10022) | Whichever track it came from, the possible decision of the *highest view* wins | Rank by view before anything else |
| SBFT (arXiv 1804.01626) | n = 3f+2c+1; collectors make traffic linear; both paths in one view | With f = 2 and c = 0 its sizes are ours: 7, 5, 5. A fast path that survives one straggler (c = 1) would take nine validators. We also took the collector, but not a timer between the paths |
| Eager FastTrack (Partisia) | Execute at once under a stable proposer; two thirds of signatures justify a block and finalize its parent; on failure the committee votes on the newest block | Eager execution, pipelining, and never showing one round of five as final. Its public pages give no rule for that vote, so there was nothing to check ours against |
| Abraham, Nayak, Ren and Xiang (2021) | One round of voting that tolerates f faults needs n >= 5f-1 | With two liars that is nine. So at seven, one round cannot be had with two silent, however clever the view change |
| Banyan, Kudzu, Alpenglow | The same first-round votes feed both paths | A silent follower costs a round, not a timeout (S3) |

## The numbers

- **5 for a lock, a commit certificate and a new view.** Two sets of 5 among 7 share 3, so they share an honest
  validator. Sets of 4 may share only a liar, and 6 cannot be had with two silent.
- **7 for the fast certificate.** Any 5 reports then hold 3 honest validators who voted for the block: a majority,
  which the 2 liars cannot match. With 6, one honest reporter may have voted for a rival, and with the liars it
  outnumbers the block's 2.
- **3 of the 5 reports to carry a block over** (S5). With 4, a fast block can be dropped; with 2, the liars can
  back a rival alone.
- **An opening round** (S6). Nobody votes in a view before it has a lock of that view. So votes never have to be ranked
  against certificates of other views, which is the step that Zyzzyva got wrong. It costs one round per view change.

## How we know

Arguments like these have been wrong in print, so a bounded model asked an SMT solver for any run in which two
conflicting blocks are final. [A proof](proof.md) has since replaced it. A check that finds nothing proves little by itself, so it also
weakened the rules in 16 ways and demanded a fork from each, and demanded that the real rules can finalize by both paths.

| Bounds | The real rules | 16 weakenings |
|---|---|---|
| 3 views, chains of 2 (the default) | no fork, 8 s | all fork, 0.4 s or less each |
| 4 views, chains of 2 | no fork, 103 s | all fork |
| 3 views, chains of 3 | no fork, 488 s | all fork |

Two views are not enough to test with: at that bound "no opening round", "7 opens count as fast" and "locks ranked by
height" all look safe. So the script refused fewer than three.

**What it did not cover.** It was bounded, and of one epoch. It modelled the rules and not the Rust (`model/weaken.py`
makes the weakenings in the code). It said nothing of liveness or restarts (the L and R rules), except that one
validator who forgets, beside two liars, forks a shard.
