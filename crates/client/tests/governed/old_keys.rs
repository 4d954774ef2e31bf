//! What the keys of an earlier committee can do to a client. The validators and the session are real. At no time are
//! more than two of a committee's seven faulty: when a liar has been replaced, another validator turns.

use crate::gate::{MERCHANTS, RIDERS, address, patient};
use crate::network::{A, B, C, GATE, GOV, Network, Setting, millis, secs, standby};
use crate::stolen_keys::{false_rescue, replace_three, sign_as};
use protocol::merkle::Proof;
use protocol::wire::{ConsensusMessage, Leadership, PeerMessage, Reply, Request};
use protocol::*;
use ridgeline_client::{
    BadReceipt, Checkpoint, Done, Operation, Output, Payment, ReadToken, SavedReceipt, Subject, Unknown,
};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use validator::Input;

/// Seats 0 and 1 lie now. The next three lied earlier and were replaced. The last two are honest, and still sit.
const STOLEN: [usize; 5] = [0, 1, 2, 3, 4];

fn key_of(seat: usize) -> PublicKey {
    fixtures::validator_key(A, Seat::new(seat)).public()
}

fn account_in(network: &Network, shard: ShardId, mut accounts: std::ops::Range<u64>) -> u64 {
    accounts.find(|&account| network.genesis.directory.shard_of(&address(account)) == shard).unwrap()
}

fn after_three_replacements() -> Network {
    checkpoint_and_three_replacements().1
}

/// The checkpoint is from before them. Its client cannot know that the keys have left, until it hears governance again.
fn checkpoint_and_three_replacements() -> (Checkpoint, Network) {
    let mut network = Network::start(Setting::paused(2, 3));
    network.is_quiet = true;
    network.perform(Operation::Govern(None));
    let checkpoint = network.gate.session.checkpoint();
    for seat in 2..5 {
        network.carry_out(Action::Replace { validator: key_of(seat), standby: None });
    }
    network.wait_until_settled();
    network.wait(secs(1));
    (checkpoint, network)
}

fn with_a_stale_checkpoint() -> Network {
    let (checkpoint, mut network) = checkpoint_and_three_replacements();
    network.wait(secs(15));
    restart_from(&mut network, checkpoint);
    network
}

fn fare(network: &Network, shard: ShardId, amount: u64) -> SignedTransfer {
    let rider = account_in(network, shard, RIDERS);
    let transfer = network.sign(rider, account_in(network, shard, MERCHANTS)).transfer;
    Transfer { amount: Amount(amount), ..transfer }.sign(&fixtures::wallet(rider))
}

fn header(network: &Network, epoch: Epoch) -> Header {
    let (signers, time, zero) = (fixtures::committee(A).signers(), network.now().time, Hash::ZERO);
    let (parent, body, records, state, links, history) = (zero, zero, zero, zero, zero, zero);
    let (shard, height, directory_version, dependencies, successor) = (A, Height(1), 0, Vec::new(), None);
    Header {
        shard,
        epoch,
        signers,
        height,
        parent,
        time,
        body,
        records,
        state,
        links,
        history,
        directory_version,
        dependencies,
        successor,
    }
}

fn forge(header: Header) -> FinalHeader {
    let statement = Statement { kind: Kind::Commit, epoch: header.epoch, view: View(0), block: header.id() };
    FinalHeader { header, certificate: fixtures::certify(A, statement, STOLEN) }
}

fn paid(transfer: &Transfer, height: Height) -> Settlement {
    let generation = Generation(1);
    Settlement {
        id: transfer.id(),
        expiry: transfer.expiry,
        position: Position { shard: A, height, index: 0 },
        outcome: Outcome::Paid(CreditRoute { shard: A, position: None, generation }),
        balance: Amount::ZERO.into(),
        bucket: transfer.payer.bucket(),
        generation,
    }
}

fn alone() -> Proof {
    Proof { len: 1, start: 0, outside: Vec::new() }
}

fn settled(settlement: Settlement, certified: FinalHeader) -> Reply {
    Reply::Settled { anchor: Box::new(Anchor { certified, ancestor: None }), settlements: vec![(settlement, alone())] }
}

/// The liar in seat 0 has its link up before any honest validator has answered, as it may.
fn say(network: &mut Network, reply: Reply) {
    let now = network.now();
    network.gate.session.connect(A);
    network.drive_gate();
    network.gate.session.handle_reply(key_of(0), reply, now);
    network.drive_gate();
}

/// One is a rejoin far in the future, after which every true succession is "already known". The other gives a seat to
/// an impostor in an epoch below the directory's, and no true succession follows from it.
fn false_successors() -> [Committee; 2] {
    let mut impostors = Committee { epoch: Epoch(1), ..fixtures::committee(A) };
    impostors.members[2] = standby(99).1;
    [Committee { epoch: Epoch(1 << 40), ..fixtures::committee(A) }, impostors]
}

fn show_false_succession(network: &mut Network, next: Committee) {
    let end = forge(Header { successor: Some(next.hash()), ..header(network, Epoch(next.epoch.0 - 1)) });
    say(network, Reply::Leadership(Leadership { epoch: next.epoch, view: View(0), leader: Seat::new(0) }));
    say(network, Reply::Successions { ticket: 0, successions: vec![Succession { end, next }.into()] });
}

