# A proof without bounds

**The problem.** The safety rules had only bounded checks: three views, chains of two blocks, two epochs with one committee,
and one restart. They did not scale. A fourth view took 103 s, and a third block 488 s ([quorums.md](quorums.md)). They
also played a view at a time, so they had no `stopped`, no order of steps within a view, and no crash before a sync.

**What we chose.** An inductive invariant over actions that mirror `voting.rs`, checked by Z3.
[model/README.md](../../model/README.md) says what it proves and what it leaves out. It found no fault in the rules.

## Decisions

- **Z3 from Python.** It was already a dependency. We did not try Ivy, TLAPS or a proof assistant: each is one more
  toolchain for `make test`. The method is that of Padon et al., *Paxos Made EPR* (2017): stay in a decidable fragment, and
  speak of what may still be decided, so that no induction over views is needed.
- **Seven seats, counted.** The usual way is an abstract sort of quorums with axioms on how they intersect. With counting,
  the numbers 7, 5 and 3 appear as they do in the code, there is no such axiom to get wrong, and a weakening changes a number.
- **A validator's epoch is a relation.** Committees map epochs to validators. A function back would make a cycle of
  sorts, and the logic undecidable. `prove.py` checks every step for such cycles.
- **Attacks are written, not searched for.** A failed induction step shows only that this invariant does not fit. A fork
  shows that none does. A fork takes dozens of actions, so we wrote each by hand, and replay it on the same formulas.
- **The bounded models are gone.** Each of their weakenings has a counterpart here. Their four "the roll call leaves out
  one kind of signature" are now "one kind leaves before the sync": either way, a validator resumes without it. R3 is in
  the proof. R2 on an old disk, which they checked for one restart, is now a short argument. Neither covered the rescue.

## Making the solver steady

The table's times are CPU time, on a machine that was overloaded. Work is Z3's `rlimit` count.

| What each step was given | Result |
|---|---|
| The whole invariant | 7 of 145 steps undecided at a work of 30 million; 166 s in all. Some trivial steps took 10 s |
| The same, without E-matching | 3 undecided; 102 s. It also found a true gap: a clause about lost disks was missing |
| The same, without relevancy filtering either | 19 undecided; 292 s |
| Six lemmas, and a list of the clauses that each step needs (`outline.py`) | all decided; about 10 s |
| The hardest step split into four cases | no less work in all, so it stays whole |

The hardest step says that an `Open` extends all that may be final. Over six seeds it took 8% to 12% of the limit of 200
million. The next hardest takes about 1%. Each step is solved in a fresh context, and the counts were identical on two cores and
on six.

There are 184 steps for the solver, besides those in which an action does not touch a clause. With the 29 weakenings,
`make model` took 38 s on two cores and 23 s on six. Most of that is Python, building formulas and replaying attacks.

## What we learned

- **We found no fork without `stopped`.** A validator that votes on after a conflicting lock can sign two blocks at one
  height, and would be evicted for it. That is why there is a second theorem. The invariant relies on `stopped`, so it does
  not show that the rule could go.
- **Safety does not need the voting state to keep up with the final log.** The model's validators have no log, and may
  crash back to any synced view. So the fork that an independent review found after a snapshot needed rule S9, which let a
  view open short of its start. That rule is gone.
