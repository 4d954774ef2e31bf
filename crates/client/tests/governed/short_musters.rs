//! R8: with the operators' leave, and only then, a muster does without up to two silent peers.

use crate::network::{A, B, Disk, GOV, Network, Setting, millis, secs};
use crate::rollbacks::{assert_goes_on, copy, keys, lie_as, list_archive, pay, put_back, reboot, seated, start};
use protocol::wire::{ConsensusMessage, Outsider, PeerMessage, Refusal, Status, ValidatorState};
use protocol::{Action, Command, Invalid, Operators, PublicKey, Rules, Seat, SecretKey, SignedCommand, fixtures};
use ridgeline_client::{Done, Operation, Question, Unknown};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use validator::Input;

fn status(network: &Network, key: PublicKey) -> Status {
    network.validator(key).unwrap().status()
}

fn waiting(network: &Network) -> Vec<Status> {
    network
        .machines
        .values()
        .filter_map(|it| Some(it.validator.as_ref()?.status()))
        .filter(Status::is_mustering)
        .collect()
}

fn draft(network: &Network) -> Command {
    let waiting = waiting(network).iter().map(|it| (it.shard, it.seat.unwrap(), it.process.id)).collect();
    let (expiry, action) = (network.now().time + secs(3600), Action::ShortMuster { waiting });
    Command { network: network.genesis.network, sequence: 0, expiry, action }
}

/// To all that wait, whether or not it names them. They must all give the same answer.
#[track_caller]
fn send(network: &mut Network, signed: &SignedCommand) -> Result<(), Unknown> {
    let mut answers = Vec::new();
    for Status { shard, seat, .. } in waiting(network) {
        let operation = Operation::Ask(shard, seat.unwrap(), Question::ShortMuster(Box::new(signed.clone())));
        let Done::Ask(answer) = network.perform(operation) else { unreachable!() };
        answers.push(answer.map(drop));
    }
    answers.dedup();
    assert_eq!(answers.len(), 1, "{answers:?}");
    answers[0]
}

#[track_caller]
fn allow(network: &mut Network) -> SignedCommand {
    network.wait(millis(100));
    let signed = fixtures::endorse(draft(network));
    assert_eq!(send(network, &signed), Ok(()));
    signed
}

fn invalid(why: Invalid) -> Result<(), Unknown> {
    Err(Unknown::Refused(Refusal::Invalid(why)))
}

#[track_caller]
fn assert_waits(network: &mut Network, keys: &[PublicKey]) {
    let end = network.now().moment + secs(25);
    network.until("the time is up", |network| {
        assert!(!keys.iter().any(|&key| network.is_active(key)), "it has gone on");
        network.now().moment >= end
    });
}

/// Of shard A. Two of its machines do not return.
fn cut_power(network: &mut Network) -> Vec<PublicKey> {
    let ours = keys(network, A);
    network.crash(ours, true);
    network.boot(ours[..5].to_vec());
    ours[..5].to_vec()
}

#[test]
fn after_a_power_cut_with_seats_of_each_committee_gone_all_wait_and_one_command_resumes_all() {
    for (shards, gone, has_archive) in [(1, 1, false), (2, 2, true), (4, 2, false)] {
        let mut network = start(shards);
        if has_archive {
            list_archive(&mut network);
        }
        network.open_gates();
        network.wait(millis(700));
        let all = seated(&network);
        let back = Vec::from_iter(all.chunks(7).flat_map(|keys| &keys[gone..]).copied());
        network.crash(all, true);
        network.boot(back.clone());
        assert_waits(&mut network, &back);
        allow(&mut network);
        let took = assert_goes_on(&mut network, &back);
        assert!(took < secs(2), "{took:?}");
        network.audit();
    }
}

#[test]
fn it_ends_the_waits_of_single_reboots_beside_dead_validators() {
    // The dead, the rebooted, and the emptied.
    for (dead, rebooted, emptied) in [(2, 1, 0), (1, 2, 0), (1, 1, 1)] {
        let mut network = start(1);
        network.open_gates();
        let ours = keys(&network, A);
        network.kill(ours[..dead].to_vec());
        network.wait(secs(1));
        let away = &ours[dead..dead + rebooted + emptied];
        network.crash(away.to_vec(), true);
        away[rebooted..].iter().for_each(|&key| network.machine(key).disk = Disk::default());
        network.boot(away.to_vec());
        assert_waits(&mut network, away);
        allow(&mut network);
        assert!(assert_goes_on(&mut network, &ours[dead..]) < secs(15));
        network.audit();
    }
}

