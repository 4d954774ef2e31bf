//! I7: the keys that an account's past should have left, as archives and files show them.

use crate::pay::earlier_network::Earlier;
use crate::pay::{UNKNOWN_ID, unsettled};
use crate::saving::parse;
use anyhow::{Result, bail, ensure};
use archive::{Archive, ArchivedTransfer, Direction, calendar, patiently};
use client::ReadToken;
use office::past;
use office::payout::Plan;
use protocol::{
    Address, Amount, Day, Debit, Fare, Idempotency, IdempotencyKey, Imported, Leg, NetworkId, Refund, RowSubject,
    Rules, Terms, Time, TransferId, Unsigned,
};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

/// So many kept credits are named. The export's shortfalls.csv has them all.
const MOST_SHOWN: usize = 20;

type Credit = (Address, Amount);

pub struct Findings<'a> {
    account: Address,
    networks: &'a [Earlier],
    pub entries: Vec<Imported>,
    /// What may hide a payment.
    pub open: Vec<String>,
    /// D5: the credits whose payees have them, though their debits are lost.
    kept: Vec<Credit>,
    /// The payments that may have sent those.
    candidates: BTreeMap<TransferId, Candidate>,
    /// Those that the owner has named, with the rows that each may have had.
    named: Vec<(Credit, Vec<RowSubject>)>,
}

struct Candidate {
    legs: Vec<Leg>,
    subjects: Vec<RowSubject>,
    /// Whether the export counts it, if anything shows that.
    is_counted: Option<bool>,
}

/// A payment that counts as paid, with whether the payee of each leg has kept its credit.
pub struct Advanced {
    pub id: TransferId,
    pub legs: Vec<(Leg, bool)>,
}

impl<'a> Findings<'a> {
    pub fn new(account: Address, networks: &'a [Earlier]) -> Self {
        let (entries, open, candidates, named) = Default::default();
        let kept = networks.iter().flat_map(Earlier::kept_credits).collect();
        Self { account, networks, entries, open, kept, candidates, named }
    }

    /// Unless it would have lapsed, had it been written at `time`.
    fn write(&mut self, subject: RowSubject, first: TransferId, time: Time) {
        let life = if let RowSubject::Refund { .. } = subject { Refund::DAYS + 1 } else { Idempotency::MAX_DAYS };
        let age = Day::of(calendar::now()).0.saturating_sub(Day::of(time).0);
        if let Some(days) = u32::from(life).checked_sub(age) {
            self.entries.push(Imported { subject, first, days: days.max(1) as u16 });
        }
    }

    /// `name` is its idempotency key, or its reference.
    pub fn add_named(&mut self, name: &str, payee: Address, amount: Amount) {
        let reference = name.parse().ok();
        let legs = vec![Leg { payee, amount, reference: reference.clone().unwrap_or_default() }];
        let debit = Debit { authorization: None, expected: None, close: false, legs };
        let keys =
            reference.map(|_| IdempotencyKey::of_order(&debit)).into_iter().chain([IdempotencyKey::of_text(name)]);
        let subjects = Vec::from_iter(keys.map(|key| RowSubject::payment(key, Terms::of_debit(&debit))));
        subjects.iter().for_each(|&subject| self.write(subject, UNKNOWN_ID, Time::NEVER));
        self.named.push(((payee, amount), subjects));
    }

    pub fn add_refund(&mut self, fare: TransferId, key: &str, amount: Amount) {
        self.write(RowSubject::refund(fare, IdempotencyKey::of_text(key), amount), UNKNOWN_ID, Time::NEVER);
    }

    /// Notes a payment of an earlier network, if it may have sent a kept credit.
    pub fn consider(&mut self, body: Unsigned, is_counted: Option<bool>) {
        let Some((id, debit, subjects)) = rows_of(body) else { return };
        if debit.paying_legs().any(|leg| self.kept.contains(&(leg.payee, leg.amount))) {
            let new = Candidate { legs: debit.paying_legs().cloned().collect(), subjects, is_counted };
            let known = self.candidates.entry(id).or_insert(new);
            known.is_counted = known.is_counted.or(is_counted);
        }
    }

