//! I6: what an archive knows of payments that have no row in the ledger, as those from before rules 8 have none.
//!
//! Every function blocks. Each list reaches as far as the token has seen of the account, and what it returns is proven.

use crate::Error;
use archive::{Absence, Archive, ArchivedOperation, ArchivedTransfer, Cursor, Direction, Page, calendar};
use client::ReadToken;
use protocol::{
    AccountAction, Address, Amount, Authorize, Debit, EarlierRefunds, Fare, Idempotency, IdempotencyKey, MAX_LIFETIME,
    Outcome, Reference, Rules, Serial, Time, Transaction,
};
use std::time::Duration;

pub const PAGE: u32 = 1000;

/// No key that is older is kept, so no older payment needs to be known.
pub fn start_of_keys() -> Time {
    calendar::now() - Duration::from_secs(24 * 3600) * (1 + u32::from(Idempotency::MAX_DAYS))
}

/// Asks again while the archive is behind.
pub fn patiently<T>(patience: Duration, mut question: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    archive::patiently(patience, || match question() {
        Err(Error::Archive(why)) => Err(why),
        answer => Ok(answer),
    })?
}

/// Gives `visit` the items of a list that goes back in time, until it returns false. It fails if it comes to the end of an
/// archive that may lack an item from after `since`.
pub fn walk<T>(
    archive: &Archive,
    since: Time,
    list: impl Fn(Cursor) -> Result<Page<T>, archive::Error>,
    mut visit: impl FnMut(T) -> bool,
) -> Result<(), Error> {
    let (since, mut cursor) = (since.max(archive.continued_at().unwrap_or_default()), Cursor::END);
    loop {
        let page = list(cursor)?;
        if !page.items.into_iter().all(&mut visit) {
            return Ok(());
        }
        match (page.next, page.freshness.whole_since) {
            (Some(_), _) if archive::time_left().is_zero() => return Err(archive::Error::no_answer().into()),
            (Some(next), _) => cursor = next,
            (None, Some(end)) if end > since => return Err(Error::Gap(end)),
            (None, _) => return Ok(()),
        }
    }
}

/// Fails unless the archive can prove this row. Returns a token that has seen it.
pub fn prove(archive: &Archive, row: &ArchivedTransfer) -> Result<ReadToken, archive::Error> {
    let mut token = ReadToken::default();
    match &row.part_of {
        Some(whole) => token.observe_operation(&archive.operation_receipt(whole)?.0),
        None => token.observe_receipt(&archive.receipt(row)?.0),
    }
    Ok(token)
}

/// What a row has paid, as a debit. None if it has paid nothing.
fn debit_of(row: &ArchivedTransfer) -> Option<Debit> {
    let debit = row.part_of.as_ref().map_or(Some(row.transfer.as_debit()), |it| it.operation.action.debit().cloned());
    debit.filter(|_| row.settlement.outcome.is_success())
}

/// None unless the row is of a payment that was paid, and is no refund. It is not proven yet.
pub fn fare_of(row: &ArchivedTransfer) -> Option<Fare> {
    debit_of(row)?;
    match &row.part_of {
        Some(whole) => whole.operation.action.refund().is_none().then(|| Fare::Operation(whole.operation.clone())),
        None => Some(Fare::Transfer(row.transfer.clone())),
    }
}

/// The payment of the same amounts to the same payees, with the same references, in any order and whoever signed it.
pub fn earlier_payment(
    archive: &Archive,
    account: Address,
    debit: &Debit,
    token: &ReadToken,
) -> Result<Option<ArchivedTransfer>, Error> {
    let Some(leg) = debit.paying_legs().next() else { return Ok(None) };
    let (order, mut found) = (IdempotencyKey::name_of(debit), None);
    let search = |party, before| archive.search(party, &leg.reference, before, PAGE, token);
    // A payer may have used one reference a million times. The payee's list is as good, unless a token must be waited for.
    let is_short =
        *token == ReadToken::default() && search((leg.payee, Direction::Credit), Cursor::END)?.next.is_none();
    let party = if is_short { (leg.payee, Direction::Credit) } else { (account, Direction::Debit) };
    let list = |before| search(party, before);
    walk(archive, start_of_keys(), list, |row| {
        let is_it = debit_of(&row).is_some_and(|it| IdempotencyKey::name_of(&it) == order);
        found = (is_it && row.transfer.payer == account && fare_of(&row).is_some()).then_some(row);
        found.is_none()
    })?;
    found.iter().try_for_each(|row| prove(archive, row).map(drop))?;
    Ok(found)
}

/// The hold of the same amount for the same payees, with the same reference, whoever signed it.
pub fn hold_like(
    archive: &Archive,
    account: Address,
    terms: &Authorize,
    token: &ReadToken,
) -> Result<Option<ArchivedOperation>, Error> {
    let (name, mut found) = (IdempotencyKey::name_of_hold(terms), None);
    let list = |before| archive.operations_by_reference(account, &terms.reference, before, PAGE, token);
    walk(archive, start_of_keys(), list, |it| {
        let is_it = name.is_some() && it.operation.action.terms().and_then(IdempotencyKey::name_of_hold) == name;
        found = (is_it && it.settlement.outcome.is_success()).then_some(it);
        found.is_none()
    })?;
    found.iter().try_for_each(|it| archive.operation_receipt(it).map(drop))?;
    Ok(found)
}

