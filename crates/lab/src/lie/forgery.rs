//! Things that several tactics forge.

use super::Stage;
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{
    AttestedHeader, Certificate, Domain, Entry, FinalHeader, Hash, Header, Kind, QUORUM, Rejoin, Report, SEATS, Seat,
    Signature, Statement, Suspect, View, WINDOW,
};

/// The best that one key can do towards making `header` look final.
pub fn final_header(header: Header, stage: &mut Stage) -> FinalHeader {
    let (kind, count) = if stage.rng.bool() { (Kind::Vote, SEATS) } else { (Kind::Commit, QUORUM) };
    let statement = Statement { kind, epoch: header.epoch, view: View(0), block: header.id() };
    let signatures = quorum_of_one(stage.sign(statement).signature, count, stage);
    FinalHeader { header, certificate: Certificate { statement, signatures } }
}

/// The same, for a slice.
pub fn attested_header(header: Header, stage: &mut Stage) -> AttestedHeader {
    let mut attested = AttestedHeader { header, view: View(0), signatures: Vec::new(), standby: None };
    let signature = stage.key.sign(&attested.attestation().digest(&stage.committee().scope));
    attested.signatures = quorum_of_one(signature, QUORUM, stage);
    attested
}

fn quorum_of_one(signature: Signature, count: usize, stage: &mut Stage) -> Vec<(Seat, Signature)> {
    let ours = stage.validator.replica().seat().unwrap_or_default();
    match stage.rng.u8(..4) {
        0 => vec![(ours, signature); count],
        1 => vec![(ours, signature)],
        _ => Seat::all().take(count).map(|seat| (seat, signature)).collect(),
    }
}

/// A valid report that hides what we hold, or lists blocks that we should not have voted for. `rival` gives the child
/// of a block that the start should step to instead.
pub fn report(honest: &Report, rival: impl Fn(&Hash) -> Option<Hash>, stage: &mut Stage) -> Report {
    let mut report = honest.clone();
    let claim = &mut report.claim;
    let branch = |child: &dyn Fn(&Hash) -> Option<Hash>| {
        std::iter::successors(child(&honest.claim.lock.hash), child).take(WINDOW).collect()
    };
    match stage.rng.u8(..6) {
        0 | 1 => {
            (report.lock, claim.lock_view, claim.lock, claim.tail) = (None, View(0), stage.chain().origin(), vec![])
        }
        // Both liars invent the same blocks, so only one more backer is lacking.
        2 => claim.tail = branch(&|parent| Some(Hash::of(Domain::Derived, parent))),
        _ => claim.tail = branch(&rival),
    }
    report.signature = stage.key.sign(&report.claim.digest(&stage.committee().scope));
    report
}

/// Two liars who always suspect an honest leader need only one honest validator's doubt to depose it (L2).
pub fn suspect_honest_leader(stage: &mut Stage) {
    if !stage.is_ours(&stage.leader()) {
        let suspect = Suspect::sign(stage.committee(), stage.leadership().view, &stage.key);
        stage.tell(stage.honest(), ConsensusMessage::Suspect(suspect));
    }
}

/// Ends the epoch for no reason, as any member may (R3).
pub fn needless_rejoin(stage: &mut Stage) {
    let Some(seat) = stage.validator.replica().seat() else { return };
    let nonce = stage.rejoin_nonce();
    let message = PeerMessage::Forward(vec![Entry::Rejoin(Rejoin::sign(stage.committee(), seat, nonce, &stage.key))]);
    if stage.validator.replica().is_leader() {
        stage.whisper(message)
    } else {
        stage.send(vec![stage.leader()], message)
    }
}
