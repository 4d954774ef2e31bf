//! One short life of an honest shard, with fares, credits both ways, a dead leader, a lost disk and a new epoch. It
//! gives the seeds, and the truth against which whatever verifies is held.

use crate::shard::{GATE, NEIGHBOUR, OPENED, Remembering, SHARD, Shard, WALLETS, genesis, standby_key};
use chain::Chain;
use protocol::wire::{ConsensusMessage, PartId, PeerMessage, Relay, Reply, Request, ValidatorState};
use protocol::{
    Action, Bulletin, Committees, Condition, Entry, Epoch, Floor, Health, Height, PREVIEW_QUORUM, Reading, Receipt,
    Rejoin, SEATS, Seat, ShardId, SignedTransfer, Slice, SuccessionPage, Time, fixtures,
};
use std::sync::LazyLock;
use std::time::Duration;
use validator::{Config, Input};

pub struct Samples {
    pub messages: Vec<PeerMessage>,
    pub requests: Vec<Request>,
    pub replies: Vec<Reply>,
    pub records: Vec<Vec<u8>>,
    pub fares: Vec<SignedTransfer>,
    pub receipts: Vec<Receipt>,
    pub readings: Vec<Reading>,
    /// From the neighbour, with all its credits.
    pub slice: Slice,
    /// From the neighbour, which ended its first epoch after that slice.
    pub page: SuccessionPage,
    /// From governance, which is about to change a key of its own: under five attestations, and under four.
    pub orders: Slice,
    pub preview: Slice,
    /// Governance's, as of that slice.
    pub bulletin: Bulletin,
    pub chain: Chain,
    pub committees: Committees,
}

pub static SAMPLES: LazyLock<Samples> = LazyLock::new(live);

fn fares_of(shard: ShardId) -> Vec<SignedTransfer> {
    let fares = (0..2 * WALLETS).map(|n| {
        let mut fare = fixtures::transfer(n % WALLETS, (n + 3) % WALLETS, 45 * (n + 1), n).transfer;
        // So that blocks and snapshots have rows (I6).
        if n % 2 == 0 {
            fare.nonce = protocol::once_only(fare.nonce);
        }
        fare.sign(&fixtures::wallet(n % WALLETS))
    });
    fares.filter(|fare| genesis().directory.shard_of(&fare.transfer.payer) == shard).collect()
}

fn commit(chain: &mut Chain, entries: impl IntoIterator<Item = Entry>) {
    let mut draft = chain.draft(chain.tip(), chain.tip().time() + Duration::from_millis(200), Seat::new(0));
    entries.into_iter().for_each(|entry| draft.add(entry, &Remembering).unwrap());
    let executed = draft.finish();
    let certificate = fixtures::finalize(&chain.insert(executed).block().unwrap().header).certificate;
    chain.finalize(&certificate.verify(chain.committee(), &Remembering).unwrap());
}

fn neighbours_news() -> (Slice, SuccessionPage) {
    let (mut chain, seat) = (OPENED[1].0.clone(), Seat::new(1));
    commit(&mut chain, fares_of(NEIGHBOUR).into_iter().map(Entry::Transfer));
    let slice = chain.slice(SHARD, 0, Epoch(0)).map(fixtures::attested).unwrap();
    let rejoin = Rejoin::sign(chain.committee(), seat, [0; 16], &fixtures::validator_key(NEIGHBOUR, seat));
    commit(&mut chain, [Entry::Rejoin(rejoin)]);
    let page = chain.succession_page(Epoch(0));
    assert!(!page.successions.is_empty());
    (slice, page)
}

fn governances_news() -> (Slice, Bulletin) {
    let mut chain = Chain::from_genesis(genesis().clone(), ShardId::GOVERNANCE, &[]).unwrap();
    let (standby, validator) = (standby_key(0), chain.committee().key(Seat::new(6)));
    let report = |condition, time| {
        let (process, directory_version) = (fixtures::PROCESS, fixtures::LATEST_VERSION);
        let health = Health {
            validator: standby.public(),
            process,
            time,
            directory_version,
            condition,
            testimony: None,
            rejoin: None,
        };
        Entry::Health(Box::new(health.sign(fixtures::NETWORK, &standby)))
    };
    commit(&mut chain, [report(Condition::Spare, fixtures::START)]);
    let command = chain.governance().unwrap().draft(Action::Replace { validator, standby: None }, Time::NEVER);
    commit(&mut chain, [Entry::Command(Box::new(fixtures::endorse(command)))]);
    commit(
        &mut chain,
        [report(Condition::Following { caught_up: true }, fixtures::START + Duration::from_millis(600))],
    );
    let slice = chain.slice(SHARD, 0, Epoch(0)).map(fixtures::attested).unwrap();
    assert!(slice.previewed().is_some());
    (slice, chain.bulletin().unwrap())
}