#[test]
fn the_silent_and_the_recovering_are_together_at_most_two() {
    for emptied in [0, 1] {
        let mut network = start(1);
        let ours = keys(&network, A);
        network.crash(ours, true);
        network.machine(ours[4]).disk = Disk::admitted();
        network.boot(ours[..4 + emptied].to_vec());
        allow(&mut network);
        assert_waits(&mut network, &ours);
    }
}

#[test]
fn the_setting_allows_it_for_every_wait_and_a_command_for_one() {
    let mut network = start(1);
    let back = cut_power(&mut network);
    let first = allow(&mut network);
    assert!(assert_goes_on(&mut network, &back) > secs(9), "the silent have not had their time");
    network.wait(secs(5));
    cut_power(&mut network);
    network.wait(millis(100));
    assert_eq!(send(&mut network, &first), invalid(Invalid::WrongSubject));
    assert_waits(&mut network, &back);

    back.iter().for_each(|&key| network.machine(key).short_muster = true);
    for _ in 0..2 {
        cut_power(&mut network);
        assert!((secs(10)..secs(12)).contains(&assert_goes_on(&mut network, &back)));
        pay(&mut network, A, A);
    }
}

#[test]
fn only_a_whole_command_of_enough_operators_counts() {
    let mut network = start(1);
    let back = cut_power(&mut network);
    network.wait(millis(100));
    let command = draft(&network);
    let [mut forged, mut lone] = [(); 2].map(|()| fixtures::endorse(command.clone()));
    forged.signatures[0].1.0[0] ^= 1;
    lone.signatures.pop();
    let [mut doubled, mut helped] = [(); 2].map(|()| lone.clone());
    doubled.signatures.push(lone.signatures[0]);
    helped.sign(&SecretKey::derived("stranger", 0));
    let foreign = fixtures::endorse(Command { network: protocol::NetworkId([7; 16]), ..command.clone() });
    let expired = fixtures::endorse(Command { expiry: network.now().time, ..command });
    for (signed, answer) in [
        (forged, invalid(Invalid::BadSignature)),
        (lone, invalid(Invalid::NoQuorum)),
        (doubled, invalid(Invalid::RepeatedSigner)),
        (helped, invalid(Invalid::NoQuorum)),
        (foreign, invalid(Invalid::WrongNetwork)),
        (expired, Err(Unknown::Refused(Refusal::Gone))),
    ] {
        assert_eq!(send(&mut network, &signed), answer);
    }
    assert_waits(&mut network, &back);
}

#[test]
fn governance_gives_it_no_number() {
    let mut network = start(1);
    assert!(network.submit(&fixtures::endorse(draft(&network))).is_err());
    assert_eq!(network.state().next_sequence(), 0);
}

#[test]
fn every_shard_knows_the_present_operators_also_after_an_upgrade_or_its_founding() {
    for rules in [Rules::V4, Rules::V5] {
        let mut network = Network::start_with(rules, Setting::paused(1, 7));
        network.is_quiet = true;
        let heir = SecretKey::derived("heir", 0);
        network.carry_out(Action::SetOperators { operators: Operators { keys: vec![heir.public()], threshold: 1 } });
        let by_heir = |command| {
            let mut signed = SignedCommand::unsigned(command);
            signed.sign(&heir);
            signed
        };
        let upgrade = (rules == Rules::V4).then_some(Action::Upgrade { rules: Rules::V5 });
        for action in upgrade.into_iter().chain([Action::AddShard { standbys: Vec::new() }]) {
            let signed = by_heir(network.state().draft(action, network.now().time + secs(60)));
            let decision = network.submit(&signed).unwrap().number;
            network.see_through(decision);
        }
        network.perform(Operation::Govern(None));
        let committees = [GOV, A, B].map(|shard| network.committee(shard).keys());
        let back = committees.map(|keys| keys[1..].to_vec()).concat();
        network.crash(committees.concat(), true);
        network.boot(back.clone());
        network.wait(millis(100));
        let command = draft(&network);
        assert_eq!(send(&mut network, &fixtures::endorse(command.clone())), invalid(Invalid::NoQuorum));
        assert_eq!(send(&mut network, &by_heir(command)), Ok(()));
        assert_goes_on(&mut network, &back);
    }
}

