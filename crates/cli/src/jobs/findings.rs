//! I7: the keys that an account's past should have left, as archives and files show them.

use super::kept_credits::{self, Advanced, Candidate, Named};
use crate::pay::earlier_network::places::Places;
use crate::pay::earlier_network::{Earlier, SentCredit};
use crate::pay::{UNKNOWN_ID, unsettled};
use crate::saving::parse;
use anyhow::{Result, bail, ensure};
use archive::{Absence, Archive, ArchivedOperation, ArchivedTransfer, Direction, calendar, patiently};
use client::{ErrorCode, ReadToken};
use office::past;
use office::payout::Plan;
use protocol::{
    Address, Amount, Day, Debit, Fare, Idempotency, IdempotencyKey, Imported, Leg, NetworkId, OperationId, Refund,
    RowSubject, Rules, Terms, Time, TransferId, Unsigned,
};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

/// So many kept credits are named. The export's shortfalls.csv has them all.
const MOST_SHOWN: usize = 20;
/// No payment has these. So a key with them is neither paid again, nor called paid.
const NO_TERMS: Terms = Terms([0; 16]);

pub struct Findings<'a> {
    account: Address,
    networks: &'a [Earlier],
    pub entries: Vec<Imported>,
    /// What may hide a payment.
    pub open: Vec<String>,
    candidates: BTreeMap<TransferId, Candidate<'a>>,
    named: Vec<Named>,
    /// The plain payments that bear a fare's id, each with that id and its own payee.
    naming_fares: BTreeMap<TransferId, (TransferId, Address)>,
}

impl<'a> Findings<'a> {
    pub fn new(account: Address, networks: &'a [Earlier]) -> Self {
        let (entries, open, candidates, named, naming_fares) = Default::default();
        Self { account, networks, entries, open, candidates, named, naming_fares }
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
        self.named.push(Named { payee, amount, subjects });
    }

    pub fn add_refund(&mut self, fare: TransferId, key: &str, amount: Amount) {
        self.write(RowSubject::refund(fare, IdempotencyKey::of_text(key), amount), UNKNOWN_ID, Time::NEVER);
    }

    /// Notes a payment of an earlier network, if it may have sent a kept credit.
    pub fn consider(&mut self, body: Unsigned, places: Option<Places>) {
        let Some(it) = self.candidate(body) else { return };
        let Some((at, routes)) = places else { return };
        it.is_counted = Some(it.network.has_carried(it.legs[0].id, at));
        it.legs.iter_mut().zip(routes).for_each(|(leg, route)| leg.route = Some((at.shard, route)));
    }

