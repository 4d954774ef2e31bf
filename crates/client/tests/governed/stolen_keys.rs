//! M5: a thief holds all the keys of the genesis that have since been replaced. One validator that sits is a liar, and
//! passes on what those keys sign. Whoever knows a later committee must refuse it.

use crate::network::{A, B, C, GOV, Network, Setting, millis, secs, standby};
use chain::{Chain, KeyChanges, Rejected, Snapshot};
use protocol::wire::{CatchUp, ConsensusMessage, FinalRun, Membership, PeerMessage, Relay, SnapshotPart};
use protocol::*;
use std::sync::mpsc;
use validator::Input;

/// Three keys leave. With the two liars that a committee may hold, that makes five.
pub fn replace_three(network: &mut Network, shard: ShardId) {
    for validator in network.committee(shard).keys().into_iter().take(3) {
        network.carry_out(Action::Replace { validator, standby: None });
    }
    network.wait_until_settled();
    network.wait(secs(1));
}

/// A header of any shard, under the keys that `robbed` had in the genesis.
pub fn sign_as(robbed: ShardId, header: Header) -> FinalHeader {
    let header = Header { signers: fixtures::committee(robbed).signers(), ..header };
    let statement = Statement { kind: Kind::Vote, epoch: header.epoch, view: View(0), block: header.id() };
    let digest = statement.digest(&Scope { network: fixtures::NETWORK, shard: header.shard });
    let signatures = Seat::all().map(|seat| (seat, fixtures::validator_key(robbed, seat).sign(&digest))).collect();
    FinalHeader { header, certificate: Certificate { statement, signatures } }
}

/// The true directory, but newer than any that governance will make soon, and with one more change.
fn false_directory(network: &Network, change: Change) -> Directory {
    let mut directory = Directory { version: 1_000, ..Directory::clone(network.state().directory()) };
    directory.apply(&change);
    directory
}

/// By governance's first keys, in the name of `committee`.
fn false_bulletin(network: &Network, committee: &Committee, directory: Directory) -> Bulletin {
    let Bulletin { at, roots, other_books, .. } = network.foremost(GOV).chain().bulletin().unwrap();
    let bookkeeping = KeyChanges::NONE.bookkeeping(other_books);
    let roots = StateRoots { directory: directory.hash(), bookkeeping, ..roots };
    let (shard, epoch, state) = (committee.shard(), committee.epoch, roots.hash());
    let height = if shard == GOV { Height(1) } else { Height(1 << 40) };
    let at = sign_as(GOV, Header { shard, epoch, height, state, ..at.header });
    Bulletin { introductions: Vec::new(), at, roots, other_books, directory }
}

/// A rescue that hands a shard to governance's first keys.
pub fn false_rescue(network: &Network, shard: ShardId) -> Warrant {
    false_rescue_numbered(network, shard, 1_001)
}

fn false_rescue_numbered(network: &Network, shard: ShardId, number: u64) -> Warrant {
    let (chain, members) = (network.foremost(shard).chain(), fixtures::committee(GOV).members);
    let committee = Committee { epoch: chain.committee().epoch.next().next(), members, ..chain.committee().clone() };
    let charter = Charter { number, committee, start: Some(chain.tip().id()), author: fixtures::committee(GOV) };
    let directory = false_directory(network, Change::Charter(Box::new(charter.clone())));
    false_bulletin(network, &fixtures::committee(GOV), directory).warrant(|it| *it == charter).unwrap()
}

/// For fifteen seconds, the victims' questions for bulletins or for snapshots reach nobody but the liar, who answers them.
fn lie(
    network: &mut Network,
    liar: PublicKey,
    victims: &[PublicKey],
    answer: impl Fn(&PeerMessage) -> Option<PeerMessage>,
) {
    let ((overheard, questions), listed) = (mpsc::channel(), victims.to_vec());
    let about_snapshots =
        answer(&PeerMessage::Membership(Membership::WantBulletin { version: 0, known: [Epoch(0); 2] })).is_none();
    network.meddle(move |from, to, message| {
        let is_diverted = match message {
            PeerMessage::Membership(Membership::WantBulletin { .. }) => !about_snapshots,
            PeerMessage::CatchUp(CatchUp::WantPart(_) | CatchUp::WantFinal { .. }) => about_snapshots,
            _ => false,
        } && listed.contains(&from);
        if is_diverted && to == liar {
            overheard.send((from, message.clone())).unwrap();
        }
        !is_diverted
    });
    let mut deceived = Vec::new();
    for _ in 0..1_500 {
        network.wait(millis(10));
        for (victim, answer) in questions.try_iter().filter_map(|(from, question)| Some((from, answer(&question)?))) {
            network.give(victim, Input::Message(liar, answer), millis(1));
            deceived.push(victim);
        }
    }
    assert!(victims.iter().all(|victim| deceived.contains(victim)), "each must have asked the liar");
    network.meddle(|_, _, _| true);
}

