//! M7: transfers that arrive together are looked at together, so that their hashes share lanes and their cache misses overlap.

use crate::Chain;
use crate::places::Places;
use protocol::wire::Refusal;
use protocol::{Amount, Domain, Hash, Time, Transfer, TransferId};

/// What was worked out ahead for some transfers. It is good until the chain changes.
pub struct Admission<'a> {
    chain: &'a Chain,
    places: Places,
}

/// One of those transfers.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub id: TransferId,
    /// Whether its payer has the amount, at the tip or in a block above it. That decides only its place in the queue.
    pub is_funded: bool,
}

impl Chain {
    /// Returns a candidate for each transfer, in order.
    pub fn admission<'t>(
        &self,
        transfers: impl Iterator<Item = &'t Transfer> + Clone,
    ) -> (Admission<'_>, Vec<Candidate>) {
        let ids =
            Vec::from_iter(Hash::of_each(Domain::Transfer, transfers.clone()).into_iter().map(|it| TransferId(it.0)));
        self.memory.warm(ids.iter());
        let places = Places::of_addresses(2 * ids.len(), transfers.clone().flat_map(|it| [it.payer, it.payee]));
        let payers = Vec::from_iter(transfers.clone().map(|it| places.account(it.payer)));
        let ledger = self.tip().state.machine.ledger();
        let balances = ledger.map_or_else(|| vec![Amount::ZERO; ids.len()], |it| it.rough_balances(&payers));
        let candidate =
            |((id, transfer), balance): ((_, &Transfer), _)| Candidate { id, is_funded: transfer.amount <= balance };
        (Admission { chain: self, places }, ids.into_iter().zip(transfers).zip(balances).map(candidate).collect())
    }

    /// Whether a leader with this clock could execute the transfer in a child of the tip, if it is signed and new.
    pub fn admit(&self, transfer: &Transfer, clock: Time) -> Result<(), Refusal> {
        Admission { chain: self, places: Places::default() }.admit(transfer, clock)
    }
}

impl Admission<'_> {
    pub fn chain(&self) -> &Chain {
        self.chain
    }

    /// As [`Chain::admit`].
    pub fn admit(&self, transfer: &Transfer, clock: Time) -> Result<(), Refusal> {
        let tip = Some(self.chain.tip()).filter(|_| self.chain.has_state()).ok_or(Refusal::NotReady)?;
        tip.state.admit(transfer, clock.for_child_of(tip.time), &self.places).map(drop)
    }
}