    fn candidate(&mut self, body: Unsigned) -> Option<&mut Candidate<'a>> {
        let (network, payer) = (self.earlier(network_of(body))?, self.account);
        let (id, debit, subjects) = self.rows_of(body)?;
        let sent = |&Leg { payee, amount, .. }: &Leg| SentCredit { id, payer, payee, amount, route: None };
        let legs = Vec::from_iter(debit.paying_legs().map(sent));
        let new = legs.iter().any(|leg| network.may_have_kept(leg)).then_some(legs)?;
        Some(self.candidates.entry(id).or_insert(Candidate { network, legs: new, subjects, is_counted: None }))
    }

    fn earlier(&self, network: NetworkId) -> Option<&'a Earlier> {
        self.networks.iter().find(|it| it.genesis().network == network)
    }

    pub fn read_file(&mut self, path: &Path, places_of: impl Fn(TransferId) -> Option<Places>) -> Result<()> {
        let bytes = std::fs::read(path)?;
        if let Ok(plan) = parse::<Plan>(&bytes) {
            ensure!(plan.account == self.account, "it is the plan of another account");
            // A plan does not have its holds' sums. So a new hold is denied for its terms, which stops it just as well.
            plan.keys().for_each(|(key, id)| self.write(RowSubject::payment(key, NO_TERMS), id, Time::NEVER));
            return Ok(());
        }
        match (unsettled::load(path), crate::verify::unverified_payment(&bytes)) {
            (Ok(signed), _) if signed.account() == self.account => {
                self.consider(signed.unsigned(), places_of(signed.id()))
            }
            (_, Some((payment, places))) if payment.payer() == self.account => match &payment {
                Fare::Transfer(it) => self.consider(it.into(), Some(places)),
                Fare::Operation(it) => self.consider(it.into(), Some(places)),
            },
            (Err(_), None) => bail!("it is no plan, no saved payment, and no receipt of a payment that was paid"),
            _ => bail!("it is a payment of another account"),
        }
        Ok(())
    }

    /// With the export's tail, if it is an earlier network's.
    pub fn read_archive(&mut self, archive: &Archive, token: &ReadToken, patience: Duration) -> Result<()> {
        let (account, earlier) = (self.account, self.earlier(archive.genesis().network));
        let (since, mut holds) = (past::start_of_keys(), BTreeSet::new());
        let tail = earlier.map(|it| it.tail_beyond(archive, |row| row.transfer.payer == account)).transpose()?;
        tail.iter().flatten().for_each(|row| holds.extend(self.read_debit(row, archive)));
        let list = |before| patiently(patience, || archive.history(account, before, past::PAGE, token));
        let walked = past::walk(archive, since, list, |movement| {
            if let Some(row) = movement.transfer().filter(|_| movement.direction == Direction::Debit) {
                holds.extend(self.read_debit(row, archive));
            }
            movement.time() >= since
        });
        for id in holds {
            let hold = match tail.iter().flatten().find(|it| it.id() == id) {
                Some(row) => row.part_of.as_deref().cloned(),
                None => patiently(patience, || archive.opening_of(account, id, token))?,
            };
            hold.iter().for_each(|it| self.read_hold(it));
        }
        Ok(walked?)
    }

    /// Returns the authorization whose total it expects, which may be a payout's hold.
    fn read_debit(&mut self, row: &ArchivedTransfer, archive: &Archive) -> Option<OperationId> {
        let action = row.part_of.as_ref().map(|whole| &whole.operation.action);
        let body = row.part_of.as_ref().map_or((&row.transfer).into(), |whole| Unsigned::from(&whole.operation));
        let (leg, earlier) = (usize::from(row.leg().unwrap_or(0)), self.earlier(archive.genesis().network));
        let is_counted = earlier.map(|it| it.has_carried_row(row));
        if let Some(it) = self.candidate(body) {
            it.is_counted = is_counted;
            it.legs.get_mut(leg).into_iter().for_each(|leg| *leg = row.into());
        }
        let may_lack_row = archive.genesis().rules() < Rules::KEYS && action.is_none_or(|it| it.rules() < Rules::KEYS);
        if leg == 0
            && may_lack_row
            && is_counted != Some(false)
            && let Some((id, _, subjects)) = self.rows_of(body)
        {
            subjects.into_iter().for_each(|subject| self.write(subject, id, row.time));
        }
        action?.debit().filter(|it| it.expected.is_some())?.authorization
    }

    fn read_hold(&mut self, hold: &ArchivedOperation) {
        if let Some(terms) = hold.operation.action.terms().filter(|it| it.reference.as_str().starts_with("payout ")) {
            let key = IdempotencyKey::of_text(terms.reference.as_str());
            self.write(RowSubject::payment(key, Terms::of_authorization(terms)), hold.id, hold.time);
        }
    }

    /// Once all that this network counts of the account is read, any other of its payments there was lost.
    pub fn knows_all_counted(&mut self, network: &Earlier) {
        for it in self.candidates.values_mut().filter(|it| std::ptr::eq(it.network, network)) {
            it.is_counted.get_or_insert(false);
        }
    }

    pub fn match_kept_credits(&mut self) -> Vec<Advanced> {
        let kept = self.networks.iter().flat_map(|it| it.kept_credits(self.account).map(move |kept| (it, kept)));
        let candidates = std::mem::take(&mut self.candidates);
        let may_be_counted =
            BTreeSet::from_iter(candidates.iter().filter(|it| it.1.is_counted.is_none()).map(|it| *it.0));
        let (advanced, left) = kept_credits::assign(kept.collect(), candidates, &self.named);
        for it in &advanced {
            let (id, is_proven) = (it.id, it.is_proven());
            for &subject in &it.subjects {
                let subject = match subject {
                    RowSubject::Payment { key, .. } if !is_proven => RowSubject::payment(key, NO_TERMS),
                    _ => subject,
                };
                self.write(subject, id, Time::NEVER);
            }
            self.open.extend((!is_proven).then(|| match may_be_counted.contains(&id) {
                true => format!("{id} is like a kept credit, and may be counted or lost. Name the old archive to tell"),
                false => format!(
                    "{id} is lost, and like a kept credit that may be another payer's. Give its receipt to tell"
                ),
            }));
        }
        let shown = left.iter().take(MOST_SHOWN).filter_map(|it| Some((it.payee?, it.amount)));
        self.open
            .extend(shown.map(|(payee, amount)| format!("{payee} has kept a credit of {amount} whose debit is lost")));
        let unshown = left.len().saturating_sub(MOST_SHOWN);
        self.open.extend((unshown > 0).then(|| format!("the export's shortfalls.csv has {unshown} more such credits")));
        let named = self.named.len();
        self.open.extend((named > 0).then(|| format!("{named} payments count as paid by your word alone")));
        advanced
    }

    /// A payment that bears a fare's id refunds it only if it pays that fare's payer. One whose fare none of these archives has
    /// keeps its row: either there is no such fare, or a gap is open already and it may be a refund.
    pub fn drop_false_refunds(&mut self, archives: &[Archive]) -> Result<()> {
        let mut entries = Vec::new();
        for entry in std::mem::take(&mut self.entries) {
            if let (RowSubject::Refund { .. }, Some(&(fare, payee))) =
                (entry.subject, self.naming_fares.get(&entry.first))
                && self.payer_of(fare, archives)?.is_some_and(|payer| payer != payee)
            {
                continue;
            }
            entries.push(entry);
        }
        self.entries = entries;
        Ok(())
    }

    fn payer_of(&self, fare: TransferId, archives: &[Archive]) -> Result<Option<Address>> {
        for archive in archives {
            let found = match self.earlier(archive.genesis().network) {
                Some(earlier) => earlier.find(archive, fare)?,
                None => match archive.transfer(fare, Absence::AsOf(Default::default()), &ReadToken::default()) {
                    Err(why) if why.code() == ErrorCode::ArchiveDown => return Err(why.into()),
                    found => found.ok().flatten(),
                },
            };
            if let Some(row) = found {
                return Ok(Some(row.transfer.payer));
            }
        }
        Ok(None)
    }

    /// A payment's id and its debit, and the rows by which the ledger would know it if it were sent today.
    fn rows_of(&mut self, body: Unsigned) -> Option<(TransferId, Debit, Vec<RowSubject>)> {
        let (id, nonce, debit, has_key) = match body {
            Unsigned::Transfer(it) => (it.id(), it.nonce, it.as_debit(), false),
            Unsigned::Operation(it) => {
                (it.id(), it.nonce, it.action.debit()?.clone(), it.action.rules() >= Rules::KEYS)
            }
        };
        if has_key {
            return Some((id, debit, Vec::from_iter(body.subject().map(|(subject, _)| subject))));
        }
        let mut subjects = Vec::new();
        if let [leg] = &debit.legs[..]
            && let Some(fare) = debit.refunded_fare().or_else(|| returned_fare(leg))
            && let RowSubject::Refund { fare, key, amount, .. } =
                RowSubject::refund(fare, IdempotencyKey(nonce), leg.amount)
        {
            self.naming_fares.extend(debit.refunded_fare().map(|fare| (id, (fare, leg.payee))));
            // As a numbered one, it is not counted again beside a refund's own list of them.
            subjects.push(RowSubject::Refund { fare, key, amount, is_numbered: true });
        }
        // An authorization's total denies a second debit with `expected`.
        if debit.expected.is_none() && debit.legs.iter().any(|leg| !leg.reference.as_str().is_empty()) {
            subjects.push(RowSubject::payment(IdempotencyKey::of_order(&debit), Terms::of_debit(&debit)));
        }
        Some((id, debit, subjects))
    }
}

/// The tills of format 5 named a fare that they gave back by the first half of its id, which is all that a row keeps.
fn returned_fare(leg: &Leg) -> Option<TransferId> {
    let start = leg.reference.as_str().strip_prefix("unused/").filter(|it| it.len() == 32)?;
    format!("{start:0<64}").parse().ok()
}

fn network_of(body: Unsigned) -> NetworkId {
    match body {
        Unsigned::Transfer(it) => it.network,
        Unsigned::Operation(it) => it.network,
    }
}
