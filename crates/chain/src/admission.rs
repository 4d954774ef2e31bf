//! M7: transfers that arrive together are looked at together, so that their hashes share lanes and their cache misses overlap.

use crate::Chain;
use crate::execution::Execution;
use crate::ids::Ids;
use crate::places::Places;
use crate::state::Occasion;
use ledger::{Account, NotAllowed, Version};
use protocol::wire::Refusal;
use protocol::{
    Address, Amount, BlockId, Credit, MAX_SLICE_ENTRIES, ShardId, StreamEntry, Time, Transaction, Transfer, TransferId,
};

/// What was worked out ahead for some transfers. It is good until the chain changes.
pub struct Admission<'a> {
    chain: &'a Chain,
    places: Places,
}

/// One of those transfers.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub id: TransferId,
    /// Whether its payer has the amount and its signer the right, at the tip or in a block above it.
    pub is_funded: bool,
    /// Whether it is queued as its payer's. Keys are free, so a signer without the right or the amount gets no turn of its
    /// own. V1: one who has the right but may not see the balance always does, or its wait would tell the balance.
    pub has_turn: bool,
}

impl Chain {
    /// Returns a candidate for each transaction, in order.
    pub fn admission<'t>(&self, all: impl Iterator<Item = &'t Transaction> + Clone) -> (Admission<'_>, Vec<Candidate>) {
        let mut hashed = Ids::of(
            all.clone().filter_map(|it| if let Transaction::Transfer(it) = it { Some(&it.transfer) } else { None }),
            all.clone().filter_map(|it| if let Transaction::Operation(it) = it { Some(&it.operation) } else { None }),
        );
        let ids = Vec::from_iter(all.clone().map(|it| match it {
            Transaction::Transfer(signed) => hashed.of_transfer(&signed.transfer),
            Transaction::Operation(signed) => hashed.of_operation(&signed.operation),
        }));
        self.memory.warm(ids.iter());
        let places = Places::of_transactions(all.clone());
        let accounts = Vec::from_iter(all.clone().map(|it| places.account(it.account())));
        let (tip, ledger) = (self.tip(), self.tip().state.machine.ledger());
        let available = ledger.map_or_else(|| vec![Amount::ZERO; ids.len()], |it| it.rough_available(&accounts));
        let candidates = all.enumerate().map(|(at, transaction)| {
            let (is_funded, is_excused) = match (transaction, ledger) {
                (Transaction::Transfer(signed), _) => (signed.transfer.amount <= available[at], false),
                (Transaction::Operation(_), None) => (false, false),
                (Transaction::Operation(signed), Some(ledger)) => {
                    let (balance, records) = ledger.rough_account(&accounts[at]);
                    let is_blind = !ledger::may_see_balance(&signed.operation, &records);
                    let clocks = tip.state.horizon.clocks(tip.time);
                    let verdict = ledger::judge((ids[at], &signed.operation), balance, records, clocks, tip.rules());
                    (verdict.is_ok(), is_blind && matches!(verdict, Err(NotAllowed::Declined)))
                }
            };
            Candidate { id: ids[at], is_funded, has_turn: is_funded || is_excused }
        });
        (Admission { chain: self, places }, candidates.collect())
    }

    /// Q9: whether it is funded after `block`, or after the tip if that is not held. The newest block that we have
    /// executed, by which a [`Candidate`] goes, may be one that a new view has dropped.
    pub fn is_funded_after(&self, block: BlockId, id: TransferId, transaction: &Transaction) -> bool {
        let block = self.get(&block.hash).unwrap_or(self.tip());
        let account = Places::default().account(transaction.account());
        block.state.machine.ledger().is_some_and(|ledger| match transaction {
            Transaction::Transfer(signed) => Some(signed.transfer.amount) <= ledger.available(&account),
            Transaction::Operation(signed) => {
                let (balance, records) =
                    (ledger.balance(&account).unwrap_or_default(), ledger.authorizations(&account));
                ledger::judge(
                    (id, &signed.operation),
                    balance,
                    records,
                    block.state.horizon.clocks(block.time),
                    block.rules(),
                )
                .is_ok()
            }
        })
    }

    /// Q9: whether the tip would refuse it whatever its account had.
    pub fn would_deny(&self, id: TransferId, transaction: &Transaction) -> bool {
        let (tip, account) = (self.tip(), Places::default().account(transaction.account()));
        let Some(ledger) = tip.state.machine.ledger() else { return false };
        let Transaction::Operation(signed) = transaction else { return bars_transfers(ledger, &account) };
        let (operation, records) = (&signed.operation, ledger.authorizations(&account));
        let clocks = tip.state.horizon.clocks(tip.time);
        let verdict = ledger::judge((id, operation), Amount::ZERO, records.clone(), clocks, tip.rules());
        // Only where a wait would tell the signer something, since a flood of empty accounts must stay cheap.
        let is_overruled = || {
            !ledger::may_see_balance(operation, &records)
                && Execution::begin(self, tip, tip.time)
                    .is_ok_and(|it| it.overrules_decline(&account, operation, &records))
        };
        matches!(verdict, Err(NotAllowed::Denied(_)))
            || ledger::is_stopped_by_freeze(operation, &records)
            || is_overruled()
    }

    /// Whether a leader with this clock could execute the transfer in a child of the tip, if it is signed and new.
    pub fn admit(&self, transfer: &Transfer, clock: Time) -> Result<(), Refusal> {
        self.tip().state.admit(transfer, self.next_block(clock)?, &Places::default()).map(drop)
    }

    /// Q9: those of the stream to a peer from a position on, as far as two slices reach. Blocks that are not final here count
    /// too, since a client may have their receipts already (L1).
    pub fn credits_on_their_way(&self, to: ShardId, from: u64) -> impl Iterator<Item = &Credit> {
        let sent = self.backlogs.get(to.slot()).into_iter().flat_map(move |backlog| {
            let kept = backlog.kept();
            backlog.entries().run(from.max(kept.start)..kept.end).take(2 * MAX_SLICE_ENTRIES)
        });
        let above = self.above.values().flat_map(|block| &block.sent.entries).filter(move |(peer, _)| *peer == to);
        let all = sent.chain(above.map(|(_, entry)| entry));
        all.filter_map(|entry| if let StreamEntry::Credit(credit) = entry { Some(credit) } else { None })
    }

    /// Q3: the shards through which a credit to the account may still pass.
    pub fn earlier_owners(&self, account: &Address) -> Vec<ShardId> {
        self.tip().state.machine.ledger().map_or_else(Vec::new, |it| it.rough_earlier_owners(account.bucket()))
    }

    fn next_block(&self, clock: Time) -> Result<Occasion, Refusal> {
        let tip = Some(self.tip()).filter(|_| self.has_state()).ok_or(Refusal::NotReady)?;
        Ok(Occasion { time: clock.for_child_of(tip.time), rules: tip.rules() })
    }
}

/// C1: whether the account is frozen, or its first key replaced, so that it pays no plain transfer.
pub(crate) fn bars_transfers(ledger: &Version, account: &Account) -> bool {
    ledger.control_if_barred(account).is_some_and(|it| it.is_frozen || it.key != account.address().0)
}

impl Admission<'_> {
    pub fn chain(&self) -> &Chain {
        self.chain
    }

    /// As [`Chain::admit`].
    pub fn admit(&self, transaction: &Transaction, clock: Time) -> Result<(), Refusal> {
        let (state, block) = (&self.chain.tip().state, self.chain.next_block(clock)?);
        match transaction {
            Transaction::Transfer(signed) => state.admit(&signed.transfer, block, &self.places).map(drop),
            Transaction::Operation(signed) => state.admit_operation(&signed.operation, block, &self.places),
        }
    }
}
