//! R2: a start skims its log, and checks the state that it ends with.

use chain::Chain;
use protocol::fixtures::{self, address};
use protocol::{AlreadyChecked, Amount, Block, Entry, Hash, Placement, Seat, ShardId};
use ridgeline_node::recover;
use std::sync::Arc;
use store::{Config, Log, MemoryDisk};
use validator::Stored;

const SHARD: ShardId = ShardId(0);

/// The chain at the genesis, and after each of four fares.
fn history() -> Vec<Chain> {
    let (opening, summary) = ledger::opening::write(&Placement::even(1), SHARD, &[(address(0), Amount(9))]).unwrap();
    let mut chain = Chain::from_genesis(Arc::new(fixtures::genesis(vec![summary])), SHARD, &opening).unwrap();
    let mut history = vec![chain.clone()];
    for nonce in 0..4 {
        let mut draft = chain.draft(chain.tip(), chain.tip().time(), Seat::new(0));
        draft.add(Entry::Transfer(fixtures::transfer(0, 1, 1, nonce)), &AlreadyChecked).unwrap();
        let executed = draft.finish();
        let certificate = fixtures::finalize(&chain.insert(executed).block().unwrap().header).certificate;
        chain.finalize(&certificate.verify(chain.committee(), &AlreadyChecked).unwrap());
        history.push(chain.clone());
    }
    history
}

/// The chain that a start makes of the four blocks, of which so many are final. `spoil` is given the last.
fn restart(history: &[Chain], finals: usize, spoil: impl Fn(&mut Block)) -> Chain {
    let mut blocks = Vec::from_iter(history[1..].iter().map(|chain| Block::clone(chain.tip().block().unwrap())));
    spoil(&mut blocks[3]);
    let certificates = blocks[..finals].iter().map(|it| Stored::Final(fixtures::finalize(&it.header).certificate));
    let disk = MemoryDisk::default();
    let (mut log, _) = Log::open(disk.clone(), Config::default(), |_, _| {}).unwrap();
    for stored in blocks.iter().map(|it| Stored::Block(Arc::new(it.clone()))).chain(certificates) {
        let record = stored.to_record();
        log.append([(record.height, &record.bytes[..])]).unwrap();
    }
    let (genesis, opening) = (history[0].genesis(), || Ok(history[0].clone()));
    recover(disk, Config::default(), genesis, Some(SHARD), opening, || ()).unwrap().replay.chain().clone()
}

#[test]
fn a_skimmed_log_proves_what_its_blocks_did_and_keeps_those_that_are_not_final() {
    let history = history();
    for finals in 1..=4 {
        let chain = restart(&history, finals, |_| ());
        assert_eq!(chain.read(Some(&address(1))).unwrap(), history[finals].read(Some(&address(1))).unwrap());
        assert!(chain.get(&history[4].tip().id().hash).is_some());
    }
}

#[test]
fn a_block_whose_header_names_another_state_or_body_is_dropped_whether_or_not_it_is_final() {
    let spoils: [fn(&mut Block); 2] = [|it| it.header.state = Hash([1; 32]), |it| it.body.proposer = Seat::new(1)];
    let history = history();
    for (spoil, finals) in spoils.into_iter().flat_map(|spoil| [(spoil, 3), (spoil, 4)]) {
        let chain = restart(&history, finals, spoil);
        assert_eq!(chain.read(Some(&address(1))).unwrap(), history[3].read(Some(&address(1))).unwrap());
        assert_eq!(chain.held().count(), 1);
    }
}
