//! Loading a disk takes seconds of a processor. On a crowded machine, and only while the validator's shard gets on
//! without it, the loading rests now and then, so that other shards' fares do not wait. See `journal/decisions/catching-up.md`.
//!
//! The rests are spent listening to the shard. Whatever is heard there bears only on their length.

use crate::clock::Clock;
use crate::crowding::CrowdingMeter;
use net::{Event, Links, Remote};
use protocol::wire::{ConsensusMessage, Heartbeat, PeerMessage};
use protocol::{Committee, Moment, PublicKey, QUORUM, SecretKey, codec};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::runtime::Runtime;
use validator::Restraint;

const WORK_BETWEEN_RESTS: Duration = Duration::from_millis(15);
/// Enough for a small disk, which is then loaded without asking anybody.
const FIRST_WORK: Duration = Duration::from_millis(30);
const MAX_REST: Duration = Duration::from_millis(250);
/// After this long the rests shrink, so that even a long log on a full machine is loaded in the end.
const FULL_RESTS_FOR: Duration = Duration::from_secs(10);
/// Peers tell where they stand once a second.
const HEARD_FOR: Duration = Duration::from_millis(1500);
const GREETING_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Breather<'a> {
    runtime: &'a Runtime,
    key: &'a SecretKey,
    /// As in the genesis. If too many of those have been replaced, we do not rest.
    committee: Option<&'a Committee>,
    links: Option<Links>,
    /// When each peer last said that it takes part in agreement.
    active_at: BTreeMap<PublicKey, Moment>,
    clock: Clock,
    crowding: CrowdingMeter,
    restraint: Restraint,
    rest_due: Moment,
    greeting_due: Moment,
}

impl<'a> Breather<'a> {
    pub fn new(runtime: &'a Runtime, key: &'a SecretKey, committee: Option<&'a Committee>) -> Self {
        let clock = Clock::start();
        let (crowding, rest_due) = (CrowdingMeter::start(clock.moment()), clock.moment() + FIRST_WORK);
        let (links, active_at, greeting_due) = Default::default();
        Self {
            runtime,
            key,
            committee,
            links,
            active_at,
            clock,
            crowding,
            restraint: Restraint::FULL,
            rest_due,
            greeting_due,
        }
    }

    /// To be called between small pieces of work.
    pub fn breathe(&mut self) {
        let now = self.clock.moment();
        let Some(committee) = self.committee.filter(|_| now >= self.rest_due) else { return };
        let patience = FULL_RESTS_FOR.div_duration_f64(now.since(Moment(0))).min(1.0);
        let rest = self.restraint.rest(MAX_REST.mul_f64(patience));
        let is_spared = self.runtime.block_on(self.listen(committee, rest));

        let now = self.clock.moment();
        self.crowding.read_if_due(now).inspect(|&crowding| self.restraint.adjust(crowding));
        self.rest_due = now + WORK_BETWEEN_RESTS;
        if !is_spared || self.restraint.is_none() || !self.crowding.can_measure() {
            (self.committee, self.links) = (None, None);
        }
    }

    /// Says whether the shard has a quorum without us, and is content with its leader.
    async fn listen(&mut self, committee: &Committee, rest: Duration) -> bool {
        let links = self.links.get_or_insert_with(|| {
            let mut links = Links::validator_that_only_dials(self.key, committee.scope.network);
            links.set_roster(&committee.members, &[]);
            links
        });
        if self.clock.moment() >= self.greeting_due {
            self.greeting_due = self.clock.moment() + GREETING_INTERVAL;
            let frame = codec::encode(&greeting(self.clock.moment()));
            committee.members.iter().for_each(|member| _ = links.send(Remote::Validator(member.key), &frame));
        }
        let mut suspects = Vec::new();
        let hear = async {
            loop {
                links.ready().await;
                links.receive(|event| {
                    let Event::Frame(Remote::Validator(peer), bytes) = event else { return Ok(()) };
                    match codec::decode(bytes)? {
                        PeerMessage::Consensus(ConsensusMessage::Heartbeat(heartbeat)) if heartbeat.active => {
                            self.active_at.insert(peer, self.clock.moment());
                        }
                        PeerMessage::Consensus(ConsensusMessage::Suspect(_)) if !suspects.contains(&peer) => {
                            suspects.push(peer)
                        }
                        _ => {}
                    }
                    Ok(())
                });
            }
        };
        let _ = tokio::time::timeout(rest, hear).await;
        let now = self.clock.moment();
        let content = |(peer, at): &(&PublicKey, &Moment)| now.since(**at) < HEARD_FOR && !suspects.contains(peer);
        self.active_at.iter().filter(content).count() >= QUORUM
    }
}

/// G4: says that we are on our way, and no more.
fn greeting(sent_at: Moment) -> PeerMessage {
    let (epoch, view, final_height) = Default::default();
    let heartbeat =
        Heartbeat { epoch, view, final_height, active: false, proposal: None, sent_at, echo: None, ballot_ms: 0 };
    PeerMessage::Consensus(ConsensusMessage::Heartbeat(heartbeat))
}
