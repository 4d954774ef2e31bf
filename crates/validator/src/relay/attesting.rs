//! X2: a slice leaves only once five validators have attested its header. Whoever has slices to send asks the others
//! itself, so no leader stands between them, and the five honest ones are enough.

use crate::Output;
use crate::outbox::Outbox;
use chain::Chain;
use consensus::Replica;
use protocol::wire::{PeerMessage, Relay};
use protocol::{
    Attestation, Check, Committee, Hash, Height, Moment, PREVIEW_QUORUM, PublicKey, QUORUM, SEATS, Seat, SecretKey,
    Signature, Slice, Verifier,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// While this many headers wait for signatures, no slice is made of another.
const MAX_ROUNDS: usize = 32;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// Its slices are then lost, as they might be on a link (X3).
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Attesting {
    /// Those that lack signatures, and the tip's.
    rounds: BTreeMap<Height, Round>,
    /// When we last asked about a new header.
    pub began_at: Moment,
    /// What each member has asked of us, until we have a final block at that height.
    asked: BTreeMap<PublicKey, Vec<Attestation>>,
    /// Whether the last turn left the answers to the next.
    has_put_off: bool,
}

/// The gathering of signatures for one header.
struct Round {
    attestation: Attestation,
    /// The hash of the keys that are to sign.
    signers: Hash,
    answers: [Answer; SEATS],
    /// X5: the first answer of the standby for a key that is set aside.
    standby: Option<(PublicKey, Answer)>,
    waiting: Vec<(PublicKey, Slice)>,
    /// X5: how many of those have been sent with the signature of a key that is set aside, for want of another.
    sent_anyway: usize,
    /// X5: how many have had their chance to go as a preview.
    previewed: usize,
    /// When we first asked, and when last.
    asked_at: Option<(Moment, Moment)>,
}

#[derive(Clone, Copy)]
enum Answer {
    None,
    Unchecked(Signature),
    Good(Signature),
    Bad,
}

impl Attesting {
    /// Whether a slice of the tip would need no new round.
    pub fn covers_tip(&self, chain: &Chain) -> bool {
        self.rounds.contains_key(&chain.tip().id().height)
    }

    pub fn has_room(&self, chain: &Chain) -> bool {
        self.rounds.len() < MAX_ROUNDS || self.covers_tip(chain)
    }

    pub fn waiting_for(&self, receiver: PublicKey) -> usize {
        self.rounds.values().flat_map(|round| &round.waiting).filter(|(to, _)| *to == receiver).count()
    }

    /// Sends a slice of the tip, as soon as it is attested.
    pub fn send(&mut self, to: PublicKey, slice: Slice, chain: &Chain) {
        let round = self.rounds.entry(slice.source.header.height).or_insert_with(|| Round {
            attestation: slice.source.attestation(),
            signers: attesters(chain).signers(),
            answers: [Answer::None; SEATS],
            standby: None,
            waiting: Vec::new(),
            sent_anyway: 0,
            previewed: 0,
            asked_at: None,
        });
        round.waiting.push((to, slice));
    }

    pub fn on_request(&mut self, from: PublicKey, attestation: Attestation) {
        let asked = self.asked.entry(from).or_default();
        if asked.len() < MAX_ROUNDS && !asked.contains(&attestation) {
            asked.push(attestation);
        }
    }

    pub fn on_answer(&mut self, from: PublicKey, attestation: Attestation, signature: Signature, chain: &Chain) {
        let round = self.rounds.get_mut(&attestation.block.height).filter(|it| it.attestation == attestation);
        let Some(round) = round else { return };
        if let Some(seat) = attesters(chain).seat_of(&from) {
            if let answer @ Answer::None = &mut round.answers[seat.index()] {
                *answer = Answer::Unchecked(signature);
            }
        } else if standby(chain) == Some(from) {
            round.standby.get_or_insert((from, Answer::Unchecked(signature)));
        }
    }

    /// Asks, and sends the slices that are attested. Says whether it has asked about a new header.
    pub fn advance(
        &mut self,
        replica: &Replica,
        chain: &Chain,
        (key, verifier): (&SecretKey, &dyn Verifier),
        now: Moment,
        out: &mut Outbox,
    ) -> bool {
        if self.rounds.values().all(|round| round.waiting.is_empty()) {
            return false;
        }
        let (committee, mut has_begun) = (attesters(chain), false);
        let (signers, aside) = (committee.signers(), chain.set_aside().and_then(|it| committee.seat_of(&it.leaving)));
        self.rounds.retain(|&height, round| {
            if round.signers != signers {
                return false;
            }
            if let Some(us) = committee.seat_of(&key.public())
                && let answer @ Answer::None = &mut round.answers[us.index()]
            {
                *answer = sign(round.attestation, replica, chain, key).map_or(Answer::None, Answer::Good);
            }
            let (mut signatures, mut seconder) = (round.quorum(QUORUM, committee, aside, verifier), None);
            // X5: beside two faults it takes the key that is set aside. Those who have heard of that need its standby too.
            let needs_key = signatures.is_none()
                && aside.is_some()
                && round.asked_at.is_some_and(|(first, _)| now.since(first) >= ASK_AGAIN_AFTER);
            if needs_key {
                signatures = round.quorum(QUORUM, committee, None, verifier);
                seconder = round.standbys_attestation(committee, verifier);
            }
            match signatures {
                Some(signatures) if needs_key && seconder.is_none() => {
                    let unsent = &round.waiting[round.sent_anyway..];
                    unsent.iter().for_each(|it| dispatch(it.clone(), &signatures, None, out));
                    round.sent_anyway = round.waiting.len();
                }
                Some(signatures) => {
                    round.waiting.drain(..).for_each(|it| dispatch(it, &signatures, seconder, out));
                    (round.sent_anyway, round.previewed) = (0, 0);
                    return height == chain.tip().id().height;
                }
                None if needs_key && chain.governance().is_some() => round.send_previews(committee, verifier, out),
                None => {}
            }
            has_begun |= round.asked_at.is_none();
            round.ask(committee, standby(chain).filter(|_| needs_key), key.public(), now, out)
        });
        if has_begun {
            self.began_at = now;
        }
        has_begun
    }

    /// If a ballot of ours waits for the disk, the answers wait one turn, which the sync will bring, to share its packet.
    pub fn answer(&mut self, replica: &Replica, chain: &Chain, key: &SecretKey, ballot_waits: bool, out: &mut Outbox) {
        self.has_put_off = ballot_waits && !self.has_put_off && !self.asked.is_empty();
        if self.has_put_off {
            return;
        }
        self.asked.retain(|&asker, asked| {
            asked.retain(|&attestation| {
                if let Some(signature) = sign(attestation, replica, chain, key) {
                    out.send(asker, PeerMessage::Relay(Relay::Attested(attestation, signature)));
                }
                attestation.block.height > chain.tip().id().height
            });
            !asked.is_empty() && attesters(chain).seat_of(&asker).is_some()
        });
    }
}

impl Round {
    /// Signatures are verified together, and only when there are enough to matter.
    fn quorum(
        &mut self,
        needed: usize,
        committee: &Committee,
        without: Option<Seat>,
        verifier: &dyn Verifier,
    ) -> Option<Vec<(Seat, Signature)>> {
        loop {
            let good = self.signatures(without, |answer| if let Answer::Good(it) = answer { Some(it) } else { None });
            let mut next =
                self.signatures(without, |answer| if let Answer::Unchecked(it) = answer { Some(it) } else { None });
            if good.len() >= needed || good.len() + next.len() < needed {
                return (good.len() >= needed).then_some(good);
            }
            next.truncate(needed - good.len());
            let digest = self.attestation.digest(&committee.scope);
            let checks: Vec<_> =
                next.iter().map(|&(seat, signature)| Check { key: committee.key(seat), digest, signature }).collect();
            for ((seat, signature), valid) in next.into_iter().zip(verifier.each_valid(&checks)) {
                self.answers[seat.index()] = if valid { Answer::Good(signature) } else { Answer::Bad };
            }
        }
    }

    /// X5: the fifth attestation may have to come from the seat that waits for these orders.
    fn send_previews(&mut self, committee: &Committee, verifier: &dyn Verifier, out: &mut Outbox) {
        let Some(signatures) = self.quorum(PREVIEW_QUORUM, committee, None, verifier) else { return };
        for (to, slice) in self.waiting[self.previewed..].iter().filter(|(_, it)| it.previewed().is_some()) {
            let mut slice = Box::new(slice.clone());
            slice.source.signatures = signatures.clone();
            out.send(*to, PeerMessage::Relay(Relay::Preview(slice)));
        }
        self.previewed = self.waiting.len();
    }

    fn standbys_attestation(
        &mut self,
        committee: &Committee,
        verifier: &dyn Verifier,
    ) -> Option<(PublicKey, Signature)> {
        let (key, answer) = self.standby.as_mut()?;
        if let Answer::Unchecked(signature) = *answer {
            let check = Check { key: *key, digest: self.attestation.digest(&committee.scope), signature };
            *answer = if verifier.all_valid(&[check]) { Answer::Good(signature) } else { Answer::Bad };
        }
        if let Answer::Good(signature) = *answer { Some((*key, signature)) } else { None }
    }

    fn signatures(&self, without: Option<Seat>, pick: impl Fn(Answer) -> Option<Signature>) -> Vec<(Seat, Signature)> {
        let answers = Seat::all().zip(self.answers).filter(|&(seat, _)| Some(seat) != without);
        answers.filter_map(|(seat, answer)| Some((seat, pick(answer)?))).collect()
    }

    /// Asks those who have not answered, if that is due (L4). Says whether the round goes on.
    fn ask(
        &mut self,
        committee: &Committee,
        standby: Option<PublicKey>,
        us: PublicKey,
        now: Moment,
        out: &mut Outbox,
    ) -> bool {
        if self.asked_at.is_some_and(|(_, last)| now.since(last) < ASK_AGAIN_AFTER) {
            return true;
        }
        let first = self.asked_at.map_or(now, |(first, _)| first);
        self.asked_at = Some((first, now));
        let silent = Seat::all().filter(|seat| matches!(self.answers[seat.index()], Answer::None));
        let request = PeerMessage::Relay(Relay::WantAttested(self.attestation));
        let asked = silent.map(|seat| committee.key(seat)).chain(standby.filter(|_| self.standby.is_none()));
        out.push(Output::Send(asked.filter(|&key| key != us).collect(), request));
        now.since(first) < GIVE_UP_AFTER
    }
}

fn dispatch(
    (to, mut slice): (PublicKey, Slice),
    signatures: &[(Seat, Signature)],
    standby: Option<(PublicKey, Signature)>,
    out: &mut Outbox,
) {
    (slice.source.signatures, slice.source.standby) = (signatures.to_vec(), standby);
    out.send(to, PeerMessage::Relay(Relay::Slice(Box::new(slice))));
}

/// The rule itself: we sign only for a block of our own final log, and only once our peers have borne that log out (R1).
/// A standby takes no part in agreement yet. Its signature only ever comes on top of five others (X5).
fn sign(attestation: Attestation, replica: &Replica, chain: &Chain, key: &SecretKey) -> Option<Signature> {
    let (Attestation { block, reached }, voting) = (attestation, replica.voting());
    let may_sign =
        replica.is_active() && reached <= (voting.epoch(), voting.view()) || standby(chain) == Some(key.public());
    (may_sign && chain.final_hash(block.height) == Some(block.hash))
        .then(|| key.sign(&attestation.digest(&attesters(chain).scope)))
}

/// X5: the standby for a key that is set aside, until that key has left.
fn standby(chain: &Chain) -> Option<PublicKey> {
    chain.set_aside().filter(|it| attesters(chain).seat_of(&it.leaving).is_some()).map(|it| it.standby)
}

/// The committee that sits after the tip.
pub fn attesters(chain: &Chain) -> &Committee {
    chain.tip().peer_committee(chain.shard()).expect("a shard knows its own committee")
}