/// The liar answers a read with a header that names a newer directory, and then the request for that directory.
fn show_false_directory(network: &mut Network, change: impl Fn(&mut Directory)) {
    let mut directory = Directory { version: u64::MAX, ..network.genesis.directory.clone() };
    change(&mut directory);
    let (counts, zero) = (Vec::new(), Hash::ZERO);
    let roots = StateRoots {
        machine: zero,
        counts: StreamCounts::hash_table(&counts),
        directory: directory.hash(),
        bookkeeping: zero,
    };
    let at = forge(Header { state: roots.hash(), directory_version: u64::MAX, ..header(network, Epoch(0)) });
    let reading = Box::new(Reading { at, roots, counts, account: None });

    let now = network.now();
    let read = network.gate.session.start(Operation::Read(Subject::Counts(A), ReadToken::default()), secs(1), now);
    say(network, Reply::Reading { ticket: read.0, reading: reading.clone() });
    for ticket in read.0 + 1..read.0 + 3 {
        say(network, Reply::Directory { ticket, reading: reading.clone(), directory: Box::new(directory.clone()) });
    }
}

fn restart_from(network: &mut Network, checkpoint: Checkpoint) {
    network.replace_session(patient());
    let now = network.now().moment;
    let _ = network.gate.session.restore(checkpoint, now);
    // The harness may still hold the last session's first answer, under the same number.
    network.perform(Operation::Read(Subject::Counts(ShardId(999)), ReadToken::default()));
}

fn pay(network: &mut Network, signed: SignedTransfer) -> Payment {
    let Done::Pay(payment) = network.perform(Operation::Pay(signed)) else { unreachable!() };
    payment
}

/// The liar in seat 1 answers first. If that does not end the fare, the honest validators get their turn.
fn pay_while(network: &mut Network, signed: &SignedTransfer, lie: Reply) -> Payment {
    let now = network.now();
    let op = network.gate.session.start(Operation::Pay(signed.clone()), secs(10), now);
    network.drive_gate();
    network.gate.session.handle_reply(key_of(1), lie, now);
    let ended = network.gate.session.poll(now).into_iter().find_map(|output| match output {
        Output::Done(done, Done::Pay(payment)) if done == op => Some(payment),
        _ => None,
    });
    ended.unwrap_or_else(|| pay(network, signed.clone()))
}

#[test]
fn control_without_lies_a_new_client_and_its_checkpoint_serve() {
    let mut network = after_three_replacements();
    network.replace_session(patient());
    let too_much = fare(&network, A, 5_000_000);
    assert_eq!(pay(&mut network, too_much).word(), "declined");
    let checkpoint = network.gate.session.checkpoint();
    restart_from(&mut network, checkpoint);
    for shard in [A, B] {
        let fare = fare(&network, shard, 1);
        assert_eq!(pay(&mut network, fare).word(), "paid");
    }
    assert!(matches!(network.perform(Operation::Govern(None)), Done::Govern(Ok(_))));
}

/// Two honest validators of the genesis still sit, have their links up, and tell of the change a millisecond later.
#[test]
fn a_new_client_takes_no_receipt_from_keys_that_have_left() {
    let mut network = after_three_replacements();
    network.replace_session(patient());
    let too_much = fare(&network, A, 5_000_000);
    let settlement = paid(&too_much.transfer, Height(1));
    let certified = forge(Header { records: Record::Settlement(settlement).hash(), ..header(&network, Epoch(0)) });
    assert_eq!(pay_while(&mut network, &too_much, settled(settlement, certified)).word(), "declined");
}

/// This is the client that the guarantees recommend. Its checkpoint has today's directory, and it has not used shard A yet.
#[test]
fn a_client_with_a_recent_checkpoint_is_not_wedged_by_a_false_succession() {
    let outcomes = false_successors().map(|next| {
        let mut network = after_three_replacements();
        network.replace_session(patient());
        network.perform(Operation::Govern(None));
        assert_eq!(network.gate.session.directory().committee(A).unwrap().keys(), network.committee(A).keys());
        show_false_succession(&mut network, next);

        // The liar says no more, and the client is even restarted.
        let checkpoint = network.gate.session.checkpoint();
        restart_from(&mut network, checkpoint);
        let (fare, rider) = (fare(&network, A, 1), account_in(&network, A, RIDERS));
        let told = pay(&mut network, fare).word();
        (told, 1_000_000 - network.foremost(A).chain().balance(&address(rider)).unwrap().0)
    });
    assert_eq!(outcomes, [("paid", 1); 2], "what it says after 80 s, and what the rider was debited");
}

#[test]
fn a_false_succession_does_not_make_true_receipts_invalid() {
    let mut network = after_three_replacements();
    let fare = fare(&network, A, 1);
    let receipt = pay(&mut network, fare).receipt().unwrap().clone();
    let saved = SavedReceipt::new(&receipt, network.gate.session.committees());
    saved.verify(&network.genesis).unwrap();

    network.replace_session(patient());
    network.perform(Operation::Govern(None));
    let [next, _] = false_successors();
    show_false_succession(&mut network, next);
    // As `ridgeline verify` does it, with or without --online.
    let mut committees = network.gate.session.checkpoint().committees(&network.genesis);
    assert_eq!(saved.verify_knowing(network.genesis.network, &mut committees).map(drop), Ok(()));
}