fn serving(snapshot: Snapshot) -> impl Fn(&PeerMessage) -> Option<PeerMessage> {
    move |question| {
        let PeerMessage::CatchUp(CatchUp::WantPart(asked)) = question else { return None };
        let id = wire::PartId { height: snapshot.height(), index: asked.index };
        Some(PeerMessage::CatchUp(CatchUp::Part(SnapshotPart { id, bytes: snapshot.part(id.index)? })))
    }
}

/// The chain goes on by a block that only the stolen keys have signed.
fn false_snapshot(mut chain: Chain, robbed: ShardId) -> Snapshot {
    let executed = chain.draft(chain.tip(), chain.tip().time(), Seat::new(0)).finish();
    let certified = sign_as(robbed, chain.insert(executed).block().unwrap().header.clone());
    chain.finalize(&certified.certificate.verify(chain.committee(), &Zip215).unwrap());
    chain.snapshot().unwrap()
}

/// A standby asks for bulletins all the time, and a validator does when its shard stalls. One that believed this
/// directory would erase its key.
fn no_key_is_erased_by(forge: fn(&Network, Directory) -> Bulletin) {
    let mut network = Network::start(Setting::paused(2, 4));
    replace_three(&mut network, GOV);
    let (seated, spare) = (network.committee(A).keys(), network.state().spares()[0].key);
    let mut directory = false_directory(&network, Change::Retire(A, HistoryRoot::default()));
    directory.apply(&Change::Dismiss(spare));
    let bulletin = PeerMessage::Membership(Membership::Bulletin(Box::new(forge(&network, directory))));

    network.kill(seated[..3].to_vec());
    let (liar, victims) = (network.leader(GOV), [spare, seated[6]]);
    lie(&mut network, liar, &victims, |_| Some(bulletin.clone()));
    assert_eq!(victims.map(|victim| network.machines[&victim].retired), [false; 2]);

    // The forgery has left nothing behind that makes them deaf to the true governance.
    network.order(Action::GoOnWithout { shard: A });
    network.carry_out(Action::Replace { validator: liar, standby: Some(spare) });
    let (key, member) = standby(4);
    network.order(Action::AddStandby { member, site: None });
    network.install(key.clone(), None);
    network.until("the stalled validator lets it in", |network| network.machines[&seated[6]].admits(key.public()));
}

#[test]
fn old_keys_of_governance_prove_no_directory() {
    no_key_is_erased_by(|network, directory| false_bulletin(network, &fixtures::committee(GOV), directory));
}

#[test]
fn old_keys_of_governance_name_no_successors() {
    no_key_is_erased_by(|network, directory| {
        let (first, next) = (fixtures::committee(GOV), Committee { epoch: Epoch(99), ..fixtures::committee(GOV) });
        let model = false_bulletin(network, &first, directory.clone()).at.header;
        let end = sign_as(GOV, Header { epoch: Epoch(98), successor: Some(next.hash()), ..model });
        let bulletin = false_bulletin(network, &next, directory);
        Bulletin { introductions: vec![Succession { end, next }.into()], ..bulletin }
    });
}

#[test]
fn old_keys_of_governance_cannot_rescue_another_shard_and_speak_in_its_name() {
    no_key_is_erased_by(|network, directory| {
        let warrant = false_rescue(network, B);
        let bulletin = false_bulletin(network, &warrant.charter.committee, directory);
        Bulletin { introductions: vec![Introduction::Warrant(Box::new(warrant))], ..bulletin }
    });
}

/// It has no log, but its acquaintances show who sat in governance before it stopped.
#[test]
fn old_keys_of_governance_prove_no_directory_to_a_standby_that_has_restarted() {
    a_standby_hears_the_thief_first(true);
}

#[test]
fn nor_to_one_that_knows_only_the_genesis() {
    fixtures::expected_failure("money-x26", "it has erased its key", || a_standby_hears_the_thief_first(false));
}

