//! V4: what an access key may see. The gate's links stay open while its roles change.

use crate::gate::{MERCHANTS, address};
use crate::network::{A, B, C, GATE, GOV, Network, Setting, millis, secs, standby};
use governance::{BadCommand, Refused, WrongRules};
use protocol::AccessRole::{Follow, Read};
use protocol::wire::{Archived, PartId, Refusal, Reply, Request, Witnessed};
use protocol::*;
use ridgeline_client::{CommandError, Done, Operation, Payment, Question, ReadToken, Subject, Unknown};
use std::{cell::RefCell, rc::Rc};
use validator::Input;

const FOLLOW: Roles = Roles { read: false, follow: true };

fn setting(roles: Roles) -> Action {
    Action::SetRoles { key: fixtures::access_key().public(), roles }
}

pub fn set(network: &mut Network, roles: Roles) {
    network.order(setting(roles));
    network.wait(secs(2));
}

fn overhear(network: &mut Network) -> Rc<RefCell<Vec<Reply>>> {
    let replies = Rc::new(RefCell::new(Vec::new()));
    let heard = replies.clone();
    network.retell = Box::new(move |_, reply| {
        heard.borrow_mut().push(reply.clone());
        vec![reply]
    });
    replies
}

fn lacked(network: &mut Network, operation: Operation) -> Option<AccessRole> {
    match network.perform(operation) {
        Done::Read(Err(why)) | Done::Ask(Err(why)) | Done::Govern(Err(why)) | Done::Pay(Payment::Unknown(why)) => {
            match why {
                Unknown::Refused(Refusal::Lacks(role)) => Some(role),
                // There is no saved snapshot, and no archive is listed.
                Unknown::Refused(Refusal::Gone | Refusal::Invalid(_)) => None,
                _ => panic!("{why}"),
            }
        }
        _ => None,
    }
}

fn ask(shard: ShardId, question: Question) -> Operation {
    Operation::Ask(shard, Seat::new(2), question)
}

#[test]
fn every_request_is_served_or_refused_by_its_role() {
    let mut network = Network::start(Setting::paused(1, 0));
    let reading = network.read(0).reading;
    let proof = Box::new(BalanceProof::of(&reading).unwrap());
    let (scope, key) = (network.genesis.scope(A), fixtures::access_key());
    let part = PartId { height: Height(0), index: 0 };
    for (rider, roles) in (0..).zip([Roles::NONE, Roles::READ, FOLLOW, Roles::ALL]) {
        set(&mut network, roles);
        let operations = [
            (None, Operation::Pay(network.sign(rider, MERCHANTS.start))),
            (None, Operation::Govern(None)),
            (None, Operation::Read(Subject::Counts(A), ReadToken::default())),
            (None, ask(A, Question::Status)),
            (None, ask(A, Question::Directory)),
            (None, ask(A, Question::Hashes(Height(1)))),
            (None, ask(A, Question::Archived(Archived::sign(&scope, Height(1), &key)))),
            (None, ask(A, Question::Witnessed(Witnessed::sign(&scope, Height(1), &key)))),
            (Some(Read), Operation::Read(Subject::Account(address(0)), ReadToken::default())),
            (Some(Read), ask(A, Question::AttestBalance(proof.clone()))),
            (Some(Follow), ask(A, Question::Blocks(Height(1)))),
            (Some(Follow), ask(GOV, Question::Blocks(Height(1)))),
            (Some(Follow), ask(A, Question::Snapshot(part))),
            (Some(Follow), ask(A, Question::SavedSnapshot(part))),
        ];
        for (needed, operation) in operations {
            let (began, what) = (network.now().moment, format!("{roles}: {operation:?}"));
            assert_eq!(lacked(&mut network, operation), needed.filter(|&role| !roles.has(role)), "{what}");
            assert!(network.now().moment < began + millis(500), "{what}");
        }
    }
}

#[test]
fn a_request_that_waits_while_its_role_is_taken_away_is_refused() {
    let mut network = Network::start(Setting::paused(1, 0));
    network.open_gates();
    network.wait(secs(1));
    let (replies, ticket) = (overhear(&mut network), 1 << 50);
    let from = Height(network.foremost(A).chain().tip().id().height.0 + 100);
    network.give(network.leader(A), Input::Request(GATE, Request::Blocks { ticket, from }), millis(0));
    set(&mut network, Roles::READ);
    network.until("that block is final", |it| it.foremost(A).chain().tip().id().height > from);
    network.wait(millis(100));
    assert!(replies.borrow().contains(&Reply::Refused { ticket, why: Refusal::Lacks(Follow) }));
    assert!(!replies.borrow().iter().any(|reply| matches!(reply, Reply::Blocks { .. })));
}

