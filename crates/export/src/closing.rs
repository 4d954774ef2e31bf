//! D5: from the books to an export, with whatever the sources leave unpaid.

use crate::books::Closed;
use crate::sums::amount;
use anyhow::{Result, ensure};
use fleet::{Claims, Completeness, DebtKind, Export, ExportRecords, ShardEnd};
use protocol::{Address, Amount, Authorization, Control, Day, Domain, Genesis, Hash, NetworkId, Rules, TransferId};
use std::collections::BTreeMap;

/// With a bearer in `claims`, what the sources lack is lost for good.
pub(crate) fn close(genesis: &Genesis, mut books: Closed, ends: Vec<ShardEnd>, mut claims: Claims) -> Result<Export> {
    let (found, supply) = (books.sums.iter().map(|&(_, sum)| sum).sum::<i128>(), genesis.supply());
    ensure!(found == i128::from(supply.0), "the balances add up to {found}, and the supply is {supply}");
    let completeness = match claims.bearer {
        _ if claims.debts.is_empty() => Completeness::Whole,
        None => Completeness::BaseOnly,
        Some(bearer) => bear(&mut books, &claims, bearer).map(|()| Completeness::Final)?,
    };
    claims.bearer.into_iter().try_for_each(|bearer| add_liens(&mut books, &claims, bearer, genesis.network))?;
    rekey_liens(&mut books);
    claims.carried.payee_lists = books.open_payee_lists();
    claims.carried.fingerprints = books.fingerprints(genesis.rules() >= Rules::KEYS);
    // I5: the shards' clocks alone drop no row.
    let counted_until = ends.iter().filter(|it| !it.retired).map(|it| it.time).min().unwrap_or_default();
    let keys = books.keys(Day::of(counted_until.min(archive::calendar::now())));
    let amounts = |sign: i128| {
        let sums = books.sums.iter().filter(move |(_, sum)| sum.signum() == sign);
        sums.map(|&(address, sum)| Ok((address, amount(sum.abs())?))).collect::<Result<_>>()
    };
    let (balances, overdrawn) = (amounts(1)?, amounts(-1)?);
    let generations = books.buckets.iter().map(|it| it.generation).collect();
    let mut authorized = Vec::from_iter(books.buckets.into_iter().flat_map(|it| it.authorized));
    authorized.sort_by_key(|&(address, _)| address);
    let records = ExportRecords { authorized, overdrawn, generations };
    Ok(Export::new(genesis.clone(), ends, completeness, balances, records, keys, claims))
}

fn bear(books: &mut Closed, claims: &Claims, bearer: Address) -> Result<()> {
    let (locked, sums) = (books.locked(bearer), &mut books.sums);
    let mut add = |address, change| {
        let at = sums.binary_search_by_key(&address, |&(address, _)| address).expect("each has a sum, if only of 0");
        sums[at].1 += change;
        sums[at].1
    };
    claims.shortfalls().for_each(|it| _ = add(it.payee.expect("a shortfall has one"), i128::from(it.amount.0)));
    let total: i128 = claims.shortfalls().map(|it| i128::from(it.amount.0)).sum();
    let available = add(bearer, -total) + total - locked;
    ensure!(
        available >= total,
        "the shortfalls come to {total}, and {bearer} has only {available}; name another account"
    );
    Ok(())
}

/// D9: a credit that was spent and lost may be paid again, whether or not a source shows it. A lien keeps it for the bearer.
fn add_liens(books: &mut Closed, claims: &Claims, bearer: Address, network: NetworkId) -> Result<()> {
    let mut owed = BTreeMap::<_, i128>::new();
    for debt in claims.debts.iter().filter(|it| matches!(it.kind, DebtKind::CreditSpent | DebtKind::Overdrawn)) {
        *owed.entry(debt.payee.expect("a shortfall has one")).or_default() += i128::from(debt.amount.0);
    }
    for (payee, sum) in owed {
        if payee != bearer && books.has_room_for_a_lien(payee) {
            let lien =
                Authorization::lien(TransferId(Hash::of(Domain::Export, &(network, payee)).0), bearer, amount(sum)?);
            books.buckets[payee.bucket().index()].authorized.entry(payee).or_default().push(lien);
        }
    }
    Ok(())
}

/// C6, D9: the ledger lets a lien's own key close it, so each gets the key that its creditor has now. Those of a debtor to one
/// creditor then have one id, and become one.
fn rekey_liens(books: &mut Closed) {
    let all = || books.buckets.iter().flat_map(|it| &it.authorized);
    let liens =
        all().flat_map(|(&debtor, records)| records.iter().filter(|it| it.is_lien()).map(move |it| (debtor, it)));
    let key_of = |creditor: Address| {
        let records = books.buckets[creditor.bucket().index()].authorized.get(&creditor);
        Control::of(creditor, records.map_or(&[], Vec::as_slice)).key
    };
    let stale = liens.map(|(debtor, it)| (debtor, it.creditor(debtor), it.key)).filter(|it| key_of(it.1) != it.2);
    let stale = BTreeMap::from_iter(stale.map(|(debtor, creditor, _)| ((debtor, creditor), key_of(creditor))));
    for ((debtor, creditor), key) in stale {
        let records = books.buckets[debtor.bucket().index()].authorized.entry(debtor).or_default();
        let old = records.extract_if(.., |it| it.is_lien() && it.creditor(debtor) == creditor);
        let owed = old.fold(0, |sum: u64, it| sum.saturating_add(it.limit.0 - it.total.0));
        records.push(Authorization::lien_closed_by(key, debtor, creditor, Amount(owed)));
    }
}