fn a_standby_hears_the_thief_first(has_acquaintances: bool) {
    let mut network = Network::start(Setting::paused(1, 4));
    replace_three(&mut network, GOV);
    let (spare, liar) = (network.state().spares()[0].key, fixtures::committee(GOV).key(Seat::new(6)));
    let directory = false_directory(&network, Change::Dismiss(spare));
    let bulletin = false_bulletin(&network, &fixtures::committee(GOV), directory);
    network.kill([spare]);
    if !has_acquaintances {
        network.machine(spare).acquaintances = Default::default();
    }
    network.boot([spare]);
    lie(&mut network, liar, &[spare], |_| {
        Some(PeerMessage::Membership(Membership::Bulletin(Box::new(bulletin.clone()))))
    });
    assert!(!network.machines[&spare].retired, "it has erased its key");
    network.until("it is spare", |network| !network.state().spares().is_empty());
    network.carry_out(Action::Replace { validator: liar, standby: Some(spare) });
}

#[test]
fn old_keys_of_governance_bring_a_shard_no_slice_and_no_successors() {
    let mut network = Network::start(Setting::paused(2, 3));
    replace_three(&mut network, GOV);
    let (governance, chain) = (network.foremost(GOV).chain(), network.foremost(A).chain());
    let rejection = |entry| chain.draft(chain.tip(), chain.tip().time(), Seat::new(0)).add(entry, &Zip215).unwrap_err();
    let (present, wrong_keys) = (governance.committee().epoch, Rejected::Invalid(Invalid::WrongCommittee));

    let model = governance.slice(A, 0, present).unwrap();
    for (epoch, why) in [(Epoch(0), Rejected::Stale), (present, wrong_keys)] {
        let signers = fixtures::committee(GOV).signers();
        let source = fixtures::attest(&Header { epoch, signers, ..model.source.header.clone() });
        assert_eq!(rejection(Entry::Slice(Box::new(Slice { source, ..model.clone() }))), why);
    }
    let next = Committee { epoch: present.next(), ..fixtures::committee(GOV) };
    let end = sign_as(GOV, Header { successor: Some(next.hash()), ..model.source.header });
    let page = SuccessionPage { sender: GOV, successions: vec![Succession { end, next }] };
    assert_eq!(rejection(Entry::Successions(page)), wrong_keys);
}

/// A standby is assigned to `shard`, and the liar offers it the snapshot.
fn a_standby_refuses(network: &mut Network, shard: ShardId, snapshot: Snapshot) {
    let (seated, spare) = (network.committee(shard).keys(), network.state().spares()[0].key);
    network.meddle(move |from, _, message| from != spare || !matches!(message, PeerMessage::CatchUp(_)));
    network.order(Action::Replace { validator: seated[5], standby: Some(spare) });
    lie(network, seated[6], &[spare], serving(snapshot));
    assert!(!network.validator(spare).unwrap().chain().has_state());
    network.until("it has the true state", |network| network.validator(spare).unwrap().chain().has_state());
}

#[test]
fn a_snapshot_after_a_false_rescue_is_refused_even_while_the_shard_is_stalled() {
    for is_stalled in [false, true] {
        let mut network = Network::start(Setting::paused(2, 4));
        replace_three(&mut network, GOV);
        let mut chain = network.restore(&network.foremost(A).chain().snapshot().unwrap());
        chain.expect(Committees::new(&network.genesis).verify_warrant(false_rescue(&network, A), &Zip215).unwrap());
        if is_stalled {
            network.kill([0, 1, 5].map(|seat| chain.lineage().latest().key(Seat::new(seat))));
            network.until("it is marked", |network| network.state().directory().is_stalled(A));
        }
        a_standby_refuses(&mut network, A, false_snapshot(chain, GOV));
    }
}

/// As if the blocks that it lacks had been pruned. It hears no governance, and is offered only the liar's snapshot, if there is one.
fn empty_a_disk(network: &mut Network, victim: PublicKey, lie: Option<(PublicKey, Snapshot)>) {
    network.kill([victim]);
    network.machine(victim).disk = Default::default();
    start_far_behind(network, victim, lie);
}

