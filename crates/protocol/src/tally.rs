//! Gathers ballots into certificates, for validators and clients alike. Signatures are verified together, and only when
//! there are enough to matter.

use crate::{Certificate, Committee, SEATS, Seat, Signature, SignedStatement, Statement, Verified, Verifier};
use std::collections::{BTreeMap, VecDeque};

/// The signatures on one statement.
pub struct Tally {
    statement: Statement,
    slots: [Slot; SEATS],
}

#[derive(Clone, Copy)]
enum Slot {
    Empty,
    /// It came over that seat's own link, so nobody else can have spoiled the place (L4).
    Unchecked(Signature),
    Good(Signature),
    Bad,
}

impl Tally {
    pub fn new(statement: Statement) -> Self {
        Self { statement, slots: [Slot::Empty; SEATS] }
    }

    pub fn statement(&self) -> &Statement {
        &self.statement
    }

    /// A signature that is `ours` needs no check.
    pub fn add(&mut self, seat: Seat, signature: Signature, ours: bool) {
        if let slot @ Slot::Empty = &mut self.slots[seat.index()] {
            *slot = if ours { Slot::Good(signature) } else { Slot::Unchecked(signature) };
        }
    }

    /// The signatures that are not known to be bad.
    pub fn count(&self) -> usize {
        self.slots.iter().filter(|slot| matches!(slot, Slot::Unchecked(_) | Slot::Good(_))).count()
    }

    /// The seats whose signatures have turned out to be false.
    pub fn forgers(&self) -> impl Iterator<Item = Seat> {
        Seat::all().filter(|seat| matches!(self.slots[seat.index()], Slot::Bad))
    }

    pub fn missing(&self) -> impl Iterator<Item = Seat> {
        Seat::all().filter(|seat| matches!(self.slots[seat.index()], Slot::Empty))
    }

    /// A certificate of exactly `needed` good signatures, if there are that many. No more than those are verified.
    /// None, too, if they would not be a certificate of `committee`.
    pub fn certify(
        &mut self,
        needed: usize,
        committee: &Committee,
        verifier: &dyn Verifier,
    ) -> Option<Verified<Certificate>> {
        while self.count() >= needed {
            let signatures: Vec<_> = self.good().take(needed).collect();
            if signatures.len() == needed {
                let certificate = Certificate { statement: self.statement, signatures };
                return certificate.checks(committee).is_ok().then_some(Verified(certificate));
            }
            self.check(needed - signatures.len(), committee, verifier);
        }
        None
    }

    fn good(&self) -> impl Iterator<Item = (Seat, Signature)> {
        Seat::all().filter_map(|seat| match self.slots[seat.index()] {
            Slot::Good(signature) => Some((seat, signature)),
            _ => None,
        })
    }

    fn check(&mut self, count: usize, committee: &Committee, verifier: &dyn Verifier) {
        let digest = self.statement.digest(&committee.scope);
        let unchecked = |seat: Seat| match self.slots[seat.index()] {
            Slot::Unchecked(signature) => Some((seat, committee.check(seat, digest, signature))),
            _ => None,
        };
        let (seats, checks): (Vec<_>, Vec<_>) = Seat::all().filter_map(unchecked).take(count).unzip();
        for ((seat, check), valid) in seats.into_iter().zip(&checks).zip(verifier.each_valid(&checks)) {
            self.slots[seat.index()] = if valid { Slot::Good(check.signature) } else { Slot::Bad };
        }
    }
}

/// Tallies for whoever does not know beforehand what will be signed. Only each seat's latest ballots are kept, so a liar
/// crowds out none but its own.
#[derive(Default)]
pub struct BallotBox {
    tallies: BTreeMap<Statement, Tally>,
    /// What each seat has signed, oldest first.
    cast: [VecDeque<Statement>; SEATS],
}

impl BallotBox {
    /// A vote and a commit for each block of two windows.
    pub const MAX_PER_SEAT: usize = 4 * crate::WINDOW;

    pub fn add(&mut self, seat: Seat, SignedStatement { statement, signature }: SignedStatement, ours: bool) {
        let cast = &mut self.cast[seat.index()];
        if cast.contains(&statement) {
            return;
        }
        cast.push_back(statement);
        self.tallies.entry(statement).or_insert_with(|| Tally::new(statement)).add(seat, signature, ours);
        if cast.len() > Self::MAX_PER_SEAT
            && let Some(oldest) = cast.pop_front()
            && let Some(tally) = self.tallies.get_mut(&oldest)
        {
            tally.slots[seat.index()] = Slot::Empty;
            if tally.missing().count() == SEATS {
                self.tallies.remove(&oldest);
            }
        }
    }

    /// By kind, then by view, and then lowest block first.
    pub fn tallies(&mut self) -> impl Iterator<Item = &mut Tally> {
        self.tallies.values_mut()
    }

    pub fn retain(&mut self, keep: impl Fn(&Statement) -> bool) {
        self.tallies.retain(|statement, _| keep(statement));
    }
}
