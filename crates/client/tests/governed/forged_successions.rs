//! M5: a snapshot of a true block, signed by the keys that sit, whose successions were forged with keys that have left.

use crate::network::{A, Network, Setting, millis, secs};
use chain::{BadSnapshot, Chain, Restore};
use protocol::wire::{CatchUp, PartId, PeerMessage, SnapshotPart};
use protocol::*;
use std::sync::mpsc;
use validator::Input;

/// Three keys that have left, and two liars that sit.
const THIEVES: [usize; 5] = [0, 1, 2, 5, 6];

/// The true succession, but for what `change` does to it, under the first keys.
fn forge(model: &Introduction, change: impl Fn(&mut Succession)) -> Introduction {
    let mut model = model.succession().unwrap().clone();
    change(&mut model);
    let (signers, successor) = (fixtures::committee(A).signers(), Some(model.next.hash()));
    let header = Header { signers, successor, ..model.end.header };
    let statement = Statement { kind: Kind::Commit, epoch: header.epoch, view: View(0), block: header.id() };
    let end = FinalHeader { header, certificate: fixtures::certify(A, statement, THIEVES) };
    Succession { end, next: model.next }.into()
}

/// The first part of the chain's snapshot, with other successions.
fn head_with(chain: &Chain, forged: Vec<Introduction>) -> Vec<u8> {
    let (head, known) = (chain.snapshot().unwrap().part(0).unwrap(), chain.lineage().since(Epoch(0)).to_vec());
    // The version and the number of parts come before them.
    [&head[..6], &codec::encode(&forged), &head[6 + codec::encoded_len(&known)..]].concat()
}

/// One succession stands for all. It leads to the keys that sit, but gives one of them another address.
fn forged_head(chain: &Chain) -> Vec<u8> {
    let last = chain.lineage().since(Epoch(0)).last().unwrap();
    head_with(chain, vec![forge(last, |it| it.next.members[3].endpoint = "elsewhere.invalid:7000".into())])
}

fn after_three_replacements() -> Network {
    let mut network = Network::start(Setting::paused(2, 4));
    network.is_quiet = true;
    for validator in network.committee(A).keys().into_iter().take(3) {
        network.carry_out(Action::Replace { validator, standby: None });
    }
    network.wait_until_settled();
    network.wait(secs(2));
    network
}

/// A standby that knows the newest directory asks a liar for its snapshot.
fn seat_a_standby(is_forged: bool) {
    let mut network = after_three_replacements();
    let chain = network.foremost(A).chain();
    let (snapshot, head) = (chain.snapshot().unwrap(), is_forged.then(|| forged_head(chain)));
    let (seated, spare) = (network.committee(A).keys(), network.state().spares()[0].key);

    let ((overheard, questions), liar) = (mpsc::channel(), seated[6]);
    network.meddle(move |from, to, message| match message {
        PeerMessage::CatchUp(CatchUp::WantPart(asked)) if from == spare => {
            if to == liar {
                overheard.send(asked.index).ok();
            }
            false
        }
        _ => true,
    });
    network.order(Action::Replace { validator: seated[4], standby: Some(spare) });
    for _ in 0..1_000 {
        network.wait(millis(10));
        for index in questions.try_iter() {
            let bytes = head.clone().filter(|_| index == 0).or(snapshot.part(index)).unwrap();
            let part = CatchUp::Part(SnapshotPart { id: PartId { height: snapshot.height(), index }, bytes });
            network.give(spare, Input::Message(liar, PeerMessage::CatchUp(part)), millis(1));
        }
    }
    network.meddle(|_, _, _| true);
    network.until("it has its seat, and signs", |network| network.is_active(spare));
}

#[test]
fn a_true_snapshot_with_forged_successions_is_refused() {
    seat_a_standby(true);
}

#[test]
fn control_the_same_snapshot_with_its_true_successions() {
    seat_a_standby(false);
}

