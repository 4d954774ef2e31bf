//! D5, I7: which of an account's lost payments have reached their payees. Each kept credit stands for one leg at most.

use crate::pay::earlier_network::{Earlier, SentCredit, Whose};
use fleet::Debt;
use protocol::{Address, Amount, RowSubject, TransferId};
use std::collections::BTreeMap;

/// A payment of an earlier network that may have sent a kept credit.
pub struct Candidate<'a> {
    pub network: &'a Earlier,
    pub legs: Vec<SentCredit>,
    pub subjects: Vec<RowSubject>,
    /// Whether the export counts it, if anything shows that.
    pub is_counted: Option<bool>,
}

/// A payment of which the owner says that its payee has the money, with the rows that it may have had.
pub struct Named {
    pub payee: Address,
    pub amount: Amount,
    pub subjects: Vec<RowSubject>,
}

/// A lost payment, with whose the kept credit is that was found for each leg.
pub struct Advanced {
    pub id: TransferId,
    pub legs: Vec<(SentCredit, Whose)>,
    pub subjects: Vec<RowSubject>,
}

impl Advanced {
    pub fn is_proven(&self) -> bool {
        self.legs.iter().any(|it| it.1 == Whose::Its)
    }
}

/// Gives the payments that have or may have a kept credit, and the credits that are left. Proofs take theirs first, then the
/// owner's words, and then mere likenesses.
pub fn assign<'a>(
    mut left: Vec<(&'a Earlier, &'a Debt)>,
    mut candidates: BTreeMap<TransferId, Candidate<'a>>,
    named: &[Named],
) -> (Vec<Advanced>, Vec<&'a Debt>) {
    candidates.retain(|_, it| it.is_counted != Some(true));
    let find = |left: &[(&Earlier, &Debt)], it: &Candidate, leg: &SentCredit, whose| {
        left.iter().position(|&(of, kept)| std::ptr::eq(of, it.network) && of.whose(kept, leg) == whose)
    };
    let mut all = Vec::new();
    for (&id, it) in &candidates {
        let prove = |leg: &SentCredit| (*leg, find(&left, it, leg, Whose::Its).map(|at| left.remove(at)).is_some());
        let legs =
            it.legs.iter().map(prove).map(|(leg, is_its)| (leg, if is_its { Whose::Its } else { Whose::Others }));
        all.push(Advanced { id, legs: legs.collect(), subjects: it.subjects.clone() });
    }
    let is_of = |named: &Named, it: &Advanced| named.subjects.iter().any(|subject| it.subjects.contains(subject));
    for named in named.iter().filter(|named| !all.iter().any(|it| it.is_proven() && is_of(named, it))) {
        let like = left.iter().position(|(_, it)| (it.payee, it.amount) == (Some(named.payee), named.amount));
        like.map(|at| left.remove(at));
    }
    let unproven = left.clone();
    for (advanced, it) in all.iter_mut().zip(candidates.values()) {
        if advanced.subjects.is_empty() || named.iter().any(|named| is_of(named, advanced)) {
            continue;
        }
        for ((_, whose), leg) in advanced.legs.iter_mut().zip(&it.legs).filter(|(it, _)| it.1 != Whose::Its) {
            // One that may as well be counted uses none up, or the lost one would be paid again.
            let is_like = match it.is_counted {
                None => find(&unproven, it, leg, Whose::Unknown).is_some(),
                Some(_) => find(&left, it, leg, Whose::Unknown).map(|at| left.remove(at)).is_some(),
            };
            *whose = if is_like { Whose::Unknown } else { Whose::Others };
        }
    }
    all.retain(|it| !it.subjects.is_empty() && it.legs.iter().any(|leg| leg.1 != Whose::Others));
    (all, left.into_iter().map(|it| it.1).collect())
}
