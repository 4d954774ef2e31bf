//! Every balance that a read or the closing audit was shown, with its authorizations, lined up for the replay to pass by.

use super::Tally;
use super::logs::FinalLog;
use crate::record::{Part, Record, Seen, Subject, Testimony};
use anyhow::{Result, bail, ensure};
use protocol::{Address, Amount, Hash, Height, ShardId};
use rayon::prelude::*;
use std::collections::HashMap;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Source {
    Read { row: u64 },
    Audit,
}

pub struct Claim {
    pub source: Source,
    pub account: Address,
    pub height: Height,
    pub shown: Amount,
    /// The digest of the authorizations that were shown, if any were.
    pub records: Option<Hash>,
    pub replayed: Replayed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Replayed {
    /// The log ends below the claim's height, which the check of its anchor reports.
    NotReached,
    NotHeld,
    Held {
        balance: Amount,
        has_those_records: bool,
    },
}

impl Claim {
    fn new(source: Source, account: Address, seen: &Seen) -> Self {
        Self {
            source,
            account,
            height: seen.height,
            shown: seen.balance,
            records: None,
            replayed: Replayed::NotReached,
        }
    }

    /// How it differs from the replay, if it does.
    pub fn difference(&self, shard: ShardId) -> Option<String> {
        let shown = || format!("shard {shard} showed {} for {:?} at height {}", self.shown, self.account, self.height);
        match self.replayed {
            Replayed::NotHeld => Some(format!("{}, and did not hold that account", shown())),
            Replayed::Held { balance, .. } if balance != self.shown => {
                Some(format!("{}; the replay has {balance}", shown()))
            }
            Replayed::Held { has_those_records: false, .. } => {
                Some(format!("{}, with other authorizations than the replay has", shown()))
            }
            Replayed::Held { .. } | Replayed::NotReached => None,
        }
    }
}

/// Each shard's claims, by height. Fails if requests are missing, or a log stops short of the audit.
pub fn gather(record: &Record, logs: &[FinalLog], tally: &mut Tally) -> Result<Vec<Vec<Claim>>> {
    let mut claims: Vec<Vec<Claim>> = logs.iter().map(|_| Vec::new()).collect();
    let mut records = HashMap::new();
    for (number, part) in record.parts.iter().enumerate() {
        part.testimony(|testimony| {
            if let Testimony::Authorizations { read, account, digest } = testimony {
                records.insert((read.map_or(Source::Audit, |row| Source::Read { row }), account), digest);
            }
        })?;
        let read_lane = |lane| {
            let (mut requests, mut receipts, mut reads) = (0, 0, Vec::new());
            part.requests(lane, |request| {
                requests += 1;
                match request.subject {
                    Subject::Read { account, seen: Some(seen) } => reads.push((request.exchange.row, account, seen)),
                    Subject::Pay { heard, .. } if heard.receipt().is_some() => receipts += 1,
                    Subject::Read { .. } | Subject::Pay { .. } => {}
                }
            })?;
            Ok((requests, receipts, reads))
        };
        let mut recorded = 0;
        for (requests, receipts, reads) in
            (0..Part::LANES).into_par_iter().map(read_lane).collect::<Result<Vec<_>>>()?
        {
            recorded += requests;
            tally.receipts += receipts;
            tally.reads += reads.len() as u64;
            for (row, account, seen) in reads {
                // A shard that does not exist has no committee, so the check of the anchor reports it.
                if let Some(claims) = claims.get_mut(seen.shard.slot()) {
                    claims.push(Claim::new(Source::Read { row }, account, &seen));
                }
            }
        }
        let made = part.requests_made();
        ensure!(recorded == made, "part {number} holds {recorded} requests, of {made} that were made");
        tally.requests += recorded;

        let mut uncovered = None;
        part.audit(|closing| {
            let seen = closing.seen;
            match logs.get(seen.shard.slot()).filter(|log| seen.height <= log.tip()) {
                Some(_) => claims[seen.shard.slot()].push(Claim::new(Source::Audit, closing.account, &seen)),
                None => uncovered = Some(seen),
            }
            tally.closing_balances += 1;
        })?;
        if let Some(Seen { shard, height, .. }) = uncovered {
            bail!("shard {shard} was audited at height {height}, and its log is not copied that far");
        }
    }
    ensure!(tally.closing_balances > 0, "it has no closing audit");
    claims.par_iter_mut().flatten().for_each(|it| it.records = records.get(&(it.source, it.account)).copied());
    claims.par_iter_mut().for_each(|claims| claims.sort_unstable_by_key(|claim| claim.height));
    Ok(claims)
}