/// The client believes the succession, since it has not heard of the change. The last one leads to no epoch as late as
/// governance's directory, so nothing contradicts it. But no true succession follows from it either.
#[test]
fn a_client_that_has_believed_a_false_succession_recovers_once_it_hears_governance() {
    let [far_ahead, impostors] = false_successors();
    let takes_links = Committee { members: fixtures::committee(GOV).members, ..far_ahead.clone() };
    for (next, is_restarted) in
        [far_ahead, takes_links, impostors].into_iter().flat_map(|it| [(it.clone(), true), (it, false)])
    {
        let mut network = with_a_stale_checkpoint();
        show_false_succession(&mut network, next.clone());
        assert_eq!(network.gate.session.committees().lineage(A).unwrap().latest(), &next);
        if is_restarted {
            let checkpoint = network.gate.session.checkpoint();
            restart_from(&mut network, checkpoint);
        }
        let fare = fare(&network, A, 1);
        assert_eq!(pay(&mut network, fare).word(), "paid");
        let saved = network.gate.session.checkpoint().committees(&network.genesis);
        assert_eq!(saved.lineage(A).unwrap().since(Epoch(0)).len(), 3);
    }
}

/// Governance's old keys warrant a rescue of shard A, and its liar shows that before the client has heard governance.
#[test]
fn a_client_that_has_believed_a_false_rescue_drops_it_once_it_hears_governance() {
    for is_restarted in [false, true] {
        let mut network = Network::start(Setting::paused(2, 3));
        network.is_quiet = true;
        replace_three(&mut network, GOV);
        network.replace_session(patient());
        let warrant = false_rescue(&network, A);
        let thieves = warrant.charter.committee.clone();
        say(&mut network, Reply::Leadership(Leadership { epoch: thieves.epoch, view: View(0), leader: Seat::new(0) }));
        say(
            &mut network,
            Reply::Successions { ticket: 0, successions: vec![Introduction::Warrant(Box::new(warrant))] },
        );
        assert_eq!(
            network.gate.session.committees().lineage(A).unwrap().latest(),
            &thieves,
            "it cannot know better yet"
        );
        if is_restarted {
            let checkpoint = network.gate.session.checkpoint();
            restart_from(&mut network, checkpoint);
        }
        assert!(matches!(network.perform(Operation::Govern(None)), Done::Govern(Ok(_))));

        let forged = sign_as(GOV, Header { height: Height(1 << 40), ..header(&network, thieves.epoch) });
        assert!(network.gate.session.committees().verify(forged, &Zip215).is_err(), "it believes the thieves");
        let fare = fare(&network, A, 1);
        assert_eq!(pay(&mut network, fare).word(), "paid");
    }
}

/// Only shard A's old keys are stolen. Shard B and governance have never had a fault, nor a change of keys.
#[test]
fn one_shards_old_keys_do_not_cut_a_client_off_from_the_whole_network_for_good() {
    fn impostors(shard: ShardId) -> Committee {
        let members = std::array::from_fn(|seat| standby(90 + seat as u64).1);
        Committee { epoch: Epoch(9), members, ..fixtures::committee(shard) }
    }
    let lies: [fn(&mut Directory); 7] = [
        |it| it.committees[B.slot()].members[6] = standby(99).1,
        |it| it.committees[B.slot()] = impostors(B),
        |it| it.committees[GOV.slot()] = impostors(GOV),
        |it| it.committees[GOV.slot()].members[6] = standby(99).1,
        |it| it.committees[A.slot()] = Committee { members: fixtures::committee(GOV).members, ..impostors(A) },
        |it| it.notices.retired.push(Retirement { shard: B, version: 1, history: HistoryRoot::default() }),
        |it| {
            it.committees.push(impostors(ShardId(2)));
            it.placement = Placement::even(3);
        },
    ];
    for (number, is_restarted) in (0..lies.len()).flat_map(|number| [(number, true), (number, false)]) {
        let mut network = with_a_stale_checkpoint();
        show_false_directory(&mut network, lies[number]);
        assert_eq!(network.gate.session.directory().version, u64::MAX, "it cannot know better yet");
        network.wait(secs(1));
        if is_restarted {
            let checkpoint = network.gate.session.checkpoint();
            restart_from(&mut network, checkpoint);
        }
        let rider = account_in(&network, B, RIDERS);
        let read = || Operation::Read(Subject::Account(address(rider)), ReadToken::default());
        // The first may be refused at once, by the false directory.
        network.perform(read());
        network.wait(millis(100));
        let (read, governed) = (network.perform(read()), network.perform(Operation::Govern(None)));
        let answers = [matches!(read, Done::Read(Ok(_))), matches!(governed, Done::Govern(Ok(_)))];
        assert_eq!(answers, [true; 2], "a read in shard B, and governance's state, after lie {number}");
        assert_eq!(network.gate.session.checkpoint().copy, None);
    }
}

/// Q2: the copy is dropped once governance is heard, but the token would stay as it was left.
#[test]
fn a_false_retirement_in_a_copy_takes_nothing_out_of_a_read_token() {
    let (checkpoint, mut network) = checkpoint_and_three_replacements();
    let token = network.read(account_in(&network, B, RIDERS)).token;
    restart_from(&mut network, checkpoint);
    show_false_directory(&mut network, |it| {
        it.notices.retired.push(Retirement { shard: B, version: 1, history: HistoryRoot::default() })
    });
    let Done::Read(Ok(read)) = network.perform(Operation::Read(Subject::Counts(A), token.clone())) else { panic!() };
    assert_ne!(token.floor(B).height, Height(0));
    assert_eq!(read.token.floor(B).height, token.floor(B).height);
}

