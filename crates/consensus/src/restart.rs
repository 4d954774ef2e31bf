//! R1: a validator cannot tell by itself that its disk is old, so it asks what its peers have seen it sign.

use crate::{Mark, Marks};
use protocol::wire::RollAnswer;
use protocol::{
    BlockId, Certificate, Check, Committee, Height, Kind, PublicKey, QUORUM, Report, ReportClaim, SEATS, Scope, Seat,
    Signature, SignedStatement, Verifier, WEAK_QUORUM,
};
use std::collections::BTreeMap;

/// The highest of each kind that we have seen each seat sign, directly or in a certificate.
#[derive(Default)]
pub struct Witness([Seen; SEATS]);

#[derive(Default)]
struct Seen {
    ballots: BTreeMap<Kind, SignedStatement>,
    report: Option<(ReportClaim, Signature)>,
}

impl Witness {
    pub fn saw_ballot(&mut self, seat: Seat, ballot: SignedStatement) {
        let seen = self.0[seat.index()].ballots.entry(ballot.statement.kind).or_insert(ballot);
        if Mark::of(&ballot.statement) > Mark::of(&seen.statement) {
            *seen = ballot;
        }
    }

    pub fn saw_certificate(&mut self, certificate: &Certificate) {
        for &(seat, signature) in &certificate.signatures {
            self.saw_ballot(seat, SignedStatement { statement: certificate.statement, signature });
        }
    }

    pub fn saw_report(&mut self, report: &Report) {
        let seen = &mut self.0[report.seat.index()].report;
        if seen.as_ref().is_none_or(|(claim, _)| Mark::of_report(claim) < Mark::of_report(&report.claim)) {
            *seen = Some((report.claim.clone(), report.signature));
        }
        report.lock.iter().for_each(|lock| self.saw_certificate(lock));
    }

    pub fn forget(&mut self, seat: Seat) {
        self.0[seat.index()] = Seen::default();
    }

    pub fn seen_of(&self, seat: Seat) -> (Vec<SignedStatement>, Option<(ReportClaim, Signature)>) {
        let seen = &self.0[seat.index()];
        (seen.ballots.values().copied().collect(), seen.report.clone())
    }
}

/// What a peer has seen from our key, and our disk does not show.
pub enum Forgotten {
    /// A ballot or a report, so the disk is old.
    Signature,
    /// R10: the key has started from another folder, and may have signed there.
    Arrival,
}

pub struct RollCall {
    nonce: [u8; 16],
    /// The marks on the disk as we found it.
    found: Marks,
    /// Each answering peer's final height.
    answers: BTreeMap<PublicKey, Height>,
    /// The locks and final blocks of the answers.
    named: Vec<BlockId>,
}

impl RollCall {
    pub fn new(nonce: [u8; 16], found: Marks) -> Self {
        Self { nonce, found, answers: BTreeMap::new(), named: Vec::new() }
    }

    pub fn begin_again(&mut self) {
        *self = Self::new(u128::from_le_bytes(self.nonce).wrapping_add(1).to_le_bytes(), self.found);
    }

    pub fn named(&self) -> &[BlockId] {
        &self.named
    }

    pub fn highest_final(&self) -> Height {
        self.answers.values().copied().max().unwrap_or_default()
    }

    pub fn nonce(&self) -> [u8; 16] {
        self.nonce
    }

    pub fn has_answered(&self, key: &PublicKey) -> bool {
        self.answers.contains_key(key)
    }

    /// Counts an answer, and says what it proves against the disk.
    pub fn hear(
        &mut self,
        from: PublicKey,
        answer: &RollAnswer,
        us: (Scope, PublicKey),
        verifier: &dyn Verifier,
    ) -> Option<Forgotten> {
        let (scope, key) = us;
        if answer.nonce != self.nonce || self.answers.insert(from, answer.final_height).is_some() {
            return None;
        }
        self.named.extend(answer.certificates.iter().take(2).map(|certificate| certificate.block()));
        let above = |ballot: &&SignedStatement| match ballot.statement.kind {
            Kind::Vote => Some(Mark::of(&ballot.statement)) > self.found.vote,
            Kind::Open => Some(Mark::of(&ballot.statement)) > self.found.open,
            Kind::Commit => Some(Mark::of(&ballot.statement)) > self.found.commit,
            // Proposals are not synced, so a liar could replay one to silence us.
            Kind::Propose => false,
        };
        let is_ours = |check| verifier.all_valid(&[check]);
        if answer.ballots.iter().take(4).filter(above).any(|ballot| is_ours(ballot.check(&scope, key))) {
            return Some(Forgotten::Signature);
        }
        let (claim, signature) = answer.report.as_ref()?;
        let is_forgotten = Some(Mark::of_report(claim)) > self.found.report
            && is_ours(Check { key, digest: claim.digest(&scope), signature: *signature });
        is_forgotten.then_some(if claim.is_arrival() { Forgotten::Arrival } else { Forgotten::Signature })
    }

    /// R2: once four members have answered, a height that an honest one of them has reached.
    pub fn catch_up_target(&self, committee: &Committee) -> Option<Height> {
        let mut heights: Vec<_> = committee.members.iter().filter_map(|member| self.answers.get(&member.key)).collect();
        heights.sort_unstable_by(|a, b| b.cmp(a));
        (heights.len() >= QUORUM - 1).then(|| *heights[WEAK_QUORUM - 1])
    }
}