fn start_far_behind(network: &mut Network, victim: PublicKey, lie: Option<(PublicKey, Snapshot)>) {
    let ((overheard, questions), liar) = (mpsc::channel(), lie.as_ref().map(|(liar, _)| *liar));
    network.meddle(move |from, to, message| match message {
        PeerMessage::Membership(_) => to != victim,
        PeerMessage::CatchUp(answer @ (CatchUp::Final(_) | CatchUp::Branch(_))) if to == victim => {
            *answer = CatchUp::Gone;
            true
        }
        PeerMessage::CatchUp(CatchUp::WantPart(_)) if from == victim && liar.is_some() => {
            if Some(to) == liar {
                overheard.send(message.clone()).unwrap();
            }
            false
        }
        _ => true,
    });
    network.boot([victim]);
    let Some((liar, snapshot)) = lie else { return network.wait(secs(30)) };
    let (answer, mut has_asked) = (serving(snapshot), false);
    for _ in 0..3_000 {
        network.wait(millis(10));
        for part in questions.try_iter().filter_map(|question| answer(&question)) {
            network.give(victim, Input::Message(liar, part), millis(1));
            has_asked = true;
        }
    }
    assert!(has_asked, "it must have asked the liar");
}

/// Only its acquaintances show that those keys have left governance. It has heard of a true rescue too, by the same keys.
#[test]
fn nor_does_a_validator_take_it_that_has_lost_its_disk() {
    for was_rescued in [false, true] {
        let mut network = Network::start(Setting::paused(2, 6));
        network.is_quiet = true;
        let first = network.committee(A).keys();
        if was_rescued {
            network.kill(first[..3].to_vec());
            network.until("it is marked", |network| network.state().directory().is_stalled(A));
            network.carry_out(Action::Rescue { shard: A, survivors: first[3..].to_vec() });
        }
        replace_three(&mut network, GOV);
        let mut chain = network.restore(&network.foremost(A).chain().snapshot().unwrap());
        chain.expect(Committees::new(&network.genesis).verify_warrant(false_rescue(&network, A), &Zip215).unwrap());
        let (victim, liar) = (first[5], first[6]);
        empty_a_disk(&mut network, victim, Some((liar, false_snapshot(chain, GOV))));
        let believed = network.validator(victim).unwrap().chain().committee().keys();
        assert_ne!(believed, fixtures::committee(GOV).keys(), "it has taken the thief's state");

        empty_a_disk(&mut network, victim, None);
        assert!(network.is_active(victim), "a true snapshot needs no word of governance");
    }
}

/// Two keys leave governance, and B is added as a third is set aside. B hears of that by a preview, and gets no slice. So its
/// directory is still that of the genesis, of whose governance the thief now has five keys. Returns B's validators.
fn an_added_shard_lets_a_third_key_leave() -> (Network, [PublicKey; SEATS]) {
    let mut network = Network::start(Setting::paused(1, 10));
    network.is_quiet = true;
    let [late, first] = [A, GOV].map(|shard| network.committee(shard).keys());
    first[..2].iter().for_each(|&validator| _ = network.carry_out(Action::Replace { validator, standby: None }));
    network.kill([first[2]]);
    network.meddle(move |from, _, it| {
        !(matches!(it, PeerMessage::Relay(_)) && (first[5..].contains(&from) || late.contains(&from)))
    });
    let seating = network.order(Action::Replace { validator: first[2], standby: None });
    network.until("the orders are out", |it| it.state().seatings()[0].aware.is_some());
    network.order(Action::AddShard { standbys: Vec::new() });
    let founders = network.state().directory().committee(B).unwrap().keys();
    network.meddle(move |from, to, it| match it {
        PeerMessage::Relay(Relay::Slice(_)) if founders.contains(&to) => false,
        PeerMessage::Relay(_) => !first[5..].contains(&from),
        _ => true,
    });
    network.see_seated(seating);
    assert_eq!(network.foremost(B).chain().directory().version, 0);
    (network, founders)
}

/// Only its charter shows that those keys have left: it has restarted, and so has no bulletin, and has lost its acquaintances.
#[test]
fn a_founder_that_has_no_directory_yet_believes_no_bulletin_by_keys_from_before_its_charter() {
    let (mut network, founders) = an_added_shard_lets_a_third_key_leave();
    let directory = false_directory(&network, Change::Retire(B, HistoryRoot::default()));
    let bulletin = Box::new(false_bulletin(&network, &fixtures::committee(GOV), directory));
    network.kill(founders);
    founders.iter().for_each(|&key| network.machine(key).acquaintances = Default::default());
    // Four finalize nothing, so they get no directory.
    network.boot(founders[..4].to_vec());
    lie(&mut network, fixtures::committee(GOV).key(Seat::new(6)), &founders[..4], |_| {
        Some(PeerMessage::Membership(Membership::Bulletin(bulletin.clone())))
    });
    assert!(founders.iter().all(|key| !network.machines[key].retired), "some have erased their keys");
    network.boot(founders);
    network.until("B serves", |it| it.state().role(B) == Some(governance::Role::Serving));
    network.audit();
}

