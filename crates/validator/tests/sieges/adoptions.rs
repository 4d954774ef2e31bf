//! R6, exhaustively within bounds: what a muster adopts covers every block that can be final.
//!
//! The bounds are one epoch, two views before the muster, and the blocks of [`PARENTS`]. Within them it tries every set
//! of locks that the proof in `model/` allows, every block that may be final by either path, and all seven answers. Honest
//! answers come from the real voting state, and the real `choose_adoption` and `choose_start` are what is checked.

use crate::stage::Shard;
use consensus::{Held, VotingState, choose_adoption, choose_start};
use protocol::{
    AlreadyChecked, BlockId, Certificate, Committee, Epoch, Hash, Height, Kind, QUORUM, Report, ReportClaim, Seat,
    Signature, Statement, View, ViewProof,
};
use std::collections::BTreeSet;

/// Block 0 is the origin. It has two rival children, and the first of those has two too.
const PARENTS: [usize; 5] = [0, 0, 0, 1, 1];
const NO_SIGNATURE: Signature = Signature([0; 64]);

/// A view and a block.
type Lock = (u64, usize);
/// A lock, and the last block of the tail above it.
type Answer = (Lock, usize);

fn chain(block: usize) -> Vec<usize> {
    if block == 0 { vec![0] } else { [chain(PARENTS[block]), vec![block]].concat() }
}

fn extends(block: usize, ancestor: usize) -> bool {
    chain(block).contains(&ancestor)
}

fn id(block: usize) -> BlockId {
    BlockId { height: Height(chain(block).len() as u64 - 1), hash: Hash([block as u8; 32]) }
}

fn number(hash: Hash) -> usize {
    hash.0[0].into()
}

fn tail(((_, lock), head): Answer) -> Vec<Hash> {
    chain(head).into_iter().skip(chain(lock).len()).map(|block| id(block).hash).collect()
}

fn signatures() -> Vec<(Seat, Signature)> {
    Seat::all().take(QUORUM).map(|seat| (seat, NO_SIGNATURE)).collect()
}

/// None for the origin in view 0.
fn certificate((view, block): Lock) -> Option<Certificate> {
    let statement = Statement { kind: Kind::Open, epoch: Epoch(0), view: View(view), block: id(block) };
    ((view, block) != (0, 0)).then(|| Certificate { statement, signatures: signatures() })
}

struct Case {
    locks: Vec<Lock>,
    is_final: Lock,
    is_fast: bool,
}

/// A view's locks are on one chain, and view 1 starts on whatever is final in view 0.
fn cases() -> Vec<Case> {
    let (blocks, mut cases) = (0..PARENTS.len(), Vec::new());
    let spans = blocks.clone().flat_map(|top| chain(top).into_iter().map(move |start| Some((start, top))));
    for (top, later) in blocks.flat_map(|top| spans.clone().chain([None]).map(move |later| (top, later))) {
        let of_view_1 =
            later.iter().flat_map(|&(start, top)| chain(top).into_iter().filter(move |&it| extends(it, start)));
        let locks = Vec::from_iter(chain(top).into_iter().map(|it| (0, it)).chain(of_view_1.map(|it| (1, it))));
        let start = later.map(|(start, _)| start);
        for &(view, block) in locks.iter().filter(|&&(_, block)| block != 0) {
            let is_possible = |&is_fast: &bool| match view {
                0 => start.is_none_or(|start| extends(start, block)),
                _ => !is_fast || start != Some(block),
            };
            let case = |is_fast| Case { locks: locks.clone(), is_final: (view, block), is_fast };
            cases.extend([true, false].into_iter().filter(is_possible).map(case));
        }
    }
    cases
}

impl Case {
    fn any_answer(&self) -> Vec<Answer> {
        let above = |&lock: &Lock| (0..PARENTS.len()).filter(move |&it| extends(it, lock.1)).map(move |it| (lock, it));
        self.locks.iter().flat_map(above).collect()
    }