/// Q5: a rider moves from B to C, and pays a merchant in A. The token of whoever has read the merchant's balance tells of that
/// move only by a version of the directory. A's old keys claim that version, and a liar of B shows a true reading from before.
#[test]
fn a_false_copy_does_not_stand_in_for_the_directory_that_a_token_has_seen() {
    let mut network = Network::start(Setting::paused(3, 3));
    network.is_quiet = true;
    network.perform(Operation::Govern(None));
    let checkpoint = network.gate.session.checkpoint();
    (2..5).for_each(|seat| _ = network.carry_out(Action::Replace { validator: key_of(seat), standby: None }));
    let (rider, merchant) = (account_in(&network, B, RIDERS), account_in(&network, A, MERCHANTS));
    let old = Box::new(network.foremost(B).chain().read(Some(&address(rider))).unwrap());
    network.carry_out(Action::MoveRun { run: Run::of(address(rider).bucket()), to: C });
    let fare = network.sign(rider, merchant);
    assert_eq!(pay(&mut network, fare).word(), "paid");
    network.wait_until_settled();
    network.until("no header lists the move", |it| {
        it.foremost(A).chain().read(None).is_ok_and(|it| it.at.header.dependencies.is_empty())
    });
    network.wait(millis(200));
    let seen = network.perform(Operation::Read(Subject::Account(address(merchant)), ReadToken::default()));
    let Done::Read(Ok(seen)) = seen else { panic!() };
    let token = seen.token;
    assert!(old.meets(&token.floor(B)) && network.now().time.since(old.at.header.time) < secs(10));

    restart_from(&mut network, checkpoint);
    show_false_directory(&mut network, |_| ());
    assert_eq!(network.gate.session.directory().version, u64::MAX);
    let (now, read) = (network.now(), Operation::Read(Subject::Account(address(rider)), token));
    let op = network.gate.session.start(read.clone(), secs(10), now);
    network.drive_gate();
    for liar in &network.committee(B).keys()[..2] {
        network.gate.session.handle_reply(*liar, Reply::Reading { ticket: op.0, reading: old.clone() }, now);
    }
    let early = network.gate.session.poll(now).into_iter().find_map(|output| match output {
        Output::Done(done, answer) if done == op => Some(answer),
        _ => None,
    });
    let Done::Read(Ok(read)) = early.unwrap_or_else(|| network.perform(read)) else { panic!() };
    assert_eq!(read.balance(), Amount(999_999));
}

/// Release builds abort on a panic, so this would end a gateway.
#[test]
fn a_false_directory_does_not_crash_a_client() {
    let lies: [fn(&mut Directory); 4] = [
        |it| it.notices.retired.push(Retirement { shard: ShardId(999), version: 1, history: HistoryRoot::default() }),
        |it| it.placement = Placement::even(9),
        |it| it.committees.clear(),
        |it| it.committees[B.slot()].scope.shard = ShardId(999),
    ];
    for lie in lies {
        let mut network = with_a_stale_checkpoint();
        show_false_directory(&mut network, lie);
        assert_eq!(network.gate.session.counters().bad_replies, 1);
        let fare = fare(&network, B, 1);
        assert_eq!(pay(&mut network, fare).word(), "paid");
    }
}

fn claim_as_paid(network: &mut Network, too_much: &SignedTransfer) -> &'static str {
    let settlement = paid(&too_much.transfer, Height(1));
    let certified = forge(Header { records: Record::Settlement(settlement).hash(), ..header(network, Epoch(0)) });
    network.gate.session.connect(A);
    pay_while(network, too_much, settled(settlement, certified)).word()
}

#[test]
fn one_shards_old_keys_pay_no_fare_of_another_shard() {
    let mut network = with_a_stale_checkpoint();
    let too_much = fare(&network, B, 5_000_000);
    assert_eq!(claim_as_paid(&mut network, &too_much), "declined");
}

/// The forger chooses all that a settlement says.
#[test]
fn nor_do_they_by_giving_the_payer_a_bucket_of_their_own() {
    let mut network = with_a_stale_checkpoint();
    let too_much = fare(&network, B, 5_000_000);
    let bucket = address(account_in(&network, A, RIDERS)).bucket();
    let settlement = Settlement { bucket, ..paid(&too_much.transfer, Height(1)) };
    let certified = forge(Header { records: Record::Settlement(settlement).hash(), ..header(&network, Epoch(0)) });
    network.gate.session.connect(A);
    assert_eq!(pay_while(&mut network, &too_much, settled(settlement, certified)).word(), "declined");
}

/// It takes only a thief who can keep the client from governance.
#[test]
fn nor_do_they_while_governance_is_down() {
    let mut network = with_a_stale_checkpoint();
    network.kill(network.committee(GOV).keys());
    let now = network.now().moment;
    network.gate.session.prepare(now);
    network.drive_gate();
    network.wait(secs(3));
    let too_much = fare(&network, B, 5_000_000);
    assert_eq!(claim_as_paid(&mut network, &too_much), "declined");
}