/// Its expiry would be refused next, so the answer shows that nothing but the signature was looked at.
#[test]
fn a_forgery_from_a_key_that_only_pays_is_refused_before_any_state_is_read() {
    let mut network = Network::start(Setting::paused(1, 0));
    network.read(0);
    set(&mut network, Roles::NONE);
    let (replies, mut forged) = (overhear(&mut network), network.sign(0, MERCHANTS.start));
    forged.transfer.expiry = network.now().time + secs(3600);
    let id = forged.transfer.id();
    network.give(network.leader(A), Input::Request(GATE, Request::Pay(forged)), millis(0));
    network.wait(millis(100));
    assert!(replies.borrow().contains(&Reply::NotTaken { id, why: Refusal::Invalid(Invalid::BadSignature) }));
}

/// M7. Copies of one waiting fare take no room in the pool, but each costs a check.
#[test]
fn a_key_that_only_pays_gets_only_its_allowance_of_signature_checks() {
    let mut network = Network::start(Setting::paused(1, 0));
    network.read(0);
    set(&mut network, Roles::NONE);
    let (replies, fare) = (overhear(&mut network), network.sign(0, MERCHANTS.start));
    for _ in 0..4000 {
        network.give(network.leader(A), Input::Request(GATE, Request::Pay(fare.clone())), millis(0));
    }
    network.wait(millis(100));
    let busy = Reply::NotTaken { id: fare.transfer.id(), why: Refusal::Busy };
    let refused = replies.borrow().iter().filter(|&reply| *reply == busy).count();
    assert!((1000..3900).contains(&refused), "{refused}");
    assert!(network.foremost(A).chain().recall(&fare.transfer.id()).is_some());
}

#[test]
fn two_liars_cannot_take_a_role_away() {
    let mut network = Network::start(Setting::paused(1, 0));
    let (balance, keys) = (network.balance(0), network.committee(A).keys());
    network.retell = Box::new(move |from, reply| match reply {
        Reply::Reading { ticket, .. } if keys[..2].contains(&from) => {
            vec![Reply::Refused { ticket, why: Refusal::Lacks(Read) }; 3]
        }
        reply => vec![reply],
    });
    assert_eq!(network.balance(0), balance);
}

#[test]
fn roles_need_rules_5_and_reach_a_shard_that_is_added_later() {
    let mut network = Network::start_with(Rules::V4, Setting::paused(2, 7));
    let (early, not_yet) =
        (network.endorse(setting(Roles::READ)), WrongRules::NotYet { needed: Rules::V5, present: Rules::V4 });
    assert_eq!(network.submit(&early), Err(CommandError::Bad(BadCommand::Rules(not_yet))));
    network.carry_out(Action::Upgrade { rules: Rules::V5 });
    assert_eq!(lacked(&mut network, ask(A, Question::Blocks(Height(1)))), None);

    set(&mut network, Roles::READ);
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    assert_eq!(lacked(&mut network, Operation::Govern(None)), None);
    for shard in [GOV, A, B, C] {
        assert_eq!(lacked(&mut network, ask(shard, Question::Blocks(Height(1)))), Some(Follow));
    }
}

#[test]
fn once_roles_are_set_a_new_key_only_pays_even_if_it_had_roles_before() {
    let mut network = Network::start(Setting::paused(1, 0));
    let [early, key] = [8, 9].map(|number| standby(number).1.key);
    let roles = |network: &Network| Vec::from_iter(network.state().access_keys().map(|(_, roles)| roles));
    assert_eq!(network.state().plan(&Action::SetRoles { key, roles: FOLLOW }), Err(Refused::NoSuchAccessKey(key)));
    network.order(Action::GrantAccess { key: early });
    network.order(Action::GrantAccessWith { key, roles: FOLLOW });
    assert_eq!(roles(&network), [Roles::ALL, Roles::ALL, FOLLOW]);
    network.order(Action::RevokeAccess { key });
    network.order(Action::GrantAccess { key });
    assert_eq!(roles(&network), [Roles::ALL, Roles::ALL, Roles::NONE]);
}

#[test]
fn roles_end_a_genesis_of_version_5_and_no_other() {
    let plain = Genesis::clone(&Network::start(Setting::paused(1, 0)).genesis);
    let key = fixtures::access_key().public();
    let genesis = Genesis { roles: vec![(key, Roles::READ)], ..plain.clone() };
    let bytes = [&codec::encode(&plain)[..], &[1, 0, 0, 0], &key.0, &[1, 0]].concat();
    assert_eq!((codec::encode(&genesis), genesis.validate()), (bytes.clone(), Ok(())));
    assert_eq!(codec::decode(&bytes).ok(), Some(genesis.clone()));
    assert!(codec::decode::<Genesis>(&[codec::encode(&plain), vec![0; 4]].concat()).is_err());
    assert_eq!(Genesis { version: 4, ..genesis }.validate(), Err(GenesisError::Roles));
    assert_eq!(Genesis { roles: vec![(standby(9).1.key, Roles::ALL)], ..plain }.validate(), Err(GenesisError::Roles));
}
