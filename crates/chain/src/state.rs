//! All that a block's execution reads and changes, but for the records that M3 remembers. Clones share nearly everything.

use crate::Acknowledged;
use crate::duties::Duties;
use crate::epoch::{KeyChanges, Rejoins};
use crate::extension::Extension;
use crate::machine::{Admitted, Machine, Outbox};
use crate::memory::Horizon;
use crate::places::Places;
use crate::streams::Streams;
use ledger::{Account, Version};
use protocol::merkle::Frontier;
use protocol::wire::{Limit, Refusal};
use protocol::{
    AccountOperation, Committee, Directory, Domain, Generation, Hash, Plan, Rules, ShardId, StateRoots, StreamCounts,
    Swap, Time, Timing, Transfer,
};
use std::sync::Arc;

/// About what a changed account costs at the seal: its way up the tree, and the stream that takes its credit.
const HASHES_PER_ACCOUNT: usize = 24;

#[derive(Clone)]
pub(crate) struct State {
    pub machine: Machine,
    pub streams: Streams,
    /// The shard's copy (G1).
    pub directory: Arc<Directory>,
    /// None from a change until the seal.
    pub directory_hash: Option<Hash>,
    pub duties: Arc<Duties>,
    /// The one that signs the next block.
    pub committee: Arc<Committee>,
    pub key_changes: KeyChanges,
    pub rejoins: Rejoins,
    /// M3: what is remembered, and what is refused instead.
    pub horizon: Horizon,
    /// The hashes of all blocks so far, from the genesis.
    pub history: Frontier,
    pub extension: Extension,
    /// M10.
    pub fingerprints: ledger::FingerprintTable,
    /// I2. The extension gets their root at the seal.
    pub rows: ledger::Rows,
}

/// The block in which a transaction would run.
#[derive(Clone, Copy)]
pub(crate) struct Occasion {
    pub time: Time,
    /// U4: those of its parent.
    pub rules: Rules,
}

impl State {
    /// X5: the key of `shard` whose attestations count here only beside its standby's.
    pub fn set_aside(&self, shard: ShardId) -> Option<Swap> {
        match self.machine.governance() {
            Some(governance) => governance.set_aside(shard),
            None => self.duties.set_aside.get(&shard).copied(),
        }
    }

    /// Whether a block may execute a transfer, if it is signed and new.
    pub fn admit<'a>(&self, transfer: &'a Transfer, block: Occasion, places: &Places) -> Result<Admitted<'a>, Refusal> {
        transfer.check_form(self.committee.scope.network).map_err(Refusal::Invalid)?;
        let (payer, payee) = (places.account(transfer.payer), places.account(transfer.payee));
        let (generation, timing) = self.admit_from(&payer, [payee], transfer.expiry, transfer.rules(), block)?;
        Ok(Admitted { transfer, payer, payee, generation, timing })
    }

    /// P8: the same for an operation. X4 refuses all its legs if it refuses one.
    pub fn admit_operation(
        &self,
        operation: &AccountOperation,
        block: Occasion,
        places: &Places,
    ) -> Result<(), Refusal> {
        operation.check_form(self.committee.scope.network).map_err(Refusal::Invalid)?;
        let payees = operation.paying_legs().map(|leg| places.account(leg.payee));
        let account = places.account(operation.account);
        self.admit_from(&account, payees, operation.expiry, operation.action.rules(), block).map(drop)
    }

    fn admit_from(
        &self,
        payer: &Account,
        payees: impl IntoIterator<Item = Account>,
        expiry: Time,
        needs: Rules,
        block: Occasion,
    ) -> Result<(Generation, Timing), Refusal> {
        let owner = |account: &Account| self.duties.route(&self.directory, account.bucket()).shard;
        let generation = self.machine.ledger().and_then(|ledger| ledger.generation(payer.bucket()));
        let generation = generation.ok_or_else(|| Refusal::Moved(owner(payer)))?;
        let mut backed_up = payees.into_iter().map(|it| owner(&it)).filter(|&it| self.streams.is_backed_up(it));
        match Timing::of(expiry, block.time) {
            _ if needs > block.rules => Err(Refusal::NeedsUpgrade),
            _ if self.horizon.closed.contains(expiry) => Err(Refusal::PastGrace),
            Timing::Early => Err(Refusal::TooEarly),
            Timing::PastGrace => Err(Refusal::PastGrace),
            // One that has expired moves nothing, and its gate needs the receipt.
            Timing::Live if self.extension.is_suspended => Err(Refusal::Suspended),
            Timing::Live if let Some(shard) = backed_up.next() => Err(Refusal::Limited(Limit::Backlog(shard))),
            _ if self.extension.departures.hold_back(payer.bucket(), &self.directory) => {
                Err(Refusal::Limited(Limit::Moving))
            }
            timing => Ok((generation, timing)),
        }
    }

    pub fn seat(&mut self, next: Committee, time: Time) {
        self.rejoins.follow_keys(&self.committee, &next, time);
        self.committee = Arc::new(next);
    }

    pub fn machine_and_outbox(&mut self) -> (&mut Machine, Outbox<'_>) {
        let shard = self.committee.shard();
        (
            &mut self.machine,
            Outbox { shard, directory: &self.directory, duties: &self.duties, streams: &mut self.streams },
        )
    }

    pub fn seal(&mut self) -> StateRoots {
        let mut plan =
            Plan::with_capacity(HASHES_PER_ACCOUNT * self.machine.ledger().map_or(0, Version::changed_accounts));
        self.streams.plan(&mut plan);
        if self.extension.rows != self.rows.root() {
            self.extension.rows = self.rows.root();
        }
        StateRoots {
            machine: self.machine.seal(plan),
            counts: StreamCounts::hash_table(&self.streams.table()),
            directory: *self.directory_hash.get_or_insert_with(|| self.directory.hash()),
            bookkeeping: self.key_changes.bookkeeping(self.other_books()),
        }
    }

    pub fn other_books(&self) -> Hash {
        other_books(&self.committee, &self.horizon, &self.rejoins, &self.duties, &self.streams.books(), &self.extension)
    }
}

/// `peers` are each one's committee and what it has acknowledged, by slot. A header names only the keys of the shard's
/// `own` committee, so without this a snapshot could change its endpoints or its first leader.
pub(crate) fn other_books(
    own: &Committee,
    horizon: &Horizon,
    rejoins: &Rejoins,
    duties: &Duties,
    peers: &[(Hash, Acknowledged)],
    extension: &Extension,
) -> Hash {
    Hash::of(Domain::Bookkeeping, &(own, horizon, rejoins, duties, peers, extension))
}