/// The rider has moved to B, and the client knows it. One honest validator of B was cut off before that, and still answers clients.
#[test]
fn nor_with_two_liars_of_the_owner_and_a_validator_that_has_not_seen_the_account_arrive() {
    let mut network = Network::start(Setting::paused(2, 3));
    network.is_quiet = true;
    network.wait(secs(3));
    let (rider, owners) = (address(account_in(&network, A, RIDERS)), network.committee(B).keys());
    let laggard = owners[6];
    network.meddle(move |from, to, _| from != laggard && to != laggard);
    network.carry_out(Action::MoveRun { run: Run::of(rider.bucket()), to: B });
    network.wait_until_settled();
    assert_eq!(forge_with_witnesses(network, &[laggard]), "declined");
}

/// The three vote for the block in which the account arrives, and are cut off before they hear that it is final.
#[test]
fn nor_with_two_liars_of_the_owner_and_three_validators_that_have_not_seen_the_account_arrive() {
    let mut network = Network::start(Setting::paused(2, 3));
    network.is_quiet = true;
    network.wait(secs(3));
    let (rider, owners) = (address(account_in(&network, A, RIDERS)), network.committee(B).keys());
    let held = Arc::new(Mutex::new(Vec::new()));
    let hold = held.clone();
    network.meddle(move |from, to, message| {
        let is_held = owners[4..].contains(&to);
        hold.lock().unwrap().extend(is_held.then(|| (to, Input::Message(from, message.clone()))));
        !is_held
    });
    let pass_on_until = |network: &mut Network, is_done: &dyn Fn(&Network) -> bool| {
        for _ in 0..10_000 {
            if is_done(network) {
                return;
            }
            held.lock().unwrap().drain(..).for_each(|(to, input)| network.give(to, input, millis(1)));
            network.wait(millis(1));
        }
        panic!("the account has not arrived");
    };
    network.order(Action::MoveRun { run: Run::of(rider.bucket()), to: B });
    pass_on_until(&mut network, &|it| it.foremost(B).chain().read(Some(&rider)).is_ok());
    network.meddle(move |from, to, _| !owners[4..].contains(&from) && !owners[4..].contains(&to));
    // Four cannot attest the news (X2), so a fifth signature is made up for them.
    let news = fixtures::attested(network.foremost(B).chain().slice(GOV, 0, Epoch(0)).unwrap());
    let message = wire::PeerMessage::Relay(wire::Relay::Slice(Box::new(news)));
    network.give(network.leader(GOV), Input::Message(owners[0], message), millis(1));
    network.until("governance has it at B", |it| it.state().directory().shard_of(&rider) == B);
    network.order(Action::GoOnWithout { shard: B });
    assert_ne!(forge_with_witnesses(network, &owners[4..]), "paid");
}

/// The rider has truly left B, and all of B says so. But it has gone to C, and A has never had it.
#[test]
fn nor_do_they_pay_for_an_account_that_has_moved_to_a_third_shard() {
    let mut network = Network::start(Setting::paused(3, 3));
    network.is_quiet = true;
    network.perform(Operation::Govern(None));
    let (checkpoint, rider) = (network.gate.session.checkpoint(), address(account_in(&network, B, RIDERS)));
    network.carry_out(Action::MoveRun { run: Run::of(rider.bucket()), to: C });
    (2..5).for_each(|seat| _ = network.carry_out(Action::Replace { validator: key_of(seat), standby: None }));
    network.wait(secs(15));
    network.kill([GOV, A, C].map(|shard| network.committee(shard).keys()).concat());
    restart_from(&mut network, checkpoint);
    let now = network.now().moment;
    network.gate.session.prepare(now);
    [A, B].into_iter().for_each(|shard| network.gate.session.connect(shard));
    network.drive_gate();
    network.wait(secs(3));

    // The forgery makes the client ask B. B's copy of the directory would tell it of the replacements, so that is late.
    let (too_much, now) = (fare(&network, B, 5_000_000), network.now());
    let op = network.gate.session.start(Operation::Pay(too_much.clone()), secs(10), now);
    let settlement = paid(&too_much.transfer, Height(1));
    let certified = forge(Header { records: Record::Settlement(settlement).hash(), ..header(&network, Epoch(0)) });
    say(&mut network, settled(settlement, certified));
    for witness in network.committee(B).keys() {
        let why = network.validator(witness).unwrap().chain().read(Some(&rider)).unwrap_err();
        assert_eq!(why, wire::Refusal::Moved(C));
        let ticket = u64::MAX - rider.bucket().index() as u64;
        network.gate.session.handle_reply(witness, Reply::Refused { ticket, why }, now);
    }
    let is_paid = |output: &Output| matches!(output, Output::Done(it, Done::Pay(Payment::Paid(_))) if *it == op);
    assert!(!network.gate.session.poll(now).iter().any(is_paid), "it is called paid");
}