    /// What the proof needs of a report by one who signed for the final block.
    fn covers(&self, &((view, lock), head): &Answer) -> bool {
        view > self.is_final.0
            || view == self.is_final.0 && extends(if self.is_fast { head } else { lock }, self.is_final.1)
    }

    /// Gathers every state on the way to a signature for the final block, and says whether this one is.
    fn explore(
        &self,
        state: &VotingState,
        has_signed: bool,
        committee: &Committee,
        old: &mut BTreeSet<Answer>,
    ) -> bool {
        let answer = ((state.lock_view().0, number(state.lock_block().hash)), number(state.head().hash));
        assert!(!has_signed || self.covers(&answer), "a signer that remembers covers the block");
        let mut will_sign = has_signed;
        let mut go_on = |next: VotingState, signed: Option<Statement>| {
            let kind = if self.is_fast { Kind::Vote } else { Kind::Commit };
            let signs = signed.is_some_and(|it| it.kind == kind && (it.view.0, number(it.block.hash)) == self.is_final);
            will_sign |= self.explore(&next, has_signed || signs, committee, old);
        };
        for (block, parent) in PARENTS.into_iter().enumerate().skip(1) {
            let mut next = state.clone();
            next.vote(id(block), id(parent)).into_iter().for_each(|vote| go_on(next.clone(), Some(vote)));
        }
        for &lock in &self.locks[1..] {
            let (mut next, proof) =
                (state.clone(), certificate(lock).unwrap().verify(committee, &AlreadyChecked).unwrap());
            if next.take_lock(&proof, |height| chain(lock.1).get(height.0 as usize).map(|&it| id(it).hash)) {
                let commit = next.commit();
                go_on(next, commit);
            }
        }
        let (mut next, left) =
            (state.clone(), ViewProof::Suspected { epoch: Epoch(0), left: View(0), signatures: signatures() });
        if next.enter(left.verify(committee, &AlreadyChecked).unwrap()) {
            go_on(next, None);
        }
        old.extend(will_sign.then_some(answer));
        will_sign
    }

    /// Of a signer: any state that it has had, or that an earlier muster may have left it.
    fn old_answers(&self, committee: &Committee) -> Vec<Answer> {
        let is_mustered = |it: &Answer| self.covers(it) || it.0.0 < self.is_final.0;
        let mut old = BTreeSet::from_iter(self.any_answer().into_iter().filter(is_mustered));
        assert!(self.explore(&VotingState::new(Epoch(0), id(0)), false, committee, &mut old));
        old.into_iter().collect()
    }

    /// Whether every muster covers the final block, if the liars and old disks are together so many. Two of those lie, which
    /// includes all that fewer liars and more old disks could say. Those who sign no commit may say anything too.
    fn survives_musters(&self, faults: usize, committee: &Committee) -> bool {
        let (any, old) = (self.any_answer(), self.old_answers(committee));
        let remembered = Vec::from_iter(any.iter().copied().filter(|it| self.covers(it)));
        let groups = match self.is_fast {
            true => vec![(&any, 2), (&old, faults - 3), (&remembered, 7 - faults)],
            false => vec![(&any, faults + 1), (&remembered, QUORUM - faults)],
        };
        self.is_covered_after(&groups, &old)
    }

    /// However many have forgotten: two peers lie, two have any old disk, and two have nothing.
    fn is_kept_by_an_intact_disk(&self, committee: &Committee) -> bool {
        let (any, old) = (self.any_answer(), self.old_answers(committee));
        let remembered = Vec::from_iter(any.iter().copied().filter(|it| self.covers(it)));
        self.is_covered_after(&[(&any, 2), (if self.is_fast { &old } else { &any }, 2)], &remembered)
    }

