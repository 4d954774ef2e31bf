//! G5.

use crate::gate::{MERCHANTS, RIDERS, address, patient};
use crate::network::{A, B, Disk, Network, Setting, millis, secs, standby};
use governance::Refused;
use protocol::wire::{CatchUp, ConsensusMessage, Membership, PeerMessage, Proposal, ValidatorState};
use protocol::{Action, AlreadyChecked, Certificate, Entry, Epoch, Kind, PublicKey, Seat, SignedStatement, Statement};
use protocol::{Header, Strength, Transfer, View, codec, fixtures};
use ridgeline_client::SavedReceipt;
use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

fn rider_of_a(network: &Network) -> u64 {
    RIDERS.clone().find(|&rider| network.genesis.directory.shard_of(&address(rider)) == A).unwrap()
}

/// Destroys all of the shard's validators but these, and orders the rescue.
pub fn rescue(network: &mut Network, survivors: &[PublicKey]) -> u64 {
    let listed = network.state().directory().committee(A).unwrap().keys();
    network.kill(listed.into_iter().filter(|key| !survivors.contains(key)));
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.order(Action::Rescue { shard: A, survivors: survivors.to_vec() })
}

/// From now on only the leader, and so its client, learns what becomes final.
pub fn hide_certificates(network: &mut Network) {
    let leader = network.leader(A);
    network.meddle(move |from, _, message| {
        let tells = matches!(
            message,
            PeerMessage::Consensus(ConsensusMessage::Certificate(_))
                | PeerMessage::CatchUp(CatchUp::Final(_))
                | PeerMessage::Relay(_)
        );
        !(from == leader && tells)
    });
}

#[test]
fn a_fare_whose_fast_certificate_only_its_client_saw_is_still_there() {
    for survivors in [3, 4] {
        let mut network = Network::start(Setting::paused(2, 4));
        network.open_gates();
        network.audit();
        let survivors = network.committee(A).keys()[7 - survivors..].to_vec();
        hide_certificates(&mut network);
        let fare = network.tap(rider_of_a(&network), MERCHANTS.start);
        network.until("it is paid", |network| network.gate.fares[fare].answer.is_some());
        let receipt = network.gate.fares[fare].answer.clone().unwrap().0;
        assert_eq!(receipt.anchor.certified.certificate.strength(), Some(Strength::Fast));

        let decision = rescue(&mut network, &survivors);
        let height = receipt.settlement.position.height;
        assert!(survivors.iter().all(|&key| network.validator(key).unwrap().status().final_height < height));
        network.see_through(decision);
        assert_eq!(network.committee(A).epoch, Epoch(2));
        assert_eq!(network.foremost(A).chain().final_hash(height), Some(receipt.anchor.header().hash()));

        network.open_gates();
        let last = network.tap(rider_of_a(&network), MERCHANTS.start);
        network.audit();
        for receipt in [receipt, network.gate.fares[last].answer.clone().unwrap().0] {
            SavedReceipt::new(&receipt, network.gate.session.committees()).verify(&network.genesis).unwrap();
        }
        network.replace_session(patient());
        network.audit();
    }
}

#[test]
fn a_rescue_survives_power_cuts_of_everyone_at_every_step() {
    hit_a_rescue_at_every_step(true);
}

#[test]
fn a_rescue_survives_crashes_of_everyone_at_every_step() {
    hit_a_rescue_at_every_step(false);
}

fn hit_a_rescue_at_every_step(cuts_power: bool) {
    let mut network = Network::start(Setting::paused(2, 4));
    network.open_gates();
    let survivors = network.committee(A).keys()[4..].to_vec();
    let decision = rescue(&mut network, &survivors);
    let members: Vec<_> = survivors.iter().copied().chain((0..4).map(|number| standby(number).1.key)).collect();
    let standing = |network: &Network| network.validator(survivors[0]).unwrap().status();
    for step in 0..4 {
        network.until("the step is reached", |network| match step {
            0 => standing(network).standing == ValidatorState::Halted,
            1 => network.state().rescues().iter().all(|rescue| rescue.chartered),
            2 => standing(network).leadership.epoch == Epoch(2),
            _ => network.foremost(A).chain().lineage().latest().epoch == Epoch(2),
        });
        network.wait(millis(5));
        network.crash(members.clone(), cuts_power);
        network.boot(members.clone());
    }
    network.see_through(decision);
    network.until("all seven sign", |network| members.iter().all(|&key| network.is_active(key)));

    // The rescued shard's snapshots verify from the genesis, so a lost disk is only R3 again.
    network.kill([survivors[1]]);
    network.machine(survivors[1]).disk = Disk::default();
    network.boot([survivors[1]]);
    network.until("it has rejoined", |network| network.is_active(survivors[1]));
    network.audit();
}

