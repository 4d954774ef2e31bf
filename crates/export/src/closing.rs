//! D5: from the books to an export, with whatever the sources leave unpaid.

use crate::books::Books;
use crate::sums::Sum;
use anyhow::{Context, Result, ensure};
use archive::Landed;
use fleet::{Completeness, Export, ExportRecords, ShardEnd, Shortfall};
use protocol::{Address, Amount, Authorization, AuthorizationKind, Genesis};
use rayon::prelude::*;
use std::collections::{BTreeMap, HashMap, HashSet};

pub struct Exported {
    pub export: Export,
    pub shortfalls: Vec<Shortfall>,
    /// Their money is counted. Their authorizations are lacking, or are as they were before.
    pub operations_left_out: usize,
    /// Credits without a debit that their payees do not keep, since an open hold or mandate may pay them anew.
    pub credits_undone: usize,
}

/// `credits` are those without a debit. With a `bearer`, what the sources lack is lost for good.
pub(crate) fn close(
    genesis: &Genesis,
    books: Books,
    ends: Vec<ShardEnd>,
    credits: &[Landed],
    bearer: Option<Address>,
) -> Result<Exported> {
    let (sums, buckets) = books.close();
    let operations_left_out = buckets.iter().map(|it| it.misfits).sum();
    let generations = buckets.iter().map(|it| it.generation).collect();
    let authorized: BTreeMap<_, _> = buckets.into_iter().flat_map(|it| it.authorized).collect();
    let is_reached = |&(shard, height): &(protocol::ShardId, _)| {
        ends.get(usize::from(shard.0)).is_none_or(|end| end.retired || end.height >= height)
    };
    let lagging = ends.iter().flat_map(|end| &end.follows).find(|it| !is_reached(it)).map(|&(shard, _)| shard);
    // Balances add up in any order. Authorizations do not, so no later export could put these right.
    let splits_a_move = lagging.filter(|_| !authorized.is_empty() || operations_left_out > 0);
    if let (Some(shard), None) = (splits_a_move, bearer) {
        anyhow::bail!(
            "the sources lack the blocks in which shard {shard} handed accounts to another. Export again once the \
             archives have them. If they are lost, give --shortfalls-from"
        );
    }
    ensure!(
        operations_left_out == 0 || bearer.is_some(),
        "{operations_left_out} operations do not follow from those before them, so a source has lost some. Leave it out"
    );

    credits.iter().map(|it| it.credit.payee).chain(bearer).for_each(|address| sums.add(address, 0));
    let mut sums = sums.finish();
    let (found, supply) = (sums.iter().map(|&(_, sum)| sum).sum::<i128>(), genesis.supply());
    ensure!(found == i128::from(supply.0), "the balances add up to {found}, and the supply is {supply}");

    let kept = kept(credits, &authorized, &sums);
    let shortfalls = shortfalls(&sums, &kept, &authorized)?;
    let completeness = match bearer {
        _ if credits.is_empty() && shortfalls.is_empty() && splits_a_move.is_none() && operations_left_out == 0 => {
            Completeness::Whole
        }
        None => Completeness::BaseOnly,
        Some(bearer) => {
            bear(&mut sums, &shortfalls, bearer, locked(&authorized, &bearer)).map(|()| Completeness::Final)?
        }
    };
    let amounts = |sign: i128| {
        let sums = sums.iter().filter(move |(_, sum)| sum.signum() == sign);
        sums.map(|&(address, sum)| Ok((address, amount(sum.abs())?))).collect::<Result<_>>()
    };
    let records = ExportRecords { authorized: authorized.into_iter().collect(), overdrawn: amounts(-1)?, generations };
    let export = Export::new(genesis.clone(), ends, completeness, amounts(1)?, records);
    Ok(Exported { export, shortfalls, operations_left_out, credits_undone: credits.len() - kept.len() })
}

type Authorized = BTreeMap<Address, Vec<Authorization>>;

fn locked(authorized: &Authorized, address: &Address) -> i128 {
    authorized.get(address).map_or(0, |records| Authorization::locked(records) as i128)
}

fn amount(units: i128) -> Result<Amount> {
    units.try_into().map(Amount).context("a balance is more than 64 bits hold")
}

/// A lost debit is not in its authorization's total, so a payout or `collect` makes it again. A credit does not name its
/// payer, so it is kept only if no open hold or mandate could have paid it.
fn kept(credits: &[Landed], authorized: &Authorized, sums: &[Sum]) -> Vec<Landed> {
    if credits.is_empty() {
        return Vec::new();
    }
    let mut most_by_payees = HashMap::new();
    for record in authorized.values().flatten().filter(|it| it.kind() != AuthorizationKind::Card) {
        let most = most_by_payees.entry(record.payees).or_insert(record.limit);
        *most = record.limit.max(*most);
    }
    // A list of payees is stored as its hash. So one that is not of a single known account may name anyone.
    let alone = sums.par_iter().map(|&(account, _)| Authorization::bind(&[account]));
    let alone: HashSet<_> = alone.filter(|payees| most_by_payees.contains_key(payees)).collect();
    let to_anyone = most_by_payees.iter().filter(|(payees, _)| !alone.contains(payees)).map(|(_, most)| most).max();
    let may_be_paid_anew = |Landed { credit, .. }: &Landed| {
        let to_its_payee = most_by_payees.get(&Authorization::bind(&[credit.payee]));
        to_anyone.max(to_its_payee).is_some_and(|&most| credit.amount <= most)
    };
    credits.iter().filter(|it| !may_be_paid_anew(it)).cloned().collect()
}

/// A payee keeps its credit. An account that is then still below zero, or below what it has locked, is brought up to that.
fn shortfalls(sums: &[Sum], credits: &[Landed], authorized: &Authorized) -> Result<Vec<Shortfall>> {
    let (mut shortfalls, mut kept) = (Vec::new(), BTreeMap::<_, i128>::new());
    for &Landed { sender, credit, .. } in credits {
        shortfalls.push(Shortfall { account: credit.payee, amount: credit.amount, credit_from: Some(sender) });
        *kept.entry(credit.payee).or_default() += i128::from(credit.amount.0);
    }
    for &(account, sum) in sums {
        let lacking = locked(authorized, &account) - sum - kept.get(&account).unwrap_or(&0);
        if lacking > 0 {
            shortfalls.push(Shortfall { account, amount: amount(lacking)?, credit_from: None });
        }
    }
    Ok(shortfalls)
}

fn bear(sums: &mut [Sum], shortfalls: &[Shortfall], bearer: Address, locked: i128) -> Result<()> {
    let mut add = |address, change| {
        let at = sums.binary_search_by_key(&address, |&(address, _)| address).expect("each has a sum, if only of 0");
        sums[at].1 += change;
        sums[at].1
    };
    shortfalls.iter().for_each(|it| _ = add(it.account, i128::from(it.amount.0)));
    let total: i128 = shortfalls.iter().map(|it| i128::from(it.amount.0)).sum();
    let available = add(bearer, -total) + total - locked;
    ensure!(
        available >= total,
        "the shortfalls come to {total}, and {bearer} has only {available}; name another account"
    );
    Ok(())
}
