//! Two ledger shards and governance, each as one chain.

use protocol::fixtures::{self, START};
use protocol::*;
use ridgeline_chain::{BadBlock, BadSnapshot, Chain, Executed, Finalized, Rejected, Restore};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

pub const A: ShardId = ShardId(0);
pub const B: ShardId = ShardId(1);
pub const OPENING: u64 = 1_000;
/// Of each shard's wallets, the first this many are funded.
pub const FUNDED: usize = 4;
pub const TICK: Duration = Duration::from_micros(1);
/// From block to block, where a test lets time pass. It is no jump (M3).
pub const STEP: Duration = Duration::from_secs(5);

const SHARDS: usize = 2;

struct Setup {
    genesis: Arc<Genesis>,
    files: Vec<Vec<u8>>,
    wallets: Vec<Vec<SecretKey>>,
}

static SETUP: LazyLock<Setup> = LazyLock::new(|| {
    let placement = Placement::even(SHARDS);
    let (mut files, mut openings, mut wallets) = (Vec::new(), Vec::new(), Vec::new());
    for shard in [A, B] {
        let is_held = |key: &SecretKey| placement.route(Address(key.public()).bucket()).shard == shard;
        let keys: Vec<_> = (0..).map(fixtures::wallet).filter(is_held).take(FUNDED + 2).collect();
        let balances: Vec<_> = keys[..FUNDED].iter().map(|key| (Address(key.public()), Amount(OPENING))).collect();
        let (file, summary) = ledger::opening::write(&placement, shard, &balances).unwrap();
        files.push(file);
        openings.push(summary);
        wallets.push(keys);
    }
    Setup { genesis: Arc::new(fixtures::genesis(openings)), files, wallets }
});

/// A shard, and a number among its wallets.
pub type Wallet = (ShardId, usize);

pub fn key((shard, number): Wallet) -> &'static SecretKey {
    &SETUP.wallets[usize::from(shard.0)][number]
}

pub fn address(wallet: Wallet) -> Address {
    Address(key(wallet).public())
}

pub fn genesis() -> Arc<Genesis> {
    SETUP.genesis.clone()
}

pub fn opening_file(shard: ShardId) -> &'static [u8] {
    SETUP.files.get(usize::from(shard.0)).map_or(&[], Vec::as_slice)
}

pub fn open(shard: ShardId) -> Chain {
    Chain::from_genesis(genesis(), shard, opening_file(shard)).unwrap()
}

pub fn seconds(count: u64) -> Time {
    START + Duration::from_secs(count)
}

/// It expires 30 s after the start.
pub fn transfer(payer: Wallet, payee: Wallet, amount: u64, nonce: u64) -> Transfer {
    Transfer {
        network: fixtures::NETWORK,
        payer: address(payer),
        payee: address(payee),
        amount: Amount(amount),
        nonce: u128::from(nonce).to_le_bytes(),
        reference: Reference::default(),
        expiry: seconds(30),
    }
}

pub fn signed(transfer: &Transfer) -> Entry {
    let payer = SETUP.wallets.iter().flatten().find(|key| key.public() == transfer.payer.0).unwrap();
    Entry::Transfer(transfer.clone().sign(payer))
}

/// V1: the balance that the transfer's payer reads in its settlement.
pub fn opened(settlement: &Settlement, transfer: &Transfer) -> u64 {
    let Entry::Transfer(signed) = signed(transfer) else { unreachable!() };
    settlement.balance.open(&signed.signature).unwrap().0
}

/// For tests of bulk, which verify with [`AlreadyChecked`].
pub fn unsigned(transfer: Transfer) -> Entry {
    Entry::Transfer(SignedTransfer { transfer, signature: Signature([0; 64]) })
}

pub fn pay(payer: Wallet, payee: Wallet, amount: u64, nonce: u64) -> Entry {
    signed(&transfer(payer, payee, amount, nonce))
}

pub fn rejoin(chain: &Chain, seat: usize) -> Entry {
    let seat = Seat::new(seat);
    let key = fixtures::validator_key(chain.shard(), seat);
    Entry::Rejoin(Rejoin::sign(chain.committee(), seat, [seat.index() as u8; 16], &key))
}

pub fn entry(slice: &Slice) -> Entry {
    Entry::Slice(Box::new(slice.clone()))
}

pub fn block(executed: &Executed) -> Arc<Block> {
    executed.block().unwrap().clone()
}

pub fn parts(chain: &Chain) -> Vec<Vec<u8>> {
    let snapshot = chain.snapshot().unwrap();
    (0..snapshot.parts()).map(|index| snapshot.part(index).unwrap()).collect()
}

pub fn restore(shard: ShardId, parts: &[Vec<u8>]) -> Result<Chain, BadSnapshot> {
    let mut restore = Restore::begin(genesis(), shard, &parts[0], &Zip215)?;
    parts[1..].iter().try_for_each(|part| restore.add(part))?;
    restore.finish()
}

pub trait Drive {
    fn chain(&self) -> &Chain;
    fn chain_mut(&mut self) -> &mut Chain;