#[test]
fn survivors_sign_nothing_for_validators_who_turn_out_not_to_be_destroyed() {
    let mut network = Network::start(Setting::paused(2, 4));
    network.open_gates();
    let everyone = network.committee(A).keys();
    let decision = rescue(&mut network, &everyone[4..]);
    let newcomers: Vec<_> = (0..4).map(|number| standby(number).1.key).collect();
    network.kill(newcomers.clone());
    network.until("it is chartered", |network| network.state().rescues()[0].chartered);

    let height = network.foremost(A).status().final_height;
    network.boot(everyone);
    network.wait(secs(10));
    assert!(network.foremost(A).status().final_height.0 <= height.0 + protocol::WINDOW as u64);
    assert!(everyone[..4].iter().all(|key| network.machines[key].retired));
    network.boot(newcomers);
    network.see_through(decision);
    network.audit();
}

#[test]
fn a_newcomer_that_comes_late_crosses_the_rescue_by_blocks() {
    let mut network = Network::start(Setting::paused(2, 4));
    network.open_gates();
    let (survivors, late) = (network.committee(A).keys()[4..].to_vec(), standby(3).1.key);
    hide_certificates(&mut network);
    network.wait(millis(100));
    // One survivor is down, so that the newcomers have their snapshots well before there is a charter.
    network.kill([survivors[0]]);
    let decision = rescue(&mut network, &survivors);
    network.until("it has a snapshot", |network| network.validator(late).unwrap().chain().has_state());
    network.wait(millis(10));
    network.kill([late]);
    network.boot([survivors[0]]);
    network.see_through(decision);
    network.wait(secs(2));
    network.boot([late]);
    network.until("it signs", |network| network.is_active(late));
    network.audit();
}

/// It holds its seat in the genesis, and governance hears its reports. It has no warrant of the rescue, and the keys that
/// signed the one in its peers' snapshots are new to it.
#[test]
fn a_survivor_that_loses_its_disk_takes_a_snapshot_though_governance_changed_its_keys_before_the_rescue() {
    for has_acquaintances in [true, false] {
        let mut network = Network::start(Setting::paused(2, 5));
        network.is_quiet = true;
        let validator = network.committee(crate::network::GOV).keys()[3];
        network.carry_out(Action::Replace { validator, standby: None });
        let survivors = network.committee(A).keys()[4..].to_vec();
        let decision = rescue(&mut network, &survivors);
        network.see_through(decision);
        network.wait(secs(3));

        let emptied = survivors[0];
        network.kill([emptied]);
        network.machine(emptied).disk = Disk::default();
        if !has_acquaintances {
            network.machine(emptied).acquaintances = Default::default();
        }
        // Its peers no longer have the first blocks.
        let gone = network.foremost(A).chain().tip().id().height;
        network.meddle(move |_, to, message| {
            if let PeerMessage::CatchUp(answer) = message
                && matches!(answer, CatchUp::Final(run) if run.blocks.first().is_some_and(|it| it.header.height <= gone))
                && to == emptied
            {
                *answer = CatchUp::Gone;
            }
            true
        });
        network.boot([emptied]);
        network.until("it has rejoined", |network| network.is_active(emptied));
        assert!(network.machines[&emptied].disk.newest_snapshot() >= Some(gone));
    }
}

