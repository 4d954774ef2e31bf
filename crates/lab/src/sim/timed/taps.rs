//! The workload's rows, each begun on schedule, and how long each waited.

use super::LOAD_BEGINS;
use super::processors::SIGNATURE_CHECK;
use crate::answers::{heard, observe, word};
use crate::report::Wait;
use crate::sim::checks::Seen;
use crate::sim::mix::ms;
use crate::sim::network::Party;
use crate::sim::riders::{Errand, Wish};
use crate::sim::world::World;
use crate::workload::{Account, Op, Signing, Workload};
use client::{Done, OpId, Operation, ReadToken, Subject};
use protocol::{Amount, Moment, SecretKey, ShardId, Strength, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// Credits are timed to within this.
const LOOK_EVERY: Duration = ms(2);

pub struct Taps {
    workload: Workload,
    /// Sorted. An account's place here is its number in the cast.
    accounts: Vec<Account>,
    patience: Duration,
    begun: usize,
    /// By gate. Each with its row.
    under_way: BTreeMap<(usize, OpId), (usize, Errand)>,
    /// By sender, receiver and place in their stream. Each with when its receipt came, and its row.
    credits_due: BTreeMap<(ShardId, ShardId), BTreeMap<u64, (Moment, usize)>>,
    pub ended: Vec<Ended>,
    pub credits: Vec<(Moment, Wait)>,
}

pub struct Ended {
    row: usize,
    pub op: Op,
    pub tapped: Moment,
    pub wait: Wait,
    /// Until the answer, or until its client gave up.
    pub took: Wait,
    pub outcome: &'static str,
    pub is_fast: bool,
}

fn named(workload: &Workload) -> Vec<Account> {
    BTreeSet::from_iter(workload.rows.iter().flat_map(|row| row.accounts(workload.population))).into_iter().collect()
}

/// Only those that the workload names exist.
pub fn accounts(workload: &Workload) -> Vec<(SecretKey, Amount)> {
    named(workload).into_iter().map(|account| (account.key(), account.opening())).collect()
}

impl Taps {
    pub fn write_requests(&mut self, path: &Path) -> csv::Result<()> {
        self.ended.sort_by_key(|it| it.row);
        let mut file = csv::Writer::from_path(path)?;
        file.write_record(["row", "op", "at_us", "answered_us", "outcome"])?;
        for &Ended { row, op, wait, outcome, .. } in &self.ended {
            let at_us = self.workload.rows[row].at_us;
            file.serialize((row, op.word(), at_us, (wait != Wait::FOR_EVER).then(|| at_us + wait.0), outcome))?;
        }
        Ok(file.flush()?)
    }

    pub fn new(workload: Workload, patience: Duration) -> Self {
        let (begun, under_way, credits_due, ended, credits) = Default::default();
        Self { accounts: named(&workload), workload, patience, begun, under_way, credits_due, ended, credits }
    }

    pub fn have_ended(&self) -> bool {
        self.begun == self.workload.rows.len() && self.under_way.is_empty()
    }

    pub fn await_credits(&self) -> bool {
        self.credits_due.values().any(|due| !due.is_empty())
    }

    /// The taps of the credits that have not landed.
    pub fn lost_credits(&self) -> impl Iterator<Item = Moment> {
        self.credits_due.values().flat_map(BTreeMap::values).map(|&(_, row)| self.tapped(row))
    }

    pub fn stop(&mut self) {
        self.workload.rows.truncate(self.begun);
    }

    fn tapped(&self, row: usize) -> Moment {
        LOAD_BEGINS + Duration::from_micros(self.workload.rows[row].at_us)
    }

    fn number(&self, account: Account) -> usize {
        self.accounts.binary_search(&account).expect("the workload names it")
    }
}

impl World {
    pub(super) fn begin_taps(&mut self) {
        self.agenda.after(ms(500), |world| {
            for gate in 0..world.gates.len() {
                for shard in 0..world.mix.shards {
                    let warm_up = Operation::Read(Subject::Counts(ShardId(shard as u16)), ReadToken::default());
                    world.operate(gate, warm_up, ms(1500));
                }
            }
        });
        self.tap_on_schedule();
        self.keep_timing_credits();
    }

    fn tap_on_schedule(&mut self) {
        let now = self.now();
        while let taps = &mut self.timed().taps
            && taps.begun < taps.workload.rows.len()
        {
            let (row, due) = (taps.begun, taps.tapped(taps.begun));
            if due > now {
                return self.agenda.after(due.since(now), Self::tap_on_schedule);
            }
            taps.begun += 1;
            self.begin_row(row);
        }
    }

    fn begin_row(&mut self, number: usize) {
        let (taps, cast) = (&self.timed.as_ref().expect("the run is timed").taps, &self.cast);
        let (workload, patience) = (&taps.workload, taps.patience);
        let (row, address) = (workload.rows[number], |account| cast.address(taps.number(account)));
        let (rider, start) = (taps.number(row.from), Time(self.calendar.0 + LOAD_BEGINS.0));
        let signing = Signing { workload, network: cast.genesis.network, salt: 0, start, address };
        let (wish, operation) = match workload.rows[row.original as usize].op {
            Op::Read => {
                let (account, token) = (address(row.to), self.riders.tokens[rider].clone());
                (Wish::Read(account), Operation::Read(Subject::Account(account), token))
            }
            Op::Pay => {
                let signed = signing.transfer(row.original, cast.address(rider)).sign(&cast.accounts[rider].0);
                (Wish::Pay(Box::new(signed.clone())), Operation::Pay(signed))
            }
            _ => {
                let signed = Arc::new(signing.operation(row.original));
                (Wish::Submit(signed.clone()), Operation::Submit(signed))
            }
        };
        let (errand, gate) = (Errand { rider, wish }, self.rng.usize(..self.gates.len()));
        self.checks.observe(Seen::Asked(number as u64, &errand));
        let op = self.operate(gate, operation, patience);
        self.timed().taps.under_way.insert((gate, op), (number, errand));
    }

    /// A gateway checks one signature after another, and an answer waits for those before it.
    pub fn charge_gate(&mut self, gate: usize, checks_before: u64) {
        let (now, checks) = (self.now(), self.verifier.checks() - checks_before);
        self.counts().into_iter().for_each(|counts| counts.gateway_checks += checks);
        let busy_until = &mut self.gates[gate].busy_until;
        *busy_until = now.max(*busy_until) + SIGNATURE_CHECK * checks as u32;
    }

    pub fn time_answer(&mut self, gate: usize, op: OpId, done: Done) {
        let now = self.now().max(self.gates[gate].busy_until);
        // Otherwise it was a warm-up.
        let Some((row, errand)) = self.timed().taps.under_way.remove(&(gate, op)) else { return };
        self.checks.observe(Seen::Answered(row as u64, &errand, &done));
        let token = &mut self.riders.tokens[errand.rider];
        let (mut outcome, receipt) = (word(heard(&done)).as_str(), heard(&done).receipt());
        observe(token, &done);
        if let Done::Read(Ok(read)) = &done {
            token.merge(&read.token);
            outcome = "read";
        }
        if outcome == "unknown" {
            self.trace.answer(now, Party::Gate(gate), &errand, &done);
        }
        let fate = receipt.and_then(|(first, _)| self.checks.truth.books.fate(&first.id)).copied();
        let taps = &mut self.timed().taps;
        let (op, tapped) = (taps.workload.rows[row].op, taps.tapped(row));
        if let Some(fate) = fate.filter(|fate| op.signs() && fate.outcome == "paid") {
            match fate.credit {
                Some((to, place)) => {
                    taps.credits_due.entry((fate.position.shard, to)).or_default().insert(place, (now, row));
                }
                None => taps.credits.push((tapped, Wait(0))),
            }
        }
        taps.ended.push(Ended {
            row,
            op,
            tapped,
            wait: if outcome == "unknown" { Wait::FOR_EVER } else { Wait(now.0 - tapped.0) },
            took: Wait(now.0 - tapped.0),
            outcome,
            is_fast: receipt.is_some_and(|(_, it)| it.certified.certificate.strength() == Some(Strength::Fast)),
        });
    }

    fn keep_timing_credits(&mut self) {
        let (now, books) = (self.now(), &self.checks.truth.books);
        let taps = &mut self.timed.as_mut().expect("the run is timed").taps;
        let landed = taps
            .credits_due
            .iter_mut()
            .flat_map(|(&(from, to), due)| due.extract_if(..books.stream(from, to).landed.len() as u64, |_, _| true));
        for (_, (receipted, row)) in Vec::from_iter(landed) {
            taps.credits.push((taps.tapped(row), Wait(now.0.saturating_sub(receipted.0))));
        }
        self.agenda.after(LOOK_EVERY, Self::keep_timing_credits);
    }
}