/// The payout's hold that bears this reference. That is the last one with the reference as its key, since a key lapses. With none
/// such it is the oldest: calls that raced under rules 5 may have made more, and none of those may be used.
pub(crate) fn earlier_hold(
    archive: &Archive,
    account: Address,
    reference: &Reference,
    token: &ReadToken,
) -> Result<Option<ArchivedOperation>, Error> {
    let (list, mut holds) =
        (|before| archive.operations_by_reference(account, reference, before, PAGE, token), Vec::new());
    let walked = walk(archive, start_of_keys(), list, |it| {
        holds.extend((it.settlement.outcome.is_success() && it.left(it.id).is_some()).then_some(it));
        true
    });
    let key = IdempotencyKey::of_text(reference.as_str());
    if let Some(last) = holds.iter().find(|it| it.operation.action.idempotency().is_some_and(|it| it.key == key)) {
        return Ok(archive.operation_receipt(last).map(|_| Some(last.clone()))?);
    }
    let oldest = match (holds.pop(), walked) {
        (Some(oldest), Ok(()) | Err(Error::Gap(_))) => oldest,
        (_, walked) => return walked.map(|()| None),
    };
    for spare in holds {
        if archive.authorization(account, spare.id, token)?.is_some_and(|it| it.record.total > Amount::ZERO) {
            return Err(Error::SeenBefore);
        }
    }
    Ok(archive.operation_receipt(&oldest).map(|_| Some(oldest))?)
}

/// The fare's refunds that were sent as plain debits or transfers. In a network that began before rules 8, that includes what any
/// account has paid the rider with the reference `unused/`, as the tills of format 5 did, as far as the archive has that.
pub fn earlier_refunds(
    archive: &Archive,
    merchant: Address,
    fare: &Fare,
    token: &ReadToken,
) -> Result<Vec<ArchivedTransfer>, Error> {
    let (id, rider, none, mut found) = (fare.id(), fare.payer(), ReadToken::default(), Vec::new());
    let lists = [
        ((merchant, Direction::Debit), id.to_string(), token),
        ((rider, Direction::Credit), format!("unused/{id:.32}"), &none),
    ];
    let has_had_such_tills = archive.genesis().rules() < Rules::KEYS;
    for (party, reference, token) in lists.into_iter().take(1 + usize::from(has_had_such_tills)) {
        let reference = reference.parse().expect("a reference holds an id");
        let list = |before| archive.search(party, &reference, before, PAGE, token);
        let walked = walk(archive, Serial::start_of_refunds(fare.expiry()), list, |row| {
            found.extend((row.transfer.payee == rider && fare_of(&row).is_some()).then_some(row));
            true
        });
        let paid_at = || archive.transfer(id, Absence::Expired(fare.expiry()), &none).ok().flatten().map(|it| it.time);
        match walked {
            Err(Error::Gap(end)) if paid_at() >= Some(end) => {}
            walked => walked?,
        }
    }
    found.iter().try_for_each(|row| prove(archive, row).map(drop))?;
    Ok(found)
}

/// What a new refund says of [`earlier_refunds`].
pub fn earlier_of(refunds: &[ArchivedTransfer]) -> EarlierRefunds {
    let numbers = Vec::from_iter(refunds.iter().filter_map(number_of));
    EarlierRefunds {
        count: (0..Serial::PROBE).find(|it| !numbers.contains(it)).unwrap_or(Serial::PROBE),
        sum: Amount(refunds.iter().fold(0, |sum, it| it.transfer.amount.0.saturating_add(sum))),
    }
}

/// None unless it is of the fare's series. A payout's line, for one, may bear the fare's id too.
fn number_of(refund: &ArchivedTransfer) -> Option<u16> {
    let operation = &refund.part_of.as_ref()?.operation;
    let AccountAction::Debit(debit) = &operation.action else { return None };
    Serial::of(&operation.nonce).filter(|_| debit.expected.is_none() && debit.legs.len() == 1).map(|it| it.number)
}

/// The debits under a hold that have paid something. None while it is open.
pub fn captures_of(archive: &Archive, hold: &Transaction, token: &ReadToken) -> Result<Option<Vec<Fare>>, Error> {
    let Some(found) = Absence::of_own_network(archive.authorization(hold.account(), hold.id(), token))? else {
        return Ok(Some(Vec::new()));
    };
    (!found.is_open).then(|| debits_under(archive, hold, token)).transpose()
}

/// Those that this archive has, whether or not the hold is open there.
pub fn debits_under(archive: &Archive, hold: &Transaction, token: &ReadToken) -> Result<Vec<Fare>, Error> {
    let (account, id) = (hold.account(), hold.id());
    let (list, mut paid) = (|before| archive.operations_under(account, id, before, PAGE, token), Vec::new());
    walk(archive, hold.expiry() - MAX_LIFETIME, list, |it| {
        paid.extend(matches!(it.settlement.outcome, Outcome::Paid(_)).then_some(it));
        true
    })?;
    paid.iter().map(|it| Ok(Fare::Operation(archive.operation_receipt(it)?.0.operation.clone()))).collect()
}
