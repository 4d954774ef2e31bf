//! A read gives the true balance at a final height, and includes all that its rider had seen final when it asked. This
//! keeps its own account of what each rider has seen, and makes no use of the read token. An account has one
//! life through all its owners, and no read goes back in it (Q3). Whoever has read a balance has seen every transfer
//! that it reflects, and must find the other half of each (Q5).

use super::{Checker, Seen, Truth, Verdict, ensure};
use crate::answers::heard;
use crate::sim::riders::{Errand, Wish};
use client::Done;
use protocol::{Address, Height, ShardId, TransferId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Reads {
    by_rider: BTreeMap<usize, Knowledge>,
    /// What the rider knew as each read under way began.
    by_errand: BTreeMap<u64, Knowledge>,
}

#[derive(Clone, Default)]
struct Knowledge {
    heights: BTreeMap<ShardId, Height>,
    /// The last credit that it knows of in each stream, by sender and receiver.
    credits: BTreeMap<(ShardId, ShardId), u64>,
    /// The latest stage of each account's life that it has seen.
    stages: BTreeMap<Address, usize>,
    /// Those that it has seen paid, by payee.
    paid: BTreeMap<Address, BTreeSet<TransferId>>,
}

fn raise<K: Ord, V: Ord + Copy>(known: &mut BTreeMap<K, V>, key: K, value: V) {
    known.entry(key).and_modify(|held| *held = value.max(*held)).or_insert(value);
}

impl Checker for Reads {
    fn observe(&mut self, seen: Seen, truth: &mut Truth) -> Verdict {
        match seen {
            Seen::Asked(number, Errand { rider, wish: Wish::Read(_) }) => {
                self.by_errand.insert(number, self.by_rider.get(rider).cloned().unwrap_or_default());
            }
            Seen::Answered(_, Errand { rider, .. }, done) if let Some((first, _)) = heard(done).receipt() => {
                for (id, fate) in truth.books.legs(first.id) {
                    let (known, from) = (self.by_rider.entry(*rider).or_default(), fate.position.shard);
                    raise(&mut known.heights, from, fate.position.height);
                    fate.credit.inspect(|&(to, position)| raise(&mut known.credits, (from, to), position));
                    raise(&mut known.stages, fate.payer, fate.debited);
                    if fate.outcome == "paid" {
                        known.paid.entry(fate.payee).or_default().insert(*id);
                    }
                }
            }
            Seen::Answered(number, errand @ Errand { wish: Wish::Read(account), .. }, Done::Read(Ok(read))) => {
                truth.finalize(&read.reading.at)?;
                let (shard, height) = (read.reading.at.header.shard, read.reading.at.header.height);
                let (found, due) = (read.balance(), truth.books.holding(account, shard, height));
                let Some((stage, _)) = due.filter(|&(_, balance)| balance == found) else {
                    return Err(format!("{errand} gave {found} at height {height} of {shard:?}, and not {due:?}"));
                };
                let (found, due) = (read.authorizations(), truth.books.records(account, stage));
                ensure(found == due, || format!("{errand} gave {found:?} at height {height}, and not {due:?}"))?;
                let known = self.by_errand.remove(&number).expect("it was asked before it was answered");
                ensure(known.heights.get(&shard) <= Some(&height), || {
                    format!("{errand} went back to height {height}")
                })?;
                for (&(from, to), &position) in known.credits.iter().filter(|((_, to), _)| *to == shard) {
                    let has_landed =
                        truth.books.stream(from, to).landed.get(position as usize).is_some_and(|&at| at <= height);
                    ensure(has_landed, || {
                        format!("{errand}, at height {height}, lacks credit {position} from {from:?}")
                    })?;
                }
                ensure(known.stages.get(account) <= Some(&stage), || {
                    format!("{errand} lacks a debit or a balance that it had seen, at height {height} of {shard:?}")
                })?;
                for id in known.paid.get(account).into_iter().flatten() {
                    let has_landed = truth.books.fate(id).and_then(|fate| fate.credited).is_some_and(|it| it <= stage);
                    ensure(has_landed, || format!("{errand}, at height {height} of {shard:?}, lacks {id:?}"))?;
                }
                let known = self.by_rider.entry(errand.rider).or_default();
                raise(&mut known.heights, shard, height);
                raise(&mut known.stages, *account, stage);
                for (id, fate) in truth.books.reflected_in(*account, stage) {
                    raise(&mut known.stages, fate.payer, fate.debited);
                    known.paid.entry(fate.payee).or_default().insert(*id);
                }
            }
            _ => {}
        }
        Ok(())
    }
}