/// The start of the rescue seats a standby. Only the leader has that block's certificate, and only its file outlives its disk.
#[test]
fn a_survivor_that_remembers_the_start_of_a_rescue_as_a_change_of_keys_attests_again() {
    let mut network = Network::start(Setting::paused(2, 5));
    let (first, leader) = (network.committee(A).keys(), network.leader(A));
    let others = Vec::from_iter(first.into_iter().filter(|&key| key != leader));
    network.order(Action::Replace { validator: others[0], standby: None });
    network.until("the seating is ordered", |network| network.state().seatings()[0].ordered);
    hide_certificates(&mut network);
    network.until("the epoch ends", |network| network.committee(A).epoch == Epoch(1));
    network.kill([leader]);
    let remembered = network.machines[&leader].acquaintances.handover;
    assert!(remembered.is_some());
    let decision = rescue(&mut network, &others[3..]);
    network.see_through(decision);
    network.meddle(|_, _, _| true);
    let emptied = others[3];
    network.kill([emptied]);
    network.machine(emptied).disk = Disk::default();
    network.machine(emptied).acquaintances.handover = remembered;
    network.boot([emptied]);
    network.until("it has rejoined", |network| network.is_active(emptied));
    network.kill(others[4..].to_vec());
    network.open_gates();
    network.audit();
}

/// The block that seats a standby is final, but only at the leader, who is then destroyed.
#[test]
fn a_rescue_may_start_from_the_end_of_an_epoch() {
    let mut network = Network::start(Setting::paused(2, 4));
    let first = network.committee(A);
    network.order(Action::Replace { validator: first.key(Seat::new(3)), standby: None });
    network.until("the seating is ordered", |network| network.state().seatings()[0].ordered);
    hide_certificates(&mut network);
    network.until("the epoch ends", |network| network.committee(A).epoch == Epoch(1));
    let end = network.foremost(A).chain().tip().id();

    let decision = rescue(&mut network, &first.keys()[4..]);
    network.see_through(decision);
    assert_eq!((network.committee(A).epoch, network.foremost(A).chain().origin()), (Epoch(2), end));
    network.open_gates();
    network.audit();
}

#[test]
fn a_rescue_is_refused_unless_it_is_the_only_way() {
    let mut network = Network::start(Setting::paused(2, 3));
    let keys = network.committee(A).keys();
    let refusal = |network: &Network, shard, survivors: &[PublicKey]| {
        network.state().plan(&Action::Rescue { shard, survivors: survivors.to_vec() }).err()
    };
    assert_eq!(refusal(&network, A, &keys[3..]), Some(Refused::NotStalled(A)));
    network.kill(keys[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));

    let stranger = network.committee(B).key(Seat::new(0));
    for survivors in [&keys[5..], &keys[2..], &[keys[5], keys[6], keys[6]], &[keys[5], keys[6], stranger]] {
        assert_eq!(refusal(&network, A, survivors), Some(Refused::BadSurvivors));
    }
    assert_eq!(refusal(&network, A, &keys[4..]), Some(Refused::TooFewSpares { needed: 4, spare: 3 }));
    assert_eq!(refusal(&network, crate::network::GOV, &keys[3..]), Some(Refused::NoSuchShard(crate::network::GOV)));
    assert_eq!(refusal(&network, A, &keys[3..]), None);
}

/// No stream can tell the survivors of standbys that come only now, nor of a second rescue.
#[test]
fn a_rescue_whose_newcomers_are_destroyed_too_is_done_again_with_new_standbys() {
    let mut network = Network::start(Setting::paused(2, 4));
    network.open_gates();
    let survivors = network.committee(A).keys()[4..].to_vec();
    rescue(&mut network, &survivors);
    network.kill((0..4).map(|number| standby(number).1.key));
    network.until("the survivors are in the new epoch", |network| network.committee(A).epoch == Epoch(2));

    for (key, member) in (4..8).map(standby) {
        network.order(Action::AddStandby { member, site: None });
        network.install(key, None);
    }
    network.until("they report", |network| network.state().spares().len() == 4);
    let decision = rescue(&mut network, &survivors);
    network.see_through(decision);
    assert_eq!(network.committee(A).epoch, Epoch(4));
    network.audit();
    network.replace_session(patient());
    network.audit();
}

/// It fetches the final blocks from the others. Those above them, it may be the only one to have.
#[test]
fn a_survivor_whose_snapshot_is_damaged_still_testifies_to_its_last_votes() {
    for is_alone in [false, true] {
        let mut network = Network::start(Setting::paused(2, 4));
        network.open_gates();
        network.audit();
        let (leader, survivors) = (network.leader(A), network.committee(A).keys()[4..].to_vec());
        let victim = survivors[0];
        hide_certificates(&mut network);
        if is_alone {
            network.meddle(move |from, to, _| from != leader || to == victim);
        }
        let height = network.validator(victim).unwrap().status().final_height;
        let voted = |network: &Network| network.validator(victim).unwrap().replica().voting().head().height;
        let before = voted(&network);
        network.tap(rider_of_a(&network), MERCHANTS.start);
        network.until("it has voted", |network| voted(network) > before);
        network.wait(millis(5));

        network.kill(network.committee(A).keys()[..5].to_vec());
        network.machine(victim).disk.lose_state_up_to(height);
        network.boot([victim]);
        let decision = rescue(&mut network, &survivors);
        network.see_through(decision);
        network.audit();
    }
}

