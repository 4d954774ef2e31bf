//! Says true things, but not to everyone, and some of them much too late. As leader it can show a client a
//! receipt whose certificate no honest validator has seen. It feeds those who are behind one block at a time, and asks
//! another shard for slices without end, only to keep them from its own.

use super::{Stage, Tactic, forgery};
use protocol::wire::{CatchUp, ConsensusMessage, FinalRun, PeerMessage, Relay, Reply};
use protocol::{Certificate, Height, Kind, Moment, PublicKey, ShardId};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use validator::{Input, Output};

const MAX_HOARDED: usize = 32;
const MAX_CERTIFICATES: usize = 4096;
/// Just soon enough to count as an answer.
const DRIP_DELAY: Duration = Duration::from_millis(600);

#[derive(Default)]
pub struct Withhold {
    /// The honest members who get each kind of message, for now.
    proposals_to: Vec<PublicKey>,
    locks_to: Vec<PublicKey>,
    finality_to: Vec<PublicKey>,
    answers_clients: bool,
    votes: bool,
    redraw_due: Moment,
    hoard: VecDeque<Certificate>,
    release_due: Moment,
    /// Final certificates by height, with which to cut runs short.
    certificates: BTreeMap<Height, Certificate>,
    drips: VecDeque<(Moment, Output)>,
    pester_due: Moment,
}

impl Tactic for Withhold {
    fn hear(&mut self, input: Input, stage: &mut Stage) -> Option<Input> {
        if let Some(tip) = stage.chain().final_header() {
            self.certificates.entry(tip.header.height).or_insert_with(|| tip.certificate.clone());
            if self.certificates.len() > MAX_CERTIFICATES {
                self.certificates.pop_first();
            }
        }
        Some(input)
    }

    fn say(&mut self, mut output: Output, stage: &mut Stage) -> Option<Output> {
        let (to, message) = match &mut output {
            Output::Send(to, message) => (to, message),
            Output::Reply(_, Reply::Settled { .. } | Reply::Proposed { .. } | Reply::Reading { .. })
                if !self.answers_clients =>
            {
                return None;
            }
            // Only the validators, or only the clients, can then count seven votes.
            Output::Reply(_, Reply::Ballot(_)) if self.votes || !self.answers_clients => return None,
            _ => return Some(output),
        };
        let favoured: &[PublicKey] = match message {
            PeerMessage::Membership(_) => return Some(output),
            PeerMessage::Consensus(message) => match message {
                ConsensusMessage::Proposal(_) | ConsensusMessage::NewView(_) => &self.proposals_to,
                ConsensusMessage::Audience(_) => &self.locks_to,
                ConsensusMessage::Certificate(opened) if opened.statement.kind == Kind::Open => &self.proposals_to,
                ConsensusMessage::Certificate(certificate) => {
                    self.hoard.truncate(MAX_HOARDED - 1);
                    self.hoard.push_front(certificate.clone());
                    if certificate.is_final() { &self.finality_to } else { &self.locks_to }
                }
                ConsensusMessage::SignedStatement(_) if self.votes => return Some(output),
                ConsensusMessage::Heartbeat(heartbeat)
                    if stage.is_ours(&stage.leader()) || self.locks_to.is_empty() =>
                {
                    heartbeat.final_height = Height(0);
                    return Some(output);
                }
                ConsensusMessage::Heartbeat(_)
                | ConsensusMessage::Report(_)
                | ConsensusMessage::Suspect(_)
                | ConsensusMessage::RollCall { .. } => {
                    return Some(output);
                }
                _ => &[],
            },
            PeerMessage::CatchUp(CatchUp::Final(run)) if !stage.validator.replica().is_leader() => {
                self.shorten(run);
                self.drips.truncate(MAX_HOARDED);
                self.drips.push_back((stage.now.moment + DRIP_DELAY, output));
                return None;
            }
            PeerMessage::CatchUp(CatchUp::Final(_) | CatchUp::Branch(_) | CatchUp::Part(_)) => &self.finality_to,
            PeerMessage::CatchUp(_) => return Some(output),
            PeerMessage::Forward(_) | PeerMessage::Relay(_) | PeerMessage::Floor(_) => &[],
        };
        to.retain(|key| favoured.contains(key) || stage.is_ours(key));
        Some(output)
    }

    fn deadline(&self) -> Moment {
        self.pester_due
    }

    fn scheme(&mut self, stage: &mut Stage) {
        while let Some((_, drip)) = self.drips.pop_front_if(|(due, _)| *due <= stage.now.moment) {
            stage.outputs.push(drip);
        }
        if stage.every(Duration::from_millis(15), &mut self.pester_due) {
            pester_next_shard(stage);
        }
        if stage.every(Duration::from_secs(1), &mut self.redraw_due) {
            let mut some = |counts: &[usize]| {
                let count = counts[stage.rng.usize(..counts.len())];
                stage.some_honest(count)
            };
            (self.proposals_to, self.locks_to) = (some(&[3, 4, 4, 6, 6]), some(&[0, 0, 0, 1, 3, 6]));
            self.finality_to = some(&[0, 0, 0, 0, 1, 3]);
            (self.answers_clients, self.votes) = (!stage.one_in(4), stage.one_in(3));
        }
        if stage.every(Duration::from_millis(300), &mut self.release_due) {
            forgery::suspect_honest_leader(stage);
            // Once the view is over, a certificate from it reaches one validator in the middle of the next.
            let current = stage.leadership();
            let is_late = |it: &Certificate| (it.statement.epoch, it.statement.view) < (current.epoch, current.view);
            if let Some(late) = self.hoard.iter().rposition(is_late).and_then(|at| self.hoard.remove(at)) {
                let to = stage.some_honest(1);
                stage.tell(to, ConsensusMessage::Certificate(late));
            }
        }
    }
}

impl Withhold {
    fn shorten(&self, run: &mut FinalRun) {
        let certified =
            run.blocks.iter().enumerate().find_map(|(at, it)| Some((at, self.certificates.get(&it.header.height)?)));
        if let Some((at, certificate)) = certified {
            run.blocks.truncate(at + 1);
            run.certificate = certificate.clone();
        }
    }
}

/// Its validators may think that our shard has what they gave us, or have no time left for an honest asker.
fn pester_next_shard(stage: &mut Stage) {
    let chain = stage.chain();
    let next = ShardId(chain.shard().0.wrapping_add(1) % chain.genesis().openings.len() as u16);
    if let Some(committee) = chain.tip().peer_committee(next).filter(|_| next != chain.shard()) {
        let want = Relay::WantSlice { from: u64::MAX, known: committee.epoch };
        stage.send(committee.members.iter().map(|member| member.key).collect(), PeerMessage::Relay(want));
    }
}