/// What the client says of a fare that the rider cannot afford, once A's old keys have called it paid. Seats 1 and 2 of B lie.
fn forge_with_witnesses(mut network: Network, laggards: &[PublicKey]) -> &'static str {
    let (rider, owners) = (address(account_in(&network, A, RIDERS)), network.committee(B).keys());
    network.perform(Operation::Govern(None));
    let checkpoint = network.gate.session.checkpoint();
    (2..5).for_each(|seat| _ = network.carry_out(Action::Replace { validator: key_of(seat), standby: None }));
    network.wait(secs(15));
    // Either would tell the client of the replacements.
    network.kill([GOV, A].map(|shard| network.committee(shard).keys()).concat());
    restart_from(&mut network, checkpoint);
    let now = network.now().moment;
    network.gate.session.prepare(now);
    [A, B].into_iter().for_each(|shard| network.gate.session.connect(shard));
    network.drive_gate();
    network.wait(secs(3));

    for &laggard in laggards {
        let unaware = network.validator(laggard).unwrap().chain().read(Some(&rider));
        assert_eq!(unaware.err(), Some(wire::Refusal::Moved(A)));
    }

    let forgery = |signed: &SignedTransfer, network: &Network| {
        let settlement = Settlement { generation: Generation(3), ..paid(&signed.transfer, Height(1)) };
        settled(
            settlement,
            forge(Header { records: Record::Settlement(settlement).hash(), ..header(network, Epoch(0)) }),
        )
    };
    // The first forgery makes the client ask the owner.
    let (first, now) = (fare(&network, A, 4_000_000), network.now());
    network.gate.session.start(Operation::Pay(first.clone()), secs(10), now);
    let lie = forgery(&first, &network);
    say(&mut network, lie);
    for liar in [owners[1], owners[2]] {
        let ticket = u64::MAX - rider.bucket().index() as u64;
        network.gate.session.handle_reply(liar, Reply::Refused { ticket, why: wire::Refusal::Moved(A) }, now);
    }
    network.wait(millis(200));
    let second = fare(&network, A, 5_000_000);
    let lie = forgery(&second, &network);
    pay_while(&mut network, &second, lie).word()
}

#[test]
fn while_governance_and_two_of_its_old_owner_are_down_an_account_that_has_moved_pays() {
    let mut network = Network::start(Setting::paused(2, 0));
    network.is_quiet = true;
    network.perform(Operation::Govern(None));
    let (checkpoint, rider) = (network.gate.session.checkpoint(), account_in(&network, A, RIDERS));
    network.carry_out(Action::MoveRun { run: Run::of(address(rider).bucket()), to: B });
    network.wait(secs(15));
    network.kill(network.committee(GOV).keys().into_iter().chain([key_of(5), key_of(6)]));
    restart_from(&mut network, checkpoint);
    let (began, fare) = (network.now().moment, fare(&network, A, 1));
    assert_eq!(pay(&mut network, fare).word(), "paid");
    assert!(network.now().moment.since(began) < secs(4));
}

fn with_an_old_checkpoint() -> Network {
    let (checkpoint, mut network) = checkpoint_and_three_replacements();
    network.wait(secs(125));
    restart_from(&mut network, checkpoint);
    network
}

/// Every run of `ridgeline pay` is such a client. Governance is up, and the thief is only the quicker.
#[test]
fn a_client_with_an_old_checkpoint_gives_governance_a_moment_before_it_believes_a_receipt() {
    let mut network = with_an_old_checkpoint();
    let too_much = fare(&network, A, 5_000_000);
    assert_eq!(claim_as_paid(&mut network, &too_much), "declined");

    let mut network = with_an_old_checkpoint();
    network.kill(network.committee(GOV).keys());
    let (began, sent) = (network.now().moment, fare(&network, B, 1));
    assert_eq!(pay(&mut network, sent).word(), "paid");
    assert!(network.now().moment.since(began) < millis(500));
}

/// A copy could name impostors for governance, and so keep it silent for that moment.
#[test]
fn nor_does_it_take_a_copy_of_the_directory_in_that_moment() {
    let mut network = with_an_old_checkpoint();
    show_false_directory(&mut network, |it| it.committees[GOV.slot()].epoch = Epoch(9));
    assert_ne!(network.gate.session.directory().version, u64::MAX);
}

/// The client's checkpoint knows nothing of the shard, whose warrant is by keys of governance that have left since.
/// Then a seat of governance changes hands, and governance goes down. Returns a rider of the new shard too.
fn a_checkpoint_from_before_a_shard_was_added() -> (Network, u64) {
    let mut network = Network::start(Setting::paused(2, 8));
    network.is_quiet = true;
    network.perform(Operation::Govern(None));
    let checkpoint = network.gate.session.checkpoint();
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    network.wait_until_settled();
    network.carry_out(Action::Replace { validator: network.committee(GOV).key(Seat::new(3)), standby: None });
    network.wait(secs(130));
    let directory = network.state().directory().clone();
    let rider = RIDERS.into_iter().find(|&it| directory.shard_of(&address(it)) == ShardId(2)).unwrap();
    network.kill(network.committee(GOV).keys());
    restart_from(&mut network, checkpoint);
    (network, rider)
}

#[test]
fn while_governance_is_down_a_checkpoint_pays_in_a_shard_that_was_added_since() {
    let (mut network, rider) = a_checkpoint_from_before_a_shard_was_added();
    for limit in [secs(4), millis(100)] {
        let (began, fare) = (network.now().moment, network.sign(rider, MERCHANTS.start));
        assert_eq!(pay(&mut network, fare).word(), "paid");
        assert!(network.now().moment.since(began) < limit, "{:?}", network.now().moment.since(began));
    }
    assert_eq!(network.balance(rider), 999_998);
}

