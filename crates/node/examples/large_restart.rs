//! How long a large validator takes to load its disk, at the worst moment: just before its next snapshot and its next changes.
//!
//!     cargo run --release -p ridgeline-node --example large_restart make DIR [WALLETS [FARES]]
//!     cargo run --release -p ridgeline-node --example large_restart load DIR
//!
//! Every wallet has a card, and each fare is a debit by a card that is drawn evenly. Signatures are blank.

use chain::{Chain, LogNote, Unsaved};
use protocol::fixtures::{self, NETWORK, START};
use protocol::*;
use ridgeline_node::{Loader, recover, save_changes};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use store::{Folder, Log, SnapshotWriter};
use validator::Stored;

#[global_allocator]
static ALLOCATOR: ridgeline_node::Allocator = ridgeline_node::Allocator;

const SHARD: ShardId = ShardId(0);
const FARES_PER_BLOCK: u64 = 125;
const BETWEEN_BLOCKS: Duration = Duration::from_millis(30);
const CHANGES_EVERY_BYTES: u64 = 8 << 20;

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let number = |at: usize, default| arguments.get(at).map_or(default, |text| text.parse().expect("a number"));
    match arguments.first().map(String::as_str) {
        Some("make") => make(Path::new(&arguments[1]), number(2, 6_250_000), number(3, 2_500_000)),
        _ => load(Path::new(&arguments[1])),
    }
}

fn wallet(number: u64) -> Address {
    Address(PublicKey(Hash::of(Domain::Derived, &number).0))
}

fn card(wallet: Address, key: PublicKey) -> Authorization {
    let (id, limit, zero) = (TransferId(wallet.0.0), Amount(20_000), Amount::ZERO);
    let (payees, period_s, until, reserve, card) = (None, 86_400, Time::NEVER, false, None);
    Authorization { id, key, payees, limit, period_s, until, reserve, card, total: zero, period: 0, used: zero }
}

fn make(dir: &Path, wallets: u64, fares: u64) {
    let signer = fixtures::address(0).0;
    let balances = Vec::from_iter((0..wallets).map(|number| (wallet(number), Amount(1 << 30))));
    let cards = Vec::from_iter(balances.iter().map(|&(wallet, _)| (wallet, vec![card(wallet, signer)])));
    let (file, opening) = ledger::opening::write_with(&Placement::even(1), SHARD, &balances, &cards).unwrap();
    let (genesis, began) = (Arc::new(fixtures::genesis(vec![opening])), Instant::now());
    let mut chain =
        Chain::from_genesis_in_steps(genesis.clone(), SHARD, &file[..], &Loader::default()).unwrap().unwrap();
    println!("the opening, from memory: {:.2?}", began.elapsed());
    drop((balances, cards, file));

    let disk = Folder::lock(dir).unwrap();
    std::fs::write(dir.join("genesis"), codec::encode(&genesis)).unwrap();
    let (mut log, _) = Log::open(disk.clone(), Default::default(), |_, _| ()).unwrap();
    let (mut random, merchants) = (fastrand::Rng::with_seed(1), Vec::from_iter((1..750).map(fixtures::address)));
    let (mut unsaved, mut bytes, mut unwritten) = (Unsaved::after(&chain), 0, Vec::new());
    for number in 1.. {
        let time = START + BETWEEN_BLOCKS * number as u32;
        let mut draft = chain.draft(chain.tip(), time, Seat::new(0));
        for _ in 0..FARES_PER_BLOCK {
            let (account, payee) = (wallet(random.u64(..wallets)), merchants[random.usize(..merchants.len())]);
            let legs = vec![Leg { payee, amount: Amount(250), reference: Reference::default() }];
            let authorization = Some(TransferId(account.0.0));
            let action = AccountAction::Debit(Debit { authorization, expected: None, close: false, legs });
            let (nonce, expiry) = (random.u128(..).to_le_bytes(), time + DEFAULT_LIFETIME);
            let operation = AccountOperation { network: NETWORK, account, signer, nonce, expiry, action };
            let signed = SignedOperation { operation, signature: Signature([0; 64]) };
            draft.add(Entry::Operation(signed.into()), &AlreadyChecked).unwrap();
        }
        let block = chain.insert(draft.finish()).block().unwrap().clone();
        let certificate = fixtures::finalize(&block.header).certificate;
        unsaved.add(&chain.finalize(&certificate.clone().verify(chain.committee(), &AlreadyChecked).unwrap()));
        for record in [Stored::Block(block), Stored::Final(certificate)].map(|it| it.to_record()) {
            bytes += record.bytes.len() as u64;
            unwritten.push(record);
        }
        if number % 8 == 0 || bytes >= CHANGES_EVERY_BYTES {
            log.append(unwritten.iter().map(|it| (it.height, &it.bytes[..]))).and_then(|()| log.do_chore()).unwrap();
            unwritten.clear();
        }
        if number == 1 {
            let snapshot = chain.snapshot().unwrap();
            let mut file = SnapshotWriter::begin(&disk, snapshot.height(), snapshot.parts()).unwrap();
            snapshot.into_parts().try_for_each(|part| file.add(&part)).and_then(|()| file.finish()).unwrap();
            unsaved = Unsaved::after(&chain);
        } else if bytes >= CHANGES_EVERY_BYTES && number * FARES_PER_BLOCK >= fares {
            return println!("made, up to {:?}", chain.tip());
        } else if bytes >= CHANGES_EVERY_BYTES {
            let note = LogNote { bytes: std::mem::take(&mut bytes), is_whole: true };
            save_changes(&disk, unsaved.take(&chain, note).unwrap()).unwrap();
        }
    }
}

fn load(dir: &Path) {
    let genesis: Arc<Genesis> = codec::decode(&std::fs::read(dir.join("genesis")).unwrap()).unwrap();
    let (began, disk) = (Instant::now(), Folder::lock(dir).unwrap());
    let opening = || panic!("the snapshot is passed over");
    let found = recover(disk, Default::default(), &genesis, Some(SHARD), opening, &Loader::default()).unwrap();
    println!("{:.2?} to {:?}, with {:?}", began.elapsed(), found.replay.chain().tip(), found.changes);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().filter(|it| it.starts_with("VmHWM") || it.starts_with("VmRSS")).for_each(|it| println!("{it}"));
}