/// The operators name the lost seats. One of those comes back and does not hear of the halt. So the shard runs, and the
/// rescue waits for ever.
#[test]
fn a_mistaken_rescue_can_be_ordered_again_though_the_shard_runs() {
    let mut network = Network::start(Setting::paused(2, 5));
    let keys = network.committee(A).keys();
    network.kill(keys[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.order(Action::Rescue { shard: A, survivors: keys[..3].to_vec() });
    let governance = network.committee(crate::network::GOV).keys();
    network.meddle(move |from, to, message| match message {
        PeerMessage::Membership(protocol::wire::Membership::Bulletin(_)) => to != keys[0],
        PeerMessage::Relay(_) => !governance.contains(&from),
        _ => true,
    });
    network.boot([keys[0]]);
    network.until("it runs", |network| !network.state().directory().is_stalled(A));

    let again = Action::Rescue { shard: A, survivors: keys[3..].to_vec() };
    assert_eq!(network.state().plan(&again).err(), None);
    let decision = network.order(again);
    network.meddle(|_, _, _| true);
    network.see_through(decision);
    network.until("seven are active", |network| network.committee(A).keys().iter().all(|&key| network.is_active(key)));
    network.open_gates();
    network.audit();
}

/// Load was promised to be moved off any shard that stalls. G5 says why no timeout may do that.
#[test]
fn the_riders_of_a_shard_without_a_quorum_are_moved_to_another() {
    protocol::fixtures::expected_failure("promises-11", "its buckets are where they were", || {
        let mut network = Network::start(Setting::unpaused(2, 3));
        let held = |network: &Network| network.state().directory().placement.count_of(A);
        let before = held(&network);
        network.kill(network.committee(A).keys()[..3].to_vec());
        network.wait(secs(120));
        assert!(held(&network) < before, "two minutes later its buckets are where they were");
    });
}

/// A survivor's seat went to a standby, and of the survivors only that standby has seen the epoch end. Its word needs a
/// second, and the others must get the last blocks from one who is in no committee that they know.
#[test]
fn survivors_catch_up_from_a_standby_that_alone_has_seen_itself_seated() {
    let mut network = Network::start(Setting::paused(2, 5));
    let (first, incoming) = (network.committee(A).keys(), standby(0).1.key);
    network.order(Action::Replace { validator: first[4], standby: Some(incoming) });
    network.until("the seating is ordered", |network| network.state().seatings()[0].ordered);
    let governance = network.committee(crate::network::GOV).keys();
    network.meddle(move |from, to, message| {
        let tells_governance = governance.contains(&to) && matches!(message, PeerMessage::Relay(_));
        governance.contains(&from) || !(first[5..].contains(&to) || tells_governance)
    });
    network.until("it is seated", |network| network.validator(incoming).unwrap().chain().committee().epoch == Epoch(1));
    let end = network.validator(incoming).unwrap().chain().tip().id();
    network.kill(first[..5].to_vec());
    network.wait(millis(20));
    network.meddle(|_, _, _| true);

    let decision = rescue(&mut network, &[first[5], first[6], incoming]);
    network.see_through(decision);
    assert_eq!(network.foremost(A).chain().final_hash(end.height), Some(end.hash));
    network.open_gates();
    network.audit();
}

/// The first rescue's committee makes a few blocks final while the second is ordered. The second's newcomers reach its start
/// before they see any of those certificates, and need them before they sign.
#[test]
fn newcomers_take_the_certificates_of_a_rescue_that_a_second_has_overtaken() {
    let mut network = Network::start(Setting::paused(2, 6));
    let survivors = network.committee(A).keys()[3..].to_vec();
    let newcomers = |network: &Network| {
        let members = network.state().rescues()[0].members.iter().map(|member| member.key);
        Vec::from_iter(members.filter(|key| !survivors.contains(key)))
    };
    rescue(&mut network, &survivors);
    let early = newcomers(&network);
    network.kill(early.clone());
    network.until("the survivors are in the new epoch", |network| {
        survivors.iter().all(|&key| network.validator(key).unwrap().chain().committee().epoch == Epoch(2))
    });

    let governance = network.committee(crate::network::GOV).keys();
    let late = Vec::from_iter(network.state().spares().into_iter().map(|member| member.key));
    let is_run = |it: &PeerMessage| matches!(it, PeerMessage::CatchUp(CatchUp::Final(_)));
    let hold_back = |proposals: bool| {
        let (governance, deaf, behind) = (governance, survivors.clone(), late.clone());
        move |from, to, message: &mut PeerMessage| {
            let tells_of_halt = governance.contains(&from) && deaf.contains(&to);
            let is_proposal =
                !governance.contains(&from) && matches!(message, PeerMessage::Consensus(ConsensusMessage::Proposal(_)));
            let is_relay = matches!(message, PeerMessage::Relay(_));
            !(tells_of_halt || is_relay || proposals && is_proposal || behind.contains(&to) && is_run(message))
        }
    };
    network.meddle(hold_back(true));
    let decision = network.order(Action::Rescue { shard: A, survivors: survivors.clone() });
    network.boot(early);
    network.until("they have snapshots", |it| late.iter().all(|&key| it.validator(key).unwrap().chain().has_state()));
    network.meddle(hold_back(false));
    network.until("a block is final", |network| network.foremost(A).chain().lineage().latest().epoch == Epoch(2));

    let behind = late.clone();
    network.meddle(move |_, to, message| !(behind.contains(&to) && is_run(message)));
    network.until("they hold the start", |network| {
        late.iter().all(|&key| network.validator(key).unwrap().chain().committee().epoch == Epoch(4))
    });
    network.meddle(|_, _, _| true);
    network.see_through(decision);
    network.open_gates();
    network.audit();
}

/// The leader lies. It shows the final certificates only to three who are destroyed later, and they alone vote for its
/// last blocks. The next view opens on those, so the survivors are locked that far above their final block.
fn assert_rescued_from_behind(least_bytes: usize) {
    let mut network = Network::start(Setting::paused(1, 4));
    let (keys, secret) = (network.committee(A).keys(), fixtures::validator_key(A, Seat::new(0)));
    let (doomed, survivors) = (&keys[1..4], &keys[4..]);
    let head = |network: &Network, key| network.validator(key).unwrap().replica().voting().head();
    network.until("it is idle", |it| keys.iter().all(|&key| head(it, key) == it.foremost(A).chain().tip().id()));
    let mut chain = network.validator(keys[0]).unwrap().chain().clone();
    let scope = chain.committee().scope;

    let ballots = Rc::new(RefCell::new(Vec::<(PublicKey, SignedStatement)>::new()));
    let overheard = ballots.clone();
    network.meddle(move |from, to, message| match message {
        PeerMessage::Consensus(ConsensusMessage::SignedStatement(ballot)) => {
            overheard.borrow_mut().push((from, *ballot));
            !keys.contains(&to)
        }
        PeerMessage::Consensus(ConsensusMessage::Heartbeat(heartbeat)) if from == keys[0] => {
            heartbeat.proposal = None;
            true
        }
        _ => !keys.contains(&to),
    });
    let say = |network: &mut Network, message: ConsensusMessage, to: &[PublicKey]| {
        let input = || validator::Input::Message(keys[0], PeerMessage::Consensus(message.clone()));
        to.iter().for_each(|&key| network.give(key, input(), millis(1)));
        network.wait(millis(10));
    };
    let certify = |statement: Statement| {
        let seat = |key| Seat::new(keys.iter().position(|&it| it == key).unwrap());
        let mut signed = BTreeMap::from([(Seat::new(0), statement.sign(&scope, &secret).signature)]);
        let ballots = ballots.borrow();
        signed.extend(ballots.iter().filter(|it| it.1.statement == statement).map(|it| (seat(it.0), it.1.signature)));
        Certificate { statement, signatures: signed.into_iter().take(protocol::QUORUM).collect() }
    };

    let (rider, mut parent, mut bytes) = (rider_of_a(&network), chain.tip().clone(), 0);
    let (wallet, mut nonce) = (fixtures::wallet(rider), 0_u128);
    while bytes < least_bytes {
        let fare = network.sign(rider, MERCHANTS.start).transfer;
        let mut draft = chain.draft(&parent, network.now().time, Seat::new(0));
        for _ in 0..protocol::MAX_BLOCK_ENTRIES {
            nonce += 1;
            let fare = Transfer { nonce: nonce.to_le_bytes(), ..fare.clone() }.sign(&wallet);
            draft.add(Entry::Transfer(fare), &AlreadyChecked).unwrap();
        }
        let executed = draft.finish();
        parent = chain.insert(executed);
        let block = parent.block().unwrap().clone();
        bytes += codec::encoded_len(&block);
        let statement = |kind| Statement { kind, epoch: Epoch(0), view: View(0), block: parent.id() };
        let ballot = statement(Kind::Propose).sign(&scope, &secret);
        let voters = if bytes < 8 << 20 { &keys[1..] } else { doomed };
        say(&mut network, ConsensusMessage::Proposal(Proposal { ballot, block }), voters);
        network.wait(millis(750));
        assert_eq!(head(&network, keys[1]), parent.id(), "at {bytes}");
        let lock = certify(statement(Kind::Vote));
        if lock.signatures.len() == protocol::QUORUM {
            say(&mut network, ConsensusMessage::Certificate(lock), voters);
            say(&mut network, ConsensusMessage::Certificate(certify(statement(Kind::Commit))), doomed);
        }
    }

    network.kill([keys[0]]);
    network.meddle(move |from, to, message| match message {
        PeerMessage::Consensus(ConsensusMessage::Certificate(it)) if it.is_final() => !keys[4..].contains(&to),
        PeerMessage::CatchUp(CatchUp::Branch(_) | CatchUp::WantBranch { .. }) => true,
        PeerMessage::CatchUp(_) | PeerMessage::Consensus(ConsensusMessage::Proposal(_)) => !keys.contains(&from),
        PeerMessage::Consensus(ConsensusMessage::Report(_)) => from != keys[6],
        _ => true,
    });
    let lock = |it: &Network, key| it.validator(key).unwrap().replica().voting().lock().map(Certificate::block);
    network.until("the view has opened", |it| survivors.iter().all(|&key| lock(it, key) == Some(parent.id())));
    network.kill(doomed.to_vec());
    network.meddle(|_, _, _| true);
    rescue(&mut network, survivors);
    network.wait(secs(30));
    assert!(network.foremost(A).status().final_height > parent.id().height, "the rescue has not ended");
}

#[test]
fn a_rescue_ends_though_every_survivor_is_12_mib_behind_its_start() {
    assert_rescued_from_behind(12 << 20);
}

#[test]
fn a_rescue_ends_though_every_survivor_is_over_13_mib_behind_its_start() {
    assert_rescued_from_behind(13 << 20);
}

/// Seats 0 to 3 give seat 6 to a newcomer and pay a fare with it, unheard by the other three. Then they lose their disks,
/// and the newcomer is down. So their muster clears the old epoch, and no more. Returns the header of the fare's block.
fn forget_an_epoch(network: &mut Network) -> Header {
    let (keys, newcomer) = (network.committee(A).keys(), standby(0).1.key);
    network.gate.reads_after_paying = false;
    let (emptied, mut ended) = (keys[..4].to_vec(), None);
    let insiders = [&emptied[..], &[newcomer]].concat();
    network.meddle(move |from, to, message| {
        if let PeerMessage::Consensus(ConsensusMessage::Proposal(Proposal { block, .. })) = message
            && block.header.successor.is_some()
            && insiders.contains(&from)
        {
            return *ended.get_or_insert(block.header.epoch) == block.header.epoch || insiders.contains(&to);
        }
        ended.is_none() || !insiders.contains(&from) || insiders.contains(&to)
    });
    network.order(Action::Replace { validator: keys[6], standby: Some(newcomer) });
    network.until("the new epoch has a block", |network| {
        network.foremost(A).chain().final_header().is_some_and(|tip| tip.header.epoch == Epoch(1))
    });
    let fare = network.tap(rider_of_a(network), MERCHANTS.start);
    network.until("it is paid", |network| network.gate.fares[fare].answer.is_some());

    network.kill(emptied.iter().copied().chain([newcomer]));
    network.meddle(move |from, _, message| {
        !(keys.contains(&from) && matches!(message, PeerMessage::Consensus(ConsensusMessage::NewView(_))))
    });
    emptied.iter().for_each(|&key| network.machine(key).disk = Disk::admitted());
    network.boot(emptied.clone());
    network.until("they are cleared", |network| emptied.iter().all(|&key| network.is_active(key)));
    assert_eq!(network.committee(A).epoch, Epoch(0));
    network.gate.fares[fare].answer.as_ref().unwrap().0.anchor.header().clone()
}

#[test]
fn a_lost_disk_that_is_cleared_only_up_to_an_epochs_end_does_not_testify() {
    let mut network = Network::start(Setting::paused(2, 5));
    let (keys, paid) = (network.committee(A).keys(), forget_an_epoch(&mut network));
    let decision = rescue(&mut network, &keys[3..]);
    network.meddle(|_, _, _| true);
    network.wait(secs(20));
    let there = network.foremost(A).chain().final_hash(paid.height);
    assert!(there.is_none_or(|hash| hash == paid.hash()), "another block is final in place of the fare's");
    assert!(!network.state().is_done(decision));
    assert_eq!(Vec::from_iter(network.state().rescues()[0].awaited()), [keys[3]]);
}

/// An archive says "not found" once five who take part have signed nothing as high as its last block. Here that is the
/// block before the fare's.
#[test]
fn a_disk_that_is_cleared_only_up_to_an_epochs_end_does_not_say_how_high_it_has_signed() {
    let mut network = Network::start(Setting::paused(2, 5));
    let (keys, paid) = (network.committee(A).keys(), forget_an_epoch(&mut network));
    let denies = |key: &&PublicKey| {
        network.is_active(**key) && network.validator(**key).unwrap().status().signed_height.0 < paid.height.0 - 1
    };
    assert_eq!(Vec::from_iter(keys[..6].iter().filter(denies)), [&keys[4], &keys[5]]);
}

/// The mark comes off in the rescue, since four that are taken for lost still run. It goes on again after the charter.
#[test]
fn newcomers_take_a_survivors_snapshot_though_the_shard_was_marked_again_after_its_charter() {
    let mut network = Network::start(Setting::paused(2, 4));
    let keys = network.committee(A).keys();
    let (lost, survivors) = keys.split_at(4);
    let newcomers = Vec::from_iter((0..4).map(|number| standby(number).1.key));
    network.kill(lost.to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.kill(newcomers.clone());
    network.meddle(move |_, to, message| match message {
        PeerMessage::Membership(Membership::Bulletin(_)) => !keys[4..].contains(&to),
        PeerMessage::Relay(_) => !keys.contains(&to),
        _ => true,
    });
    let decision = network.order(Action::Rescue { shard: A, survivors: survivors.to_vec() });
    network.boot(lost.to_vec());
    network.until("the mark is off", |network| !network.state().directory().is_stalled(A));
    network.kill(lost.to_vec());
    network.meddle(|_, _, _| true);
    network.until("it is chartered", |network| network.state().rescues()[0].chartered);
    assert!(!network.state().directory().is_stalled(A));
    network.until("it is marked again", |network| network.state().directory().is_stalled(A));

    // So no three can offer the same snapshot.
    network.kill([survivors[0]]);
    network.boot(newcomers);
    network.see_through(decision);
    network.boot([survivors[0]]);
    network.until("the mark is off", |network| !network.state().directory().is_stalled(A));
    assert!(network.state().directory().notices.halts.is_empty());
    network.open_gates();
    network.audit();
}

/// U59.
#[test]
fn a_rescue_is_not_given_again_while_the_mark_of_the_stall_outlasts_it() {
    let mut network = Network::start(Setting::paused(1, 8));
    network.wait(secs(3));
    let survivors = network.committee(A).keys()[..3].to_vec();
    let decision = rescue(&mut network, &survivors);
    network.until("it has ended", |it| it.state().totals().decisions >= decision && it.state().rescues().is_empty());
    assert!(network.state().directory().is_stalled(A));
    network.until("the mark is off", |it| {
        let again = it.state().plan(&Action::Rescue { shard: A, survivors: survivors.clone() });
        assert!(again.is_err(), "another rescue would take four more standbys");
        !it.state().directory().is_stalled(A)
    });
    assert_eq!(network.state().spares().len(), 4);
}