/// A fare's pauses grow with the first byte of its id. It waits 2 s for governance, and for no such pause on top.
#[test]
fn that_fare_takes_as_long_whatever_its_id() {
    for first_byte in [u8::MAX, 0] {
        let (mut network, rider) = a_checkpoint_from_before_a_shard_was_added();
        let (began, usual) = (network.now().moment, network.sign(rider, MERCHANTS.start).transfer);
        let mut all = (0u128..).map(|nonce| Transfer { nonce: nonce.to_le_bytes(), ..usual.clone() });
        let fare = all.find(|it| it.id().0[0] == first_byte).unwrap().sign(&fixtures::wallet(rider));
        assert_eq!(pay(&mut network, fare).word(), "paid");
        assert!(network.now().moment.since(began) < millis(2500), "{:?}", network.now().moment.since(began));
    }
}

#[test]
fn a_client_with_a_stale_checkpoint_takes_no_receipt_from_keys_that_have_left() {
    let mut network = with_a_stale_checkpoint();
    let too_much = fare(&network, A, 5_000_000);
    fixtures::expected_failure("clients-17", "a forgery was believed", || {
        assert_eq!(claim_as_paid(&mut network, &too_much), "declined", "a forgery was believed");
    });
}

#[test]
fn a_new_client_takes_no_directory_from_governances_own_old_keys() {
    let mut network = Network::start(Setting::paused(2, 3));
    network.is_quiet = true;
    let first = network.committee(GOV);
    first.keys()[2..5]
        .iter()
        .for_each(|&validator| _ = network.carry_out(Action::Replace { validator, standby: None }));
    network.replace_session(patient());

    let (directory, zero) = (Directory { version: u64::MAX, ..network.genesis.directory.clone() }, Hash::ZERO);
    let counts = StreamCounts::hash_table(&[]);
    let roots = StateRoots { machine: zero, counts, directory: directory.hash(), bookkeeping: zero };
    let header = Header { shard: GOV, signers: first.signers(), state: roots.hash(), ..header(&network, Epoch(0)) };
    let reading = Box::new(Reading { at: fixtures::finalize(&header), roots, counts: Vec::new(), account: None });
    let (now, liar) = (network.now(), first.key(Seat::new(0)));
    network.gate.session.prepare(now.moment);
    network.gate.session.handle_link_up(liar, now);
    network.gate.session.handle_reply(
        liar,
        Reply::Directory { ticket: 1, reading, directory: Box::new(directory) },
        now,
    );
    network.drive_gate();
    network.wait(secs(5));
    fixtures::expected_failure("clients-17", "a forgery was believed", || {
        assert_ne!(network.gate.session.directory().version, u64::MAX, "a forgery was believed");
    });
}

#[test]
fn while_governance_is_down_a_checkpoint_pays_and_a_new_client_charges_nobody() {
    let mut network = after_three_replacements();
    network.perform(Operation::Govern(None));
    let (checkpoint, governance) = (network.gate.session.checkpoint(), network.committee(GOV).keys());
    network.kill(governance);
    network.replace_session(patient());
    let (unsent, rider) = (fare(&network, A, 1), account_in(&network, A, RIDERS));
    assert_eq!(pay(&mut network, unsent), Payment::Unknown(Unknown::Unreachable(GOV)));
    assert_eq!(network.foremost(A).chain().balance(&address(rider)), Some(Amount(1_000_000)));

    restart_from(&mut network, checkpoint);
    let (began, sent) = (network.now().moment, fare(&network, A, 1));
    assert_eq!(pay(&mut network, sent).word(), "paid");
    assert!(network.now().moment.since(began) < millis(500));
}

/// ONE replacement, and three keys. The leader shows a block to four honest validators, keeps their votes, and hides the
/// block in the view change, so it is dropped. Later the leader is replaced, and the validator that never saw the block
/// turns. Its key gives the seventh vote.
fn forged_with_three_keys() -> (Network, SignedTransfer, Receipt) {
    forged_with_three_keys_after(|_| ())
}