#[test]
fn a_shard_that_is_down_or_one_false_floor_holds_it_up_and_is_named() {
    let mut network = start(2);
    let theirs = keys(&network, B);
    network.kill(theirs[..3].to_vec());
    let back = cut_power(&mut network);
    allow(&mut network);
    assert_waits(&mut network, &back);
    assert_eq!(status(&network, back[0]).floor.awaited, [Outsider::Shard(B)]);

    lie_as(&mut network, vec![theirs[2]], u64::MAX);
    network.boot(theirs);
    assert_waits(&mut network, &back);
    let floor = status(&network, back[0]).floor;
    assert_eq!((floor.seen_more, floor.is_rolled_back), (vec![Outsider::Validator(B, Seat::new(2))], false));

    let ours = keys(&network, A);
    network.boot(ours);
    assert!(assert_goes_on(&mut network, &ours) < secs(2), "a full muster heeds no single answer");
}

/// Three old disks and two peers left out are five, which is beyond R4. docs/guarantees.md describes the fork.
#[test]
fn three_old_disks_beside_two_silent_witnesses_fork_only_with_leave_and_if_no_outsider_has_seen_the_fare() {
    for (payee, is_seen) in [(B, true), (A, true), (A, false)] {
        let mut network = start(2);
        let ours = keys(&network, A);
        network.crash(ours[3..5].to_vec(), true);
        network.wait(secs(1));
        let old = copy(&network, &ours[..3]);
        network.meddle(move |_, _, message| is_seen || !matches!(message, PeerMessage::Relay(_)));
        pay(&mut network, A, payee);
        let fare = network.foremost(A).chain().tip().id();
        network.wait(millis(1500));
        network.meddle(move |from, to, _| !ours[5..].contains(&from) && !ours[5..].contains(&to));
        network.wait(millis(10));
        put_back(&mut network, old);
        network.boot(ours);
        assert_waits(&mut network, &ours[..5]);
        allow(&mut network);
        if is_seen {
            assert_waits(&mut network, &ours[..5]);
            let floor = status(&network, ours[0]).floor;
            let witness = Outsider::Shard(if payee == A { GOV } else { B });
            assert!(floor.seen_more.contains(&witness) && !floor.is_rolled_back, "{floor:?}");
        } else {
            let hash = |it: &Network| it.validator(ours[0]).unwrap().chain().final_hash(fare.height);
            network.until("that height is final again", |it| hash(it).is_some());
            assert_ne!(hash(&network), Some(fare.hash));
        }
    }
}

/// All seven run. Each honest one hears nothing from two others, and the liars pretend to have signed nothing.
#[test]
fn intact_disks_lose_nothing_beside_two_liars_when_each_leaves_out_other_peers() {
    for step in 0..4 {
        let mut network = start(1);
        network.open_gates();
        network.wait(millis(700 + 3 * step));
        let (ours, last) = (keys(&network, A), network.foremost(A).chain().tip().id());
        network.meddle(move |from, to, message| {
            if let PeerMessage::Consensus(ConsensusMessage::MusterAnswer(answer)) = message
                && ours[5..].contains(&from)
            {
                (answer.lock, answer.tail) = Default::default();
            }
            !(0..5).any(|seat| to == ours[seat] && [ours[(seat + 1) % 5], ours[(seat + 4) % 5]].contains(&from))
        });
        reboot(&mut network, &ours);
        allow(&mut network);
        assert_goes_on(&mut network, &ours);
        network.meddle(|_, _, _| true);
        network.wait(secs(10));
        for key in ours {
            assert_eq!(network.validator(key).unwrap().chain().final_hash(last.height), Some(last.hash));
        }
        network.audit();
    }
}