    /// Whether a muster from each of `own` states, with any answers from these groups, covers the final block.
    fn is_covered_after(&self, groups: &[(&Vec<Answer>, usize)], own: &[Answer]) -> bool {
        let any = self.any_answer();
        let table = Vec::from_iter(any.iter().map(|&it| (it, certificate(it.0), tail(it))));
        let held = |answer: &Answer| {
            let (_, lock, tail) = table.iter().find(|it| it.0 == *answer).unwrap();
            Held { lock: lock.as_ref(), tail }
        };
        let fence = View(self.locks.last().unwrap().0);
        all_choices(groups, &mut Vec::new(), &mut |answers| {
            let others = Vec::from_iter(answers.iter().map(held));
            own.iter().all(|ours| {
                let adopted = choose_adoption(held(ours), &others, id(0), fence);
                let lock = adopted.lock.map_or((0, 0), |it| (it.statement.view.0, number(it.block().hash)));
                let answer = (lock, adopted.tail.last().map_or(lock.1, |&hash| number(hash)));
                assert!(self.covers(&answer) || !self.covers(ours), "a muster has made an intact disk forget");
                self.covers(&answer) && any.contains(&answer)
            })
        })
    }

    /// Three of five reports are honest, and one of those is by a signer of any commit certificate.
    fn survives_the_next_view(&self, committee: &Committee) -> bool {
        let any = self.any_answer();
        let covering = Vec::from_iter(any.iter().copied().filter(|it| self.covers(it)));
        let signers = if self.is_fast { 3 } else { 1 };
        all_choices(&[(&any, QUORUM - signers), (&covering, signers)], &mut Vec::new(), &mut |answers| {
            let reports = std::array::from_fn(|seat| {
                let (answer, (view, lock)) = (answers[seat], answers[seat].0);
                let claim = ReportClaim {
                    epoch: Epoch(0),
                    view: View(2),
                    lock_view: View(view),
                    lock: id(lock),
                    tail: tail(answer),
                };
                let report =
                    Report { seat: Seat::new(seat), claim, signature: NO_SIGNATURE, lock: certificate(answer.0) };
                report.verify(committee, id(0), &AlreadyChecked).unwrap()
            });
            extends(number(choose_start(&reports).hash), self.is_final.1)
        })
    }
}

/// Whether it holds of every way to take so many from each group, with repeats and in no particular order.
fn all_choices(
    groups: &[(&Vec<Answer>, usize)],
    taken: &mut Vec<Answer>,
    holds: &mut dyn FnMut(&[Answer]) -> bool,
) -> bool {
    match groups {
        [] => holds(taken),
        [(_, 0), rest @ ..] => all_choices(rest, taken, holds),
        [(options, count), rest @ ..] => (0..options.len()).all(|first| {
            taken.push(options[first]);
            let held = all_choices(&[&[(&options[first..].to_vec(), count - 1)], rest].concat(), taken, holds);
            taken.pop();
            held
        }),
    }
}

fn committee() -> Committee {
    Shard::honest().validator(0).chain().committee().clone()
}

#[test]
fn every_muster_within_the_bounds_keeps_every_final_block_under_four_faults() {
    let committee = committee();
    for case in cases() {
        let story = format!("locks {:?}, final {:?}, fast: {}", case.locks, case.is_final, case.is_fast);
        assert!(case.survives_musters(4, &committee), "a muster loses it: {story}");
        assert!(case.survives_the_next_view(&committee), "the next view loses it: {story}");
    }
}

#[test]
fn no_muster_within_the_bounds_makes_an_intact_disk_forget() {
    let committee = committee();
    assert!(cases().iter().all(|case| case.is_kept_by_an_intact_disk(&committee)));
}

#[test]
fn control_five_faults_lose_a_block_of_either_path() {
    let committee = committee();
    for is_fast in [true, false] {
        assert!(cases().iter().any(|case| case.is_fast == is_fast && !case.survives_musters(5, &committee)));
    }
}
