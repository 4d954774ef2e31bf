//! D5: who owes what to whom, for all that a source shows and the books do not count.

use crate::books::Closed;
use crate::streams::{Orphan, place_of};
use crate::sums::amount;
use anyhow::Result;
use archive::{Effective, Signed};
use fleet::{Debt, DebtKind, ShardEnd};
use protocol::{Address, Amount, Authorization, AuthorizationKind, DEPOSIT, Route, ShardId};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

/// What the sources show beyond the cut.
pub(crate) struct Beyond {
    pub orphans: Vec<Orphan>,
    /// All that took effect after a gap.
    pub after_gaps: Vec<Effective>,
    /// The shards of which the cut lacks blocks that may have handed buckets over.
    pub cut_short: BTreeSet<ShardId>,
    /// Others that went on, or may have.
    pub went_on: BTreeSet<ShardId>,
    /// The last that is known of each bucket.
    pub owners: Vec<Route>,
}

/// `books` has a sum for each orphan's payee.
pub(crate) fn list(books: &Closed, ends: &[ShardEnd], beyond: &Beyond) -> Result<Vec<Debt>> {
    let lost = |shard| Debt { shard: Some(shard), ..Debt::new(DebtKind::BlocksLost, Amount::ZERO) };
    let senders = BTreeSet::from_iter(beyond.orphans.iter().map(|it| it.sender));
    let mut debts = Vec::from_iter((&senders | &beyond.went_on).union(&beyond.cut_short).copied().map(lost));
    debts.extend(books.buckets.iter().flat_map(|it| it.lost.values().cloned()));
    debts.extend(books.buckets.iter().flat_map(|it| &it.undone).flat_map(|it| legs(it, DebtKind::CreditUndone)));
    debts.extend(beyond.after_gaps.iter().flat_map(|it| legs(it, DebtKind::LeftOut)));

    let places = debts.iter().enumerate().filter_map(|(row, it)| Some((it.shard.zip(it.sent_to)?, row)));
    let rows: HashMap<_, _> = places.collect();
    let jobs: HashMap<_, _> = senders.par_iter().map(|&it| (it, Jobs::of(it, books, ends, beyond))).collect();
    let alone = bound_to_one(jobs.values(), books);
    let jobs: HashMap<_, _> = jobs.into_iter().map(|(shard, it)| (shard, it.by_payee(books, &alone))).collect();
    for &Orphan { sender, place, credit, is_sent_on } in &beyond.orphans {
        let sent_to = place.map(|it| (it.receiver, it.position));
        let kind = |is_repeated| if is_repeated { DebtKind::CreditUndone } else { DebtKind::CreditWithoutDebit };
        if let Some(&row) = sent_to.and_then(|to| rows.get(&(sender, to))) {
            let record = debts[row].payer.zip(debts[row].authorization).and_then(|(payer, id)| books.find(payer, id));
            debts[row].kind = kind(record.is_some_and(is_for_jobs));
            continue;
        }
        let most = [None, Some(credit.payee)].iter().filter_map(|payee| jobs[&sender].get(payee)).max();
        let kind = if is_sent_on { DebtKind::CreditSentOn } else { kind(most >= Some(&credit.amount)) };
        debts.push(Debt { payee: Some(credit.payee), shard: Some(sender), sent_to, ..Debt::new(kind, credit.amount) });
    }
    cover(&mut debts, books)?;
    debts.sort_by_key(|it| it.kind);
    Ok(debts)
}

fn legs(effective: &Effective, kind: DebtKind) -> impl Iterator<Item = Debt> {
    let authorization = if let Signed::Operation(it) = &effective.signed { it.authorization() } else { None };
    effective.signed.movements().zip(&effective.settlements).map(move |(movement, settlement)| Debt {
        kind,
        amount: movement.amount,
        payer: Some(movement.payer),
        payee: Some(movement.payee),
        shard: Some(settlement.position.shard),
        sent_to: place_of(settlement).map(|it| (it.receiver, it.position)),
        transfer: Some(effective.settlements[0].id),
        authorization,
    })
}