/// The charter's number is so low that governance's true successions do not give it away.
#[test]
fn nor_does_it_take_a_snapshot_after_their_false_rescue() {
    let (mut network, founders) = an_added_shard_lets_a_third_key_leave();
    let (victim, liar) = (founders[5], founders[6]);
    network.kill([victim]);
    network.machine(victim).acquaintances = Default::default();
    network.wait(secs(10));
    let mut chain = network.restore(&network.foremost(B).chain().snapshot().unwrap());
    let warrant = false_rescue_numbered(&network, B, 1);
    chain.expect(Committees::new(&network.genesis).verify_warrant(warrant, &Zip215).unwrap());
    let copy = network.machine(victim).disk.clone();
    start_far_behind(&mut network, victim, Some((liar, false_snapshot(chain, GOV))));
    let believed = network.validator(victim).unwrap().chain().committee().keys();
    assert_ne!(believed, fixtures::committee(GOV).keys(), "it has taken the thief's state");

    network.kill([victim]);
    (network.machine(victim).disk, network.machine(victim).acquaintances) = (copy, Default::default());
    start_far_behind(&mut network, victim, None);
    assert!(network.is_active(victim), "a true snapshot needs no word of governance");
}

#[test]
fn a_snapshot_by_old_keys_of_the_shard_is_refused() {
    let mut network = Network::start(Setting::paused(2, 4));
    let chain = network.restore(&network.foremost(A).chain().snapshot().unwrap());
    replace_three(&mut network, A);
    a_standby_refuses(&mut network, A, false_snapshot(chain, A));
}