/// Each leads to the very committee that sits. Whoever kept it would pass it on, and call true receipts forged.
#[test]
fn a_snapshot_is_refused_if_an_earlier_succession_is_forged_or_left_out() {
    let network = after_three_replacements();
    let chain = network.foremost(A).chain();
    let begin = |all| Restore::begin(network.genesis.clone(), A, &head_with(chain, all), &Zip215).map(drop);
    let [first, second, third] = chain.lineage().since(Epoch(0)) else { panic!() };
    begin(vec![first.clone(), second.clone(), third.clone()]).unwrap();

    let ends_early = forge(first, |it| it.end.header.height = Height(1));
    for forged in [vec![ends_early, second.clone(), third.clone()], vec![forge(third, |_| {})]] {
        assert!(matches!(begin(forged), Err(BadSnapshot::Mismatch("bookkeeping"))));
    }
}

/// Also returns a final header and the committee from before it.
fn after_a_rescue() -> (Network, FinalHeader, Committee) {
    let mut network = Network::start(Setting::paused(2, 4));
    network.is_quiet = true;
    network.wait(secs(3));
    let (first, model) = (network.committee(A), network.foremost(A).chain().final_header().unwrap().clone());
    network.kill(first.keys()[..4].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.carry_out(Action::Rescue { shard: A, survivors: first.keys()[4..].to_vec() });
    network.wait(secs(2));
    (network, model, first)
}

/// Whoever kept it would pass it on in every bulletin, in a page that nobody takes.
#[test]
fn a_snapshot_is_refused_if_a_forged_rejoin_is_padded() {
    let (network, model, first) = after_a_rescue();
    let chain = network.foremost(A).chain();
    let rejoin = Succession { end: model, next: Committee { epoch: Epoch(1), ..first } }.into();
    let rejoin = forge(&rejoin, |it| it.next.members[0].endpoint = "x".repeat(1 << 20));
    // It fills the first page, so the warrant has the next part to itself, and all other parts come one later.
    let (snapshot, mut head) = (chain.snapshot().unwrap(), head_with(chain, vec![rejoin]));
    head[2..6].copy_from_slice(&(snapshot.parts() + 1).to_le_bytes());
    const PAGE: u8 = 7;
    let page = codec::encode(&(1u32, vec![(PAGE, chain.lineage().since(Epoch(0)))]));
    let verdict = Restore::begin(network.genesis.clone(), A, &head, &Zip215).and_then(|mut it| it.add(&page));
    assert!(matches!(verdict, Err(BadSnapshot::Mismatch("successions"))), "{verdict:?}");
}

/// No root covers the last rejoin before a rescue. This one says that epoch 0 ended at height 1, with a block that never was.
#[test]
fn a_forged_rejoin_before_a_rescue_changes_no_verdict() {
    let (network, model, first) = after_a_rescue();
    let chain = network.foremost(A).chain();
    let [warrant] = chain.lineage().since(Epoch(0)) else { panic!() };
    let rejoin = Succession { end: model.clone(), next: Committee { epoch: Epoch(1), ..first } }.into();
    let rejoin = forge(&rejoin, |it| it.end.header.height = Height(1));
    let head = head_with(chain, vec![rejoin.clone(), warrant.clone()]);
    let (snapshot, mut restore) =
        (chain.snapshot().unwrap(), Restore::begin(network.genesis.clone(), A, &head, &Zip215).unwrap());
    (1..snapshot.parts()).for_each(|index| restore.add(&snapshot.part(index).unwrap()).unwrap());
    let misled = restore.finish().unwrap();

    let start = warrant.origin().unwrap().height;
    let above = fixtures::finalize(&Header { height: start.next(), ..model.header.clone() });
    assert!(model.header.height > Height(1));
    for lineage in [chain.lineage(), misled.lineage()] {
        assert_eq!(lineage.verify(model.clone(), &Zip215).map(drop), Ok(()));
        assert_eq!(lineage.verify(above.clone(), &Zip215).map(drop), Err(Invalid::OutsideEpoch(start)));
        assert!(lineage.has_superseded(&rejoin.succession().unwrap().end.header), "a false block passes for true");
    }
}