/// A lost debit is not in its authorization's total, so `payout run`, `collect` or `capture` makes it again.
fn is_for_jobs(record: &Authorization) -> bool {
    record.kind() != AuthorizationKind::Card && !record.is_internal()
}

type Payees = Option<protocol::Hash>;

/// By their payees, the most that any open hold or mandate could have paid in one shard's lost blocks.
struct Jobs(HashMap<Payees, Amount>);

impl Jobs {
    fn of(shard: ShardId, books: &Closed, ends: &[ShardEnd], Beyond { cut_short, owners, .. }: &Beyond) -> Self {
        let since = ends.get(usize::from(shard.0)).map(|end| end.time).unwrap_or_default();
        let buckets = books.buckets.iter().zip(owners).filter(|(records, owner)| {
            let may_have_passed =
                cut_short.contains(&owner.shard) || cut_short.contains(&shard) && owner.generation.0 > 1;
            owner.shard == shard || may_have_passed || records.generation > owner.generation
        });
        let mut most = HashMap::new();
        for record in buckets.flat_map(|(it, _)| it.authorized.values().flatten()) {
            if is_for_jobs(record) && (record.reserve || since <= record.until) {
                let left = if record.period_s == 0 { record.remaining(since) } else { record.limit };
                raise(most.entry(record.payees).or_default(), left);
            }
        }
        Self(most)
    }

    /// None stands for anyone. So does a list that no source has shown, since a record has only its hash.
    fn by_payee(self, books: &Closed, alone: &HashMap<Payees, Address>) -> HashMap<Option<Address>, Amount> {
        let mut most = HashMap::new();
        for (payees, left) in self.0 {
            let several = books.payee_lists.get(&payees).map(Vec::as_slice);
            match several.or_else(|| alone.get(&payees).map(std::slice::from_ref)) {
                Some(list) => list.iter().for_each(|&payee| raise(most.entry(Some(payee)).or_default(), left)),
                None => raise(most.entry(None).or_default(), left),
            }
        }
        most
    }
}

fn raise(most: &mut Amount, to: Amount) {
    *most = to.max(*most);
}

/// Those of their lists that name one known account.
fn bound_to_one<'a>(jobs: impl Iterator<Item = &'a Jobs>, books: &Closed) -> HashMap<Payees, Address> {
    let wanted: HashSet<_> = jobs.flat_map(|it| it.0.keys()).collect();
    let accounts = books.sums.par_iter().filter(|_| !wanted.is_empty());
    accounts.map(|&(it, _)| (Authorization::bind(&[it]), it)).filter(|(payees, _)| wanted.contains(payees)).collect()
}

/// No account may open below zero, or below what it has locked. It keeps as many of its undone credits as that takes, and
/// is given what it still lacks. Either way it needs the deposit of a lien too (D9).
fn cover(debts: &mut Vec<Debt>, books: &Closed) -> Result<()> {
    let lacking = books.sums.par_iter().map(|&(account, sum)| (account, books.locked(account) - sum));
    let mut lacking: BTreeMap<_, _> = lacking.filter(|&(_, units)| units > 0).collect();
    let (kept, mut with_liens) = (DebtKind::CreditWithoutDebit, HashSet::new());
    for (kind, becomes) in [(kept, kept), (DebtKind::CreditUndone, DebtKind::CreditSpent)] {
        for debt in debts.iter_mut().filter(|it| it.kind == kind) {
            let Some(payee) = debt.payee else { continue };
            if let Some(units) = lacking.get_mut(&payee).filter(|units| **units > 0) {
                if kind != kept && books.has_room_for_a_lien(payee) && with_liens.insert(payee) {
                    *units += i128::from(DEPOSIT.0);
                }
                (*units, debt.kind) = (*units - i128::from(debt.amount.0), becomes);
            }
        }
    }
    for (account, units) in lacking.into_iter().filter(|&(_, units)| units > 0) {
        let needs_deposit = books.has_room_for_a_lien(account) && !with_liens.contains(&account);
        let units = units + if needs_deposit { DEPOSIT.0.into() } else { 0 };
        debts.push(Debt { payee: Some(account), ..Debt::new(DebtKind::Overdrawn, amount(units)?) });
    }
    Ok(())
}