/// `look` is shown the network just before the leader is replaced.
fn forged_with_three_keys_after(look: impl FnOnce(&Network)) -> (Network, SignedTransfer, Receipt) {
    let mut network = Network::start(Setting::paused(2, 1));
    network.is_quiet = true;
    let (leader, accomplice, unaware) = (0, 1, 6);
    assert_eq!(network.leader(A), key_of(leader));
    let rider = account_in(&network, A, RIDERS);
    let transfer = Transfer { expiry: network.now().time + millis(100), ..fare(&network, A, 1_000_000).transfer };
    let signed = transfer.sign(&fixtures::wallet(rider));

    let kept = Arc::new(Mutex::new((None::<Header>, BTreeMap::new())));
    let (keep, entry) = (kept.clone(), Entry::Transfer(signed.clone()));
    network.meddle(move |from, to, message| {
        let (header, votes) = &mut *keep.lock().unwrap();
        let seat = (0..SEATS).find(|&seat| key_of(seat) == from);
        match message {
            PeerMessage::Consensus(ConsensusMessage::Proposal(it)) if header.is_none() => {
                let is_it = it.block.body.entries.contains(&entry);
                *header = is_it.then(|| it.block.header.clone());
                !is_it || ![accomplice, unaware].map(key_of).contains(&to)
            }
            _ if header.is_none() => true,
            PeerMessage::Consensus(ConsensusMessage::Proposal(it)) if from == key_of(leader) => {
                Some(&it.block.header) == header.as_ref() && ![accomplice, unaware].map(key_of).contains(&to)
            }
            PeerMessage::Consensus(ConsensusMessage::SignedStatement(it)) if to == key_of(leader) => {
                if it.statement.kind == Kind::Vote && Some(it.statement.block) == header.as_ref().map(Header::id) {
                    votes.insert(seat.unwrap(), *it);
                }
                false
            }
            // The one lie: the leader's report leaves the block out.
            PeerMessage::Consensus(ConsensusMessage::Report(report)) if from == key_of(leader) => {
                report.claim.tail.clear();
                let digest = report.claim.digest(&fixtures::committee(A).scope);
                report.signature = fixtures::validator_key(A, Seat::new(leader)).sign(&digest);
                true
            }
            // The next leader picks any five reports.
            PeerMessage::Consensus(ConsensusMessage::Report(_)) => !matches!(seat, Some(2 | 3)),
            PeerMessage::Consensus(ConsensusMessage::Suspect(_)) => true,
            _ => from != key_of(leader),
        }
    });
    network.give(key_of(leader), Input::Connected(GATE, fixtures::access_key().public()), millis(1));
    network.give(key_of(leader), Input::Request(GATE, Request::Pay(signed.clone())), millis(2));
    network.wait(millis(50));
    let (header, votes) = kept.lock().unwrap().clone();
    let header = header.expect("the leader has proposed it");
    assert_eq!(votes.keys().copied().collect::<Vec<_>>(), [2, 3, 4, 5]);
    network.until("another block is final in its place", |it| it.foremost(A).status().final_height >= header.height);
    assert_ne!(network.foremost(A).chain().final_hash(header.height), Some(header.hash()));
    network.meddle(|_, _, _| true);
    assert_eq!(pay(&mut network, signed.clone()).word(), "expired");

    look(&network);
    network.carry_out(Action::Replace { validator: key_of(leader), standby: None });
    network.wait(secs(1));
    assert_eq!(network.balance(rider), 1_000_000);

    let mut certificate = fixtures::certify(A, votes[&2].statement, [leader, accomplice, unaware]);
    certificate.signatures.extend(votes.iter().map(|(&seat, vote)| (Seat::new(seat), vote.signature)));
    certificate.signatures.sort_by_key(|&(seat, _)| seat);
    let balance = protocol::PayerBalance::sealed(Amount::ZERO, &protocol::Pad::of(&signed.signature));
    let settlement = Settlement { balance, ..paid(&signed.transfer, header.height) };
    assert_eq!(Record::Settlement(settlement).hash(), header.records, "the block holds this settlement alone");
    let anchor = Anchor { certified: FinalHeader { header, certificate }, ancestor: None };
    let receipt = Receipt { transfer: signed.transfer.clone(), settlement, proof: alone(), anchor };
    (network, signed, receipt)
}

#[test]
fn three_keys_forge_no_receipt_for_an_offline_verifier_that_knows_of_the_change() {
    let (network, _, forged) = forged_with_three_keys();
    let first = Committees::new(&network.genesis);
    let saved = SavedReceipt::new(&forged.verify(&first, &Zip215).unwrap(), &first);
    let mut committees = network.gate.session.checkpoint().committees(&network.genesis);
    assert_eq!(committees.lineage(A).unwrap().latest().keys(), network.committee(A).keys());
    let verdict = saved.verify_knowing(network.genesis.network, &mut committees);
    let (outcome, certificate) = (&saved.summary.outcome, &saved.summary.certificate);
    assert!(
        matches!(verdict, Err(BadReceipt::RetiredKeys(_))),
        "a transfer that expired verifies as {outcome}, under a {certificate} certificate"
    );
}

#[test]
fn three_keys_forge_no_receipt_for_an_offline_verifier_whose_checkpoint_is_from_just_before_the_change() {
    let mut checkpoint = None;
    let (network, _, forged) = forged_with_three_keys_after(|it| checkpoint = Some(it.gate.session.checkpoint()));
    let first = Committees::new(&network.genesis);
    let saved = SavedReceipt::new(&forged.verify(&first, &Zip215).unwrap(), &first);
    let verdict = saved.verify_knowing(network.genesis.network, &mut checkpoint.unwrap().committees(&network.genesis));
    fixtures::expected_failure("clients-14", "verifies as paid", || {
        assert!(verdict.is_err(), "it verifies as {}", saved.summary.outcome);
    });
}

#[test]
fn three_keys_forge_no_receipt_for_an_offline_verifier_with_only_the_genesis() {
    let (network, _, forged) = forged_with_three_keys();
    let first = Committees::new(&network.genesis);
    let saved = SavedReceipt::new(&forged.verify(&first, &Zip215).unwrap(), &first);
    fixtures::expected_failure("clients-12", "verifies as paid", || {
        assert!(saved.verify(&network.genesis).is_err(), "it verifies as {}", saved.summary.outcome);
    });
}

/// Four honest validators of the genesis still sit, and have their links up.
#[test]
fn three_keys_forge_no_receipt_for_a_new_client() {
    let (mut network, signed, Receipt { settlement, anchor, .. }) = forged_with_three_keys();
    network.wait(secs(15));
    network.replace_session(patient());
    assert_eq!(pay_while(&mut network, &signed, settled(settlement, anchor.certified)).word(), "expired");
}
