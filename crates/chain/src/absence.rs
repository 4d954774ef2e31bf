//! M9: what a shard can say of a transaction that it has no settlement of.

use crate::{Chain, Executed};
use ledger::Account;
use protocol::wire::Refusal;
use protocol::{AbsenceClaim, Entry, Fate, Invalid, Outcome, Parcel, StreamEntry};

impl Chain {
    /// What is certain of the transaction that the claim names.
    pub fn fate(&self, claim: &AbsenceClaim) -> Result<Fate, Refusal> {
        match self.check_absence(claim) {
            Err(Refusal::Gone) if self.has_paid(claim) => Ok(Fate::Paid),
            checked => checked.map(|()| Fate::NeverRan),
        }
    }

    fn has_paid(&self, claim: &AbsenceClaim) -> bool {
        let Some(at) = self.recall(&claim.id) else { return self.memory.tombstones.was_paid(&claim.id, claim.expiry) };
        let settlement = self.memory.minutes(at.height).expect("it is remembered").settlement(at.record as usize);
        settlement.expiry == claim.expiry && matches!(settlement.outcome, Outcome::Paid(_))
    }

    /// Whether the claim is certain at the tip. It then holds for ever, since a closed expiry goes wherever the bucket does.
    pub fn check_absence(&self, claim: &AbsenceClaim) -> Result<(), Refusal> {
        let bucket = Account::new(claim.account).bucket();
        if claim.network != self.genesis.network {
            Err(Refusal::Invalid(Invalid::WrongNetwork))
        } else if self.tip.state.machine.ledger().and_then(|ledger| ledger.generation(bucket)).is_none() {
            Err(Refusal::Moved(self.route(bucket).shard))
        } else if self.recall(&claim.id).is_some() || self.memory.tombstones.may_hide(&claim.id, claim.expiry) {
            Err(Refusal::Gone)
        } else if !self.closed_expiries().contains(claim.expiry) {
            Err(Refusal::Behind)
        } else {
            Ok(())
        }
    }

    /// G2: a bucket comes without the settlements that its earlier owners have forgotten.
    pub(crate) fn note_titles(&mut self, child: &Executed) {
        for entry in &child.block().expect("only the first tip has no block").body.entries {
            let Entry::Slice(slice) = entry else { continue };
            for entry in &slice.entries {
                if let StreamEntry::Parcel(parcel) = entry
                    && let Parcel::Title { closed, .. } = &**parcel
                {
                    self.memory.tombstones.lack(closed, child.time);
                }
            }
        }
    }
}