fn live() -> Samples {
    let (mut shard, fares, (slice, page)) =
        (Shard::of(0..SEATS, Config::default()), fares_of(SHARD), neighbours_news());
    let bringer = fixtures::validator_key(NEIGHBOUR, Seat::new(0)).public();
    shard.give(3, Input::Message(bringer, PeerMessage::Relay(Relay::Slice(Box::new(slice.clone())))));
    for (number, some) in fares.chunks(fares.len().div_ceil(3)).enumerate() {
        some.iter().for_each(|fare| shard.give(2, Input::Request(GATE, Request::Pay(fare.clone()))));
        match number {
            1 => shard.validators[0] = None,
            2 => {
                shard.disks[0] = Default::default();
                shard.boot(0);
            }
            _ => {}
        }
        shard.wait(Duration::from_millis(1500));
    }
    assert_eq!(
        (shard.at(0).status().standing, shard.at(0).status().leadership.epoch),
        (ValidatorState::Active, Epoch(1))
    );

    let (ticket, from, part) = (1, Height(1), PartId { height: Height(0), index: 0 });
    let read = |wallet| Request::Read { ticket, account: Some(fixtures::address(wallet)), floor: Floor::default() };
    let mut requests: Vec<_> = (0..WALLETS + 4).map(read).chain(fares.iter().cloned().map(Request::Pay)).collect();
    requests.extend([
        Request::Successions { ticket, known: Epoch(0) },
        Request::Directory { ticket },
        Request::Status { ticket },
        Request::Blocks { ticket, from },
        Request::Hashes { ticket, from },
        Request::Snapshot { ticket, part },
        Request::SavedSnapshot { ticket, part },
    ]);
    requests.iter().for_each(|request| shard.give(2, Input::Request(GATE, request.clone())));
    shard.wait(Duration::from_millis(100));

    let chain = shard.at(2).chain().clone();
    let mut committees = Committees::new(genesis());
    chain.lineage().since(Epoch(0)).iter().for_each(|next| committees.admit(next, &Remembering).unwrap());
    let (mut receipts, mut readings) = (Vec::new(), Vec::new());
    for reply in shard.replies.iter().cloned() {
        match reply {
            Reply::Reading { reading, .. } => readings.push(*reading),
            Reply::Settled { anchor, settlements } => {
                receipts.extend(settlements.into_iter().map(|(settlement, proof)| {
                    let transfer =
                        fares.iter().find(|fare| fare.transfer.id() == settlement.id).unwrap().transfer.clone();
                    Receipt { transfer, settlement, proof, anchor: (*anchor).clone() }
                }))
            }
            _ => {}
        }
    }
    let mut messages: Vec<_> = shard.sent.iter().map(|(_, message)| message.clone()).collect();
    let accusation = messages.iter().find_map(|message| match message {
        PeerMessage::Consensus(ConsensusMessage::Proposal(proposal)) => {
            Some(ConsensusMessage::Forgery(proposal.clone()))
        }
        _ => None,
    });
    messages.push(PeerMessage::Consensus(accusation.unwrap()));
    let (records, replies) = (shard.disks[2].log.iter().map(|record| record.bytes.clone()).collect(), shard.replies);
    let (orders, bulletin) = governances_news();
    let mut preview = orders.clone();
    preview.source.signatures.truncate(PREVIEW_QUORUM);
    Samples {
        messages,
        requests,
        replies,
        records,
        fares,
        receipts,
        readings,
        slice,
        page,
        orders,
        preview,
        bulletin,
        chain,
        committees,
    }
}

/// Each encoded after a first byte that tells a target what it is.
pub fn tagged<'a, T: borsh::BorshSerialize + 'a>(tag: u8, values: impl IntoIterator<Item = &'a T>) -> Vec<Vec<u8>> {
    values.into_iter().map(|value| protocol::codec::encode(&(tag, value))).collect()
}
