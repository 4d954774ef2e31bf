//! G1.

use crate::network::{A, GOV, Network, Setting, millis, secs};
use governance::{BadCommand, Refused};
use protocol::wire::{PeerMessage, Request};
use protocol::{Action, Command, Entry, Invalid, NetworkId, Operators, SecretKey, SignedCommand, Zip215, fixtures};
use ridgeline_client::CommandError;
use validator::Input;

fn signed_by(command: &Command, operators: &[u64]) -> SignedCommand {
    let mut signed = SignedCommand::unsigned(command.clone());
    operators.iter().for_each(|&operator| signed.sign(&fixtures::operator_key(operator)));
    signed
}

fn network() -> Network {
    Network::start(Setting::unpaused(1, 0))
}

#[test]
fn a_forged_replayed_or_under_signed_command_changes_nothing() {
    let mut network = network();
    let pause = network.endorse(Action::Pause);
    network.submit(&pause).unwrap();
    network.order(Action::Resume);

    let command = network.endorse(Action::Pause).command;
    let mut forged = signed_by(&command, &[0, 1]);
    forged.signatures[1].1 = forged.signatures[0].1;
    let mut repeated = signed_by(&command, &[0]);
    repeated.signatures.push(repeated.signatures[0]);
    let transplanted = SignedCommand { command: command.clone(), ..pause.clone() };
    let altered = |change: fn(&mut Command)| {
        let mut command = command.clone();
        change(&mut command);
        signed_by(&command, &[0, 1])
    };
    for (bad, why) in [
        (forged, Invalid::BadSignature.into()),
        (transplanted, Invalid::BadSignature.into()),
        (repeated, Invalid::RepeatedSigner.into()),
        (signed_by(&command, &[]), BadCommand::UnderSigned { signed: 0, needed: 2 }),
        (signed_by(&command, &[2]), BadCommand::UnderSigned { signed: 1, needed: 2 }),
        (signed_by(&command, &[0, 3]), BadCommand::Stranger(fixtures::operator_key(3).public())),
        (altered(|it| it.sequence -= 1), BadCommand::Replayed { next: 2 }),
        (altered(|it| it.sequence += 1), BadCommand::OutOfTurn { next: 2 }),
        (altered(|it| it.expiry = fixtures::START), BadCommand::Expired),
        (altered(|it| it.network = NetworkId([1; 16])), Invalid::WrongNetwork.into()),
    ] {
        assert_eq!(network.submit(&bad), Err(CommandError::Bad(why)));
        // Nor can a lying leader put it in a block.
        let chain = network.foremost(GOV).chain();
        let mut draft = chain.draft(chain.tip(), network.now().time, Default::default());
        assert!(draft.add(Entry::Command(Box::new(bad)), &Zip215).is_err());
    }
    // Sent again, a command that has been decided only shows its decision.
    assert_eq!(network.submit(&pause).unwrap().number, 1);
    network.wait(secs(1));
    assert_eq!((network.state().policy().paused, network.state().totals().decisions), (false, 2));
}

#[test]
fn copies_signed_apart_are_merged_and_a_refusal_uses_up_its_number() {
    let mut network = network();
    let command = network.endorse(Action::Drain { shard: A }).command;
    let mut signed = signed_by(&command, &[2]);
    signed.merge(&serde_json::from_str(&serde_json::to_string(&signed_by(&command, &[0])).unwrap()).unwrap()).unwrap();
    assert!(signed.clone().merge(&network.endorse(Action::Pause)).is_err());

    assert_eq!(network.state().plan(&command.action), Err(Refused::NoRecipient));
    assert_eq!(network.submit(&signed).unwrap().outcome, Err(Refused::NoRecipient));
    assert_eq!(network.state().next_sequence(), 1);
}

#[test]
fn old_operators_lose_their_say() {
    let mut network = network();
    let heir = fixtures::operator_key(9);
    network.order(Action::SetOperators { operators: Operators { keys: vec![heir.public()], threshold: 1 } });
    let by_the_old = network.endorse(Action::Pause);
    assert!(matches!(network.submit(&by_the_old), Err(CommandError::Bad(BadCommand::Stranger(_)))));
    assert!(network.submit(&signed_by(&by_the_old.command, &[9])).unwrap().outcome.is_ok());
}

#[test]
fn access_keys_reach_every_shard() {
    let mut network = network();
    let key = SecretKey::derived("access", 1).public();
    network.order(Action::GrantAccess { key });
    network.order(Action::RevokeAccess { key: fixtures::access_key().public() });
    network.until("the shard knows", |network| network.foremost(A).chain().directory().access_keys == [key]);
    assert_eq!(network.state().plan(&Action::RevokeAccess { key }), Err(Refused::LastAccessKey));
}

#[test]
fn a_leader_that_leaves_a_command_out_is_deposed() {
    let mut network = network();
    let censor = network.leader(GOV);
    network.meddle(move |_, to, message| {
        !(to == censor
            && matches!(message, PeerMessage::Forward(all) if all.iter().any(|it| matches!(it, Entry::Command(_)))))
    });
    let command = Some(Box::new(network.endorse(Action::Pause)));
    for follower in network.committee(GOV).keys().into_iter().filter(|&key| key != censor) {
        let request = Request::Governance { ticket: 0, command: command.clone() };
        network.give(follower, Input::Connected(validator::ClientId(1), fixtures::access_key().public()), millis(0));
        network.give(follower, Input::Request(validator::ClientId(1), request), millis(1));
    }
    network.until("the command is decided", |network| network.state().policy().paused);
    assert_ne!(network.leader(GOV), censor);
}