    /// Drafts a block, and checks that executing it comes to the same.
    fn child(&self, parent: &Executed, time: Time, entries: impl IntoIterator<Item = Entry>) -> Executed {
        let mut draft = self.chain().draft(parent, time, Seat::new(3));
        entries.into_iter().for_each(|entry| draft.add(entry, &Zip215).unwrap());
        let drafted = draft.finish();
        let executed = self.chain().execute(parent, block(&drafted), &Zip215).unwrap();
        assert!(executed.id() == drafted.id() && executed.settlements().eq(drafted.settlements()));
        executed
    }

    fn make_final(&mut self, executed: &Executed) -> Finalized {
        let certificate = fixtures::finalize(&block(executed).header).certificate;
        let certificate = certificate.verify(self.chain().committee(), &Zip215).unwrap();
        self.chain_mut().finalize(&certificate)
    }

    fn adopt(&mut self, executed: Executed) -> Vec<Settlement> {
        let executed = self.chain_mut().insert(executed);
        self.make_final(&executed);
        executed.settlements().copied().collect()
    }

    fn commit_at(&mut self, time: Time, entries: impl IntoIterator<Item = Entry>) -> Vec<Settlement> {
        self.adopt(self.child(self.chain().tip(), time, entries))
    }

    /// At the tip's own time.
    fn commit(&mut self, entries: impl IntoIterator<Item = Entry>) -> Vec<Settlement> {
        self.commit_at(self.chain().tip().time(), entries)
    }

    /// Makes empty blocks up to that time, so close together that no step is a jump (M3).
    fn run_until(&mut self, time: Time) {
        while self.chain().tip().time() < time {
            self.commit_at(time.min(self.chain().tip().time() + STEP), []);
        }
    }

    fn commit_unsigned(&mut self, transfers: impl IntoIterator<Item = Transfer>) -> Vec<Settlement> {
        let mut draft = self.chain().draft(self.chain().tip(), self.chain().tip().time(), Seat::new(3));
        transfers.into_iter().for_each(|transfer| draft.add(unsigned(transfer), &AlreadyChecked).unwrap());
        let executed = draft.finish();
        self.adopt(executed)
    }

    /// Why a leader leaves `entry` out. Checks that this changes nothing, and that followers refuse it for the same reason.
    fn rejection_on(&self, parent: &Executed, time: Time, entry: Entry) -> Rejected {
        let chain = self.chain();
        let mut draft = chain.draft(parent, time, Seat::new(3));
        let why = draft.add(entry.clone(), &Zip215).unwrap_err();
        let empty = draft.finish();
        assert_eq!(empty.id(), self.child(parent, time, []).id());

        let expected = match why {
            Rejected::Invalid(Invalid::BadSignature) => BadBlock::BadSignature,
            why => BadBlock::Entry { index: 0, why },
        };
        assert_eq!(chain.execute(parent, stuffed(&empty, [entry]), &Zip215).unwrap_err(), expected);
        why
    }

    fn rejection(&self, entry: Entry) -> Rejected {
        self.rejection_on(self.chain().tip(), self.chain().tip().time(), entry)
    }

    fn holds(&self, wallet: Wallet) -> u64 {
        self.chain().balance(&address(wallet)).unwrap().0
    }

    /// All that `to` lacks, as far as one slice goes.
    fn slice_for(&self, to: &Chain) -> Slice {
        let (us, tip) = (self.chain().shard(), to.tip());
        self.chain()
            .slice(to.shard(), tip.counts(us).received, tip.peer_committee(us).unwrap().epoch)
            .map(fixtures::attested)
            .unwrap()
    }

    /// What a client gets for a resend, verified from the genesis.
    fn receipt(&self, transfer: &Transfer) -> Option<Settlement> {
        let chain = self.chain();
        let recalled = chain.recall(&transfer.id())?;
        let (settlement, proof) = chain.prove(recalled.height, &[recalled.record]).remove(0);
        let receipt = Receipt { transfer: transfer.clone(), settlement, proof, anchor: chain.anchor(recalled.height) };
        Some(receipt.verify(&self.committees(), &Zip215).unwrap().settlement)
    }

    fn committees(&self) -> Committees {
        let mut committees = Committees::new(self.chain().genesis());
        let successions = self.chain().lineage().since(Epoch(0));
        successions.iter().for_each(|next| committees.admit(next, &Zip215).unwrap());
        committees
    }
}

impl Drive for Chain {
    fn chain(&self) -> &Chain {
        self
    }

    fn chain_mut(&mut self) -> &mut Chain {
        self
    }
}

/// X5: governance hears that the shard has stood still, and the shard hears that it has.
pub fn resume(shard: &mut Chain, governance: &mut Chain) {
    governance.commit([entry(&shard.slice_for(governance))]);
    shard.commit([entry(&governance.slice_for(shard))]);
}

/// A lying leader's block: an honest one with more entries, and the body's hash to match.
pub fn stuffed(honest: &Executed, entries: impl IntoIterator<Item = Entry>) -> Arc<Block> {
    let mut block = Block::clone(&block(honest));
    block.body.entries.extend(entries);
    block.header.body = block.body.hash();
    Arc::new(block)
}