    fn earlier(&self, network: NetworkId) -> Option<&'a Earlier> {
        self.networks.iter().find(|it| it.genesis().network == network)
    }

    pub fn read_file(&mut self, path: &Path) -> Result<()> {
        let bytes = std::fs::read(path)?;
        if let Ok(plan) = parse::<Plan>(&bytes) {
            ensure!(plan.account == self.account, "it is the plan of another account");
            // A plan does not have its holds' sums. So a new hold is denied for its terms, which stops it just as well.
            plan.keys().for_each(|(key, id)| self.write(RowSubject::payment(key, Terms([0; 16])), id, Time::NEVER));
            return Ok(());
        }
        match (unsettled::load(path), crate::verify::unverified_payment(&bytes)) {
            (Ok(signed), _) if signed.account() == self.account => self.consider(signed.unsigned(), None),
            (_, Some((payment, settlement))) if payment.payer() == self.account => {
                let is_counted = self.earlier(payment.network()).map(|it| it.has_carried(&settlement));
                match &payment {
                    Fare::Transfer(it) => self.consider(it.into(), is_counted),
                    Fare::Operation(it) => self.consider(it.into(), is_counted),
                }
            }
            (Err(_), None) => bail!("it is no plan, no saved payment, and no receipt of a payment that was paid"),
            _ => bail!("it is a payment of another account"),
        }
        Ok(())
    }

    pub fn read_archive(&mut self, archive: &Archive, token: &ReadToken, patience: Duration) -> Result<()> {
        let (account, earlier) = (self.account, self.earlier(archive.genesis().network));
        let (since, mut holds) = (past::start_of_keys(), BTreeSet::new());
        let list = |before| patiently(patience, || archive.history(account, before, past::PAGE, token));
        let is_first_leg = |row: &&ArchivedTransfer| row.leg().unwrap_or(0) == 0;
        let walked = past::walk(archive, since, list, |movement| {
            if let Some(row) =
                movement.transfer().filter(is_first_leg).filter(|_| movement.direction == Direction::Debit)
            {
                let action = row.part_of.as_ref().map(|whole| &whole.operation.action);
                let body =
                    row.part_of.as_ref().map_or((&row.transfer).into(), |whole| Unsigned::from(&whole.operation));
                let is_counted = earlier.map(|it| it.has_carried(&row.settlement));
                let may_lack_row =
                    archive.genesis().rules() < Rules::KEYS && action.is_none_or(|it| it.rules() < Rules::KEYS);
                if is_counted.is_some() {
                    self.consider(body, is_counted);
                }
                if let Some((id, _, subjects)) = rows_of(body).filter(|_| may_lack_row && is_counted != Some(false)) {
                    subjects.into_iter().for_each(|subject| self.write(subject, id, row.time));
                }
                holds.extend(action.and_then(|it| it.debit().filter(|it| it.expected.is_some())?.authorization));
            }
            movement.time() >= since
        });
        for id in holds {
            let Some(hold) = patiently(patience, || archive.opening_of(account, id, token))? else { continue };
            if let Some(terms) = hold.operation.action.terms().filter(|it| it.reference.as_str().starts_with("payout "))
            {
                let key = IdempotencyKey::of_text(terms.reference.as_str());
                self.write(RowSubject::payment(key, Terms::of_authorization(terms)), id, hold.time);
            }
        }
        Ok(walked?)
    }

    /// A credit does not name its payer, so each stands for one lost payment of its payee and amount. A payment that may as well
    /// be counted uses none up, or the lost one would be paid again.
    pub fn match_kept_credits(&mut self, knows_all_counted: bool) -> Vec<Advanced> {
        let take = |from: &mut Vec<Credit>, credit| from.iter().position(|it| *it == credit).map(|at| from.remove(at));
        let (mut unmatched, mut advanced) = (self.kept.clone(), Vec::new());
        for &(credit, _) in &self.named {
            take(&mut unmatched, credit);
        }
        for (id, Candidate { legs, subjects, is_counted }) in std::mem::take(&mut self.candidates) {
            let is_named = self.named.iter().flat_map(|(_, named)| named).any(|it| subjects.contains(it));
            if is_counted == Some(true) || subjects.is_empty() || is_named {
                continue;
            }
            let is_lost = is_counted.is_some() || knows_all_counted;
            if !is_lost {
                self.open.push(format!(
                    "{id} is like a kept credit, and may be counted or lost. Name the old archive to tell"
                ));
            }
            let legs = Vec::from_iter(legs.into_iter().map(|leg| {
                let credit = (leg.payee, leg.amount);
                (leg, if is_lost { take(&mut unmatched, credit).is_some() } else { self.kept.contains(&credit) })
            }));
            if legs.iter().any(|&(_, is_kept)| is_kept) {
                subjects.into_iter().for_each(|subject| self.write(subject, id, Time::NEVER));
                advanced.push(Advanced { id, legs });
            }
        }
        let (matched, unshown) = (self.kept.len() - unmatched.len(), unmatched.len().saturating_sub(MOST_SHOWN));
        let shown = unmatched.iter().take(MOST_SHOWN);
        self.open
            .extend(shown.map(|(payee, amount)| format!("{payee} has kept a credit of {amount} whose debit is lost")));
        self.open.extend((unshown > 0).then(|| format!("the export's shortfalls.csv has {unshown} more such credits")));
        // That proves nothing of whose they are.
        self.open.extend(
            (matched > 0).then(|| format!("{matched} kept credits match payments of yours by payee and amount")),
        );
        advanced
    }
}

/// A payment's id and its debit, and the rows by which the ledger would know it if it were sent today.
fn rows_of(body: Unsigned) -> Option<(TransferId, Debit, Vec<RowSubject>)> {
    let (id, nonce, debit, has_key) = match body {
        Unsigned::Transfer(it) => (it.id(), it.nonce, it.as_debit(), false),
        Unsigned::Operation(it) => (it.id(), it.nonce, it.action.debit()?.clone(), it.action.rules() >= Rules::KEYS),
    };
    if has_key {
        return Some((id, debit, Vec::from_iter(body.subject().map(|(subject, _)| subject))));
    }
    let mut subjects = Vec::new();
    if let [leg] = &debit.legs[..]
        && let Ok(fare) = leg.reference.as_str().parse()
        && let RowSubject::Refund { fare, key, amount, .. } =
            RowSubject::refund(fare, IdempotencyKey(nonce), leg.amount)
    {
        // As a numbered one, it is not counted again beside a refund's own list of them.
        subjects.push(RowSubject::Refund { fare, key, amount, is_numbered: true });
    }
    // An authorization's total denies a second debit with `expected`.
    if debit.expected.is_none() && debit.legs.iter().any(|leg| !leg.reference.as_str().is_empty()) {
        subjects.push(RowSubject::payment(IdempotencyKey::of_order(&debit), Terms::of_debit(&debit)));
    }
    Some((id, debit, subjects))
}