/// The lost keys sign it, and two liars. The one that offers it is a standby that the rescue has seated.
#[test]
fn a_standby_in_a_rescue_takes_a_snapshot_by_old_keys_only_from_a_survivor() {
    let mut network = Network::start(Setting::paused(2, 4));
    network.is_quiet = true;
    network.wait(secs(3));
    let snapshot = false_snapshot(network.restore(&network.foremost(A).chain().snapshot().unwrap()), A);
    let (first, spares) = (network.committee(A).keys(), [0, 1, 2, 3].map(|number| standby(number).1.key));
    network.kill(first[..4].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.meddle(move |from, _, message| !spares.contains(&from) || !matches!(message, PeerMessage::CatchUp(_)));
    let rescue = network.order(Action::Rescue { shard: A, survivors: first[4..].to_vec() });
    network.until("it is chartered", |network| !network.state().directory().notices.charters.is_empty());
    lie(&mut network, spares[3], &spares[..3], serving(snapshot));
    assert!(spares[..3].iter().all(|&victim| !network.validator(victim).unwrap().chain().has_state()));
    network.see_through(rescue);
}

/// A validator goes down in the moment after a rescue, so its log ends with a directory that lists the survivors. It hears that
/// three of them have been replaced, and restarts. Their keys and two liars sign a block, and one of those keys vouches for it.
#[test]
fn a_restart_gives_no_credit_to_a_survivor_that_has_left_since() {
    let mut network = Network::start(Setting::paused(2, 6));
    network.is_quiet = true;
    let first = network.committee(A).keys();
    let (victim, survivor) = (first[6], first[3]);
    network.kill(first[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    let rescue = network.order(Action::Rescue { shard: A, survivors: first[3..].to_vec() });
    // The mark stays until governance hears that the shard runs.
    network.until("it is chartered", |network| !network.state().directory().notices.charters.is_empty());
    network.meddle(|_, _, it| !matches!(it, PeerMessage::Membership(Membership::Health(_))));
    network.until("its log has the halt", |it| {
        !it.validator(victim).unwrap().chain().directory().notices.halts.is_empty()
    });
    network.wait(secs(2));
    network.meddle(|_, _, _| true);
    network.kill([victim]);
    network.see_through(rescue);
    let rescued = network.committee(A);
    // Their reports were dropped too. Those from before may lapse with any block, and governance seats no silent standby.
    let resumed = network.now().time;
    network.until("the standbys report again", |network| {
        let reports = network.state().spares().into_iter().filter_map(|it| network.state().report(&it.key));
        reports.filter(|report| report.time >= resumed).count() >= 3
    });
    first[3..6].iter().for_each(|&validator| _ = network.carry_out(Action::Replace { validator, standby: None }));

    network.meddle(move |_, to, it| to != victim || matches!(it, PeerMessage::Membership(_)));
    network.boot([victim]);
    let present = network.committee(A).keys();
    network
        .until("it has heard", |it| it.machines[&victim].acquaintances.committee.as_ref().unwrap().keys() == present);
    network.kill([victim]);
    let (liar, (overheard, questions)) = (rescued.keys()[0], mpsc::channel());
    network.meddle(move |from, to, it| {
        if (from, to) == (victim, liar) && matches!(it, PeerMessage::CatchUp(CatchUp::WantFinal { .. })) {
            overheard.send(()).unwrap();
        }
        to != victim
    });
    network.boot([victim]);
    assert!(network.machines[&victim].admits(survivor));

    let chain = network.validator(victim).unwrap().chain();
    assert!(chain.directory().is_stalled(A) && !chain.directory().notices.halts.is_empty());
    let block = chain.draft(chain.tip(), network.now().time, Seat::new(0)).finish().block().unwrap().clone();
    let statement = Statement { kind: Kind::Commit, epoch: rescued.epoch, view: View(0), block: block.header.id() };
    let sign = |seat| (seat, network.machines[&rescued.key(seat)].key.sign(&statement.digest(&rescued.scope)));
    let certificate = Certificate { statement, signatures: [0, 1, 3, 4, 5].map(Seat::new).map(sign).to_vec() };
    let run = PeerMessage::CatchUp(CatchUp::Final(FinalRun { blocks: vec![block], certificate }));
    let mut has_asked = false;
    for _ in 0..1_500 {
        network.wait(millis(10));
        for () in questions.try_iter() {
            [survivor, liar]
                .into_iter()
                .for_each(|from| network.give(victim, Input::Message(from, run.clone()), millis(1)));
            has_asked = true;
        }
    }
    assert!(has_asked, "it must have asked the liar");
    assert_ne!(network.validator(victim).unwrap().chain().tip().id(), statement.block, "it has forked");
    network.meddle(|_, _, _| true);
    network.until("it has caught up", |network| network.is_active(victim));
}

/// The state of height 0 is true, and has no signers. But the first keys can sign any block after it.
#[test]
fn a_standby_is_not_sent_back_to_the_genesis_and_from_there_onto_a_false_branch() {
    let mut network = Network::start(Setting::paused(2, 4));
    replace_three(&mut network, A);
    let chain = network.at_genesis(A);
    let block = chain.draft(chain.tip(), network.now().time, Seat::new(0)).finish().block().unwrap().clone();
    let (false_block, certificate) = (block.header.hash(), sign_as(A, block.header.clone()).certificate);
    let (run, parts) = (FinalRun { blocks: vec![block], certificate }, serving(chain.snapshot().unwrap()));

    let (seated, spare) = (network.committee(A).keys(), network.state().spares()[0].key);
    network.meddle(move |from, _, message| from != spare || !matches!(message, PeerMessage::CatchUp(_)));
    let replacement = network.order(Action::Replace { validator: seated[5], standby: Some(spare) });
    lie(&mut network, seated[6], &[spare], |question| match question {
        PeerMessage::CatchUp(CatchUp::WantFinal { .. }) => Some(PeerMessage::CatchUp(CatchUp::Final(run.clone()))),
        _ => parts(question),
    });
    assert_ne!(network.validator(spare).unwrap().chain().tip().id().hash, false_block, "it has forked");
    network.see_through(replacement);
}

/// One validator is dead, and the liars fall silent until the shard is marked. No rescue needs the old keys believed.
#[test]
fn liars_who_stall_their_shard_do_not_get_a_snapshot_by_old_keys_believed() {
    let mut network = Network::start(Setting::paused(2, 4));
    let chain = network.restore(&network.foremost(A).chain().snapshot().unwrap());
    replace_three(&mut network, A);
    let seated = network.committee(A).keys();
    network.kill([seated[0], seated[4], seated[5]]);
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    a_standby_refuses(&mut network, A, false_snapshot(chain, A));
}

#[test]
fn two_liars_who_offer_the_same_snapshot_by_old_keys_do_not_back_it() {
    let mut network = Network::start(Setting::paused(2, 4));
    let chain = network.restore(&network.foremost(A).chain().snapshot().unwrap());
    replace_three(&mut network, A);
    let (seated, spare) = (network.committee(A).keys(), network.state().spares()[0].key);
    let answer = serving(false_snapshot(chain, A));
    network.meddle(move |from, _, message| from != spare || !matches!(message, PeerMessage::CatchUp(_)));
    network.order(Action::Replace { validator: seated[4], standby: Some(spare) });
    for liar in [seated[5], seated[6]] {
        lie(&mut network, liar, &[spare], &answer);
    }
    assert!(!network.validator(spare).unwrap().chain().has_state());
}

/// Its charter is the true one. But its warrant is by keys that had left governance before that was made.
#[test]
fn an_added_shards_first_state_cannot_name_an_old_governance() {
    let mut network = Network::start(Setting::paused(2, 11));
    replace_three(&mut network, GOV);
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    let directory = Directory::clone(network.state().directory());
    let warrant = false_bulletin(&network, &fixtures::committee(GOV), directory).warrant(|_| true).unwrap();
    let warrant = Committees::new(&network.genesis).verify_warrant(warrant, &Zip215).unwrap();
    let snapshot = Chain::founded(network.genesis.clone(), warrant).snapshot().unwrap();
    a_standby_refuses(&mut network, C, snapshot);
}

/// The rule must not refuse what is true: every warrant here is by keys of governance that have left since.
#[test]
fn an_added_shard_is_rescued_again_and_again_while_governance_changes_its_keys() {
    let mut network = Network::start(Setting::paused(1, 7 + 3 * 7));
    network.carry_out(Action::AddShard { standbys: Vec::new() });
    network.open_gates();
    for _ in 0..2 {
        replace_three(&mut network, GOV);
        let seated = network.committee(B).keys();
        network.kill(seated[3..].to_vec());
        network.until("it is marked", |network| network.state().directory().is_stalled(B));
        network.carry_out(Action::Rescue { shard: B, survivors: seated[..3].to_vec() });
    }
    replace_three(&mut network, GOV);
    network.carry_out(Action::Replace { validator: network.leader(B), standby: None });
    network.audit();
    network.replace_session(crate::gate::patient());
    network.audit();
}

/// Two liars keep the certificates of governance's new committee to themselves, and fall silent. So the others' newest
/// final block is by the old keys. They need a fifth, who is far behind, and to whom a liar shows the new directory.
#[test]
fn governance_goes_on_though_its_only_snapshots_are_by_keys_that_have_just_left() {
    let mut network = Network::start(Setting::paused(1, 1));
    let (committee, leader) = (network.committee(GOV), network.leader(GOV));
    let followers: Vec<_> = committee.keys().into_iter().filter(|&key| key != leader).collect();
    let (liars, outgoing, straggler) = ([leader, followers[0]], followers[1], followers[2]);
    network.kill([straggler]);
    network.wait(secs(60));

    network.meddle(move |_, _, message| match message {
        PeerMessage::Consensus(ConsensusMessage::Certificate(it)) => {
            it.statement.epoch == committee.epoch || !it.is_final()
        }
        PeerMessage::CatchUp(CatchUp::Final(run)) => run.certificate.statement.epoch == committee.epoch,
        _ => true,
    });
    network.order(Action::Replace { validator: outgoing, standby: None });
    network
        .until("the leader's directory has the new keys", |network| network.state().directory().is_leaving(&outgoing));
    let height = network.foremost(GOV).chain().tip().id().height;

    for is_cut_off in [true, false] {
        network.meddle(move |from, to, message| match message {
            PeerMessage::Membership(Membership::Bulletin(_)) => true,
            _ if liars.contains(&from) => false,
            PeerMessage::CatchUp(_) if is_cut_off => to != straggler,
            // As if the blocks that it lacks had been pruned.
            PeerMessage::CatchUp(answer @ CatchUp::Final(_)) if to == straggler => {
                *answer = CatchUp::Gone;
                true
            }
            _ => true,
        });
        network.boot([straggler]);
        network.wait(secs(20));
    }
    network.until("governance goes on", |network| {
        network.validator(followers[3]).unwrap().chain().tip().id().height > height.next()
    });
}