/// Only governance's floors are missing when it speaks.
#[test]
fn a_peer_that_speaks_just_before_the_adoption_voids_the_muster_and_gets_its_time_again() {
    let mut network = start(1);
    let (ours, governance) = (keys(&network, A), keys(&network, GOV));
    network.kill(governance);
    let back = cut_power(&mut network);
    allow(&mut network);
    network.wait(secs(15));
    assert!(network.validator(back[0]).unwrap().replica().is_held_up_by_floors());

    let nonces = Rc::new(RefCell::new(std::collections::BTreeSet::new()));
    let called = nonces.clone();
    network.meddle(move |from, _, message| {
        if let PeerMessage::Consensus(ConsensusMessage::MusterCall { nonce }) = message {
            called.borrow_mut().extend((from == ours[0]).then_some(*nonce));
        }
        true
    });
    network.wait(secs(1));
    network.give(back[0], Input::Message(ours[6], PeerMessage::Forward(Vec::new())), millis(1));
    network.boot(governance);
    assert!(assert_goes_on(&mut network, &back[1..]) < secs(1));
    assert!(assert_goes_on(&mut network, &back) > secs(9));
    assert_eq!(nonces.borrow().len(), 3, "each set of peers has its own nonce");
}

#[test]
fn a_pause_of_its_own_is_no_silence_of_its_peers() {
    let mut network = start(1);
    let back = cut_power(&mut network);
    allow(&mut network);
    let paused = network.machine(back[0]).validator.take();
    network.wait(secs(20));
    network.machine(back[0]).validator = paused;
    assert!(assert_goes_on(&mut network, &back[..1]) > secs(9));
}

#[test]
fn a_peer_that_speaks_and_answers_no_muster_is_not_left_out() {
    let mut network = start(1);
    let ours = keys(&network, A);
    network.meddle(move |from, _, message| {
        from != ours[6] || !matches!(message, PeerMessage::Consensus(ConsensusMessage::MusterAnswer(_)))
    });
    reboot(&mut network, &ours);
    allow(&mut network);
    assert_waits(&mut network, &ours[..6]);
    assert_eq!(status(&network, ours[0]).standing, ValidatorState::InDoubt);
}

/// All but the rejoiner have voted for its rejoin and committed, and nobody knows yet. So there are two musters.
#[test]
fn one_command_is_enough_when_the_adopted_block_ends_the_epoch() {
    let mut network = start(2);
    let (ours, epoch) = (keys(&network, A), network.committee(A).epoch);
    let (end, commits) = (Cell::new(None), Rc::new(Cell::new(0)));
    let its_commits = commits.clone();
    network.meddle(move |_, to, message| match message {
        PeerMessage::Consensus(ConsensusMessage::Proposal(it)) if ours.contains(&to) => {
            end.set(end.get().or(it.block.header.successor.map(|_| it.block.header.id())));
            true
        }
        PeerMessage::Consensus(ConsensusMessage::SignedStatement(it))
            if it.statement.kind == protocol::Kind::Commit && Some(it.statement.block) == end.get() =>
        {
            its_commits.set(its_commits.get() + 1);
            false
        }
        _ => true,
    });
    reboot(&mut network, &ours[6..]);
    network.until("they have committed", |_| commits.get() >= 5);
    let back = cut_power(&mut network);
    network.meddle(|_, _, _| true);
    allow(&mut network);
    network.until("the epoch has ended", |it| it.committee(A).epoch > epoch);
    assert!(!waiting(&network).is_empty());
    network.wait(millis(20));
    assert!(assert_goes_on(&mut network, &back) < secs(2));
    pay(&mut network, A, B);
}

#[test]
fn a_shard_that_was_down_while_the_operators_changed_learns_of_them_from_governance() {
    let mut network = Network::start_with(Rules::V6, Setting::paused(1, 0));
    network.is_quiet = true;
    let back = cut_power(&mut network);
    let heir = SecretKey::derived("heir", 0);
    network.carry_out(Action::SetOperators { operators: Operators { keys: vec![heir.public()], threshold: 1 } });
    network.wait(secs(10));
    let mut signed = SignedCommand::unsigned(draft(&network));
    assert_eq!(send(&mut network, &fixtures::endorse(signed.command.clone())), invalid(Invalid::NoQuorum));
    signed.sign(&heir);
    assert_eq!(send(&mut network, &signed), Ok(()));
    assert_goes_on(&mut network, &back);
}
