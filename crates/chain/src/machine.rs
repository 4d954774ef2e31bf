//! What a shard is for: a ledger, or governance. All else in this crate is the same for both.

use crate::duties::Duties;
use crate::streams::Streams;
use governance::Governance;
use ledger::{Account, Version};
use protocol::{
    Amount, Bucket, Credit, CreditRoute, Directory, Generation, Hash, Outcome, PayerBalance, Plan, Position,
    Settlement, ShardId, StreamEntry, Timing, Transfer, TransferId,
};
use std::sync::Arc;

#[derive(Clone)]
pub(crate) enum Machine {
    Ledger(Version),
    Governance(Arc<Governance>),
}

/// A transfer that may execute here and now, with what was worked out in deciding so.
pub(crate) struct Admitted<'a> {
    pub transfer: &'a Transfer,
    pub payer: Account,
    pub payee: Account,
    /// Of the payer's bucket.
    pub generation: Generation,
    pub timing: Timing,
}

/// A machine's way to the other shards.
pub(crate) struct Outbox<'a> {
    pub shard: ShardId,
    pub directory: &'a Directory,
    pub duties: &'a Duties,
    pub streams: &'a mut Streams,
}

impl Outbox<'_> {
    /// X1: appends a credit to the stream to its bucket's owner.
    fn route(&mut self, bucket: Bucket, credit: Credit) -> CreditRoute {
        let route = self.duties.route(self.directory, bucket);
        assert!(route.shard != self.shard, "the directory gives this shard bucket {bucket}, which it does not hold");
        let position = self.streams.send(route.shard, StreamEntry::Credit(credit));
        CreditRoute { shard: route.shard, position: Some(position), generation: route.generation }
    }
}

impl Machine {
    pub fn ledger(&self) -> Option<&Version> {
        match self {
            Self::Ledger(ledger) => Some(ledger),
            Self::Governance(_) => None,
        }
    }

    pub fn governance(&self) -> Option<&Arc<Governance>> {
        match self {
            Self::Ledger(_) => None,
            Self::Governance(governance) => Some(governance),
        }
    }

    pub fn ledger_mut(&mut self) -> &mut Version {
        let Self::Ledger(ledger) = self else { unreachable!("governance is given no bucket") };
        ledger
    }

    pub fn governance_mut(&mut self) -> &mut Governance {
        let Self::Governance(governance) = self else { unreachable!("a ledger is given nothing of governance's") };
        Arc::make_mut(governance)
    }

    /// Hashes what has changed, and returns the root. It runs `plan` too.
    pub fn seal(&mut self, plan: Plan) -> Hash {
        match self {
            Self::Ledger(ledger) => ledger.seal_with(plan),
            Self::Governance(governance) => {
                plan.run();
                governance.root()
            }
        }
    }

    /// M4: executes a transfer. One with a `veto` is declined, and shows that as its balance (M10, I6).
    pub fn settle(
        &mut self,
        id: TransferId,
        admitted: Admitted,
        veto: Option<PayerBalance>,
        position: Position,
        out: &mut Outbox,
    ) -> Settlement {
        let Self::Ledger(ledger) = self else { unreachable!("governance admits no transfer") };
        let Admitted { transfer, payer, payee, generation, timing } = admitted;
        let (outcome, balance) = if let Some(balance) = veto {
            (Outcome::Declined, balance)
        } else if timing == Timing::InGrace {
            (Outcome::Expired, ledger.balance(&payer).expect("an admitted payer is held here").into())
        } else {
            match ledger.debit(&payer, transfer.amount) {
                Err(too_little) => (Outcome::Declined, too_little.balance.into()),
                Ok(rest) => {
                    let route = self.credit(&payee, Credit { payee: transfer.payee, amount: transfer.amount }, out);
                    let returned = if payee == payer { transfer.amount } else { Amount::ZERO };
                    (Outcome::Paid(route), Amount(rest.0 + returned.0).into())
                }
            }
        };
        let refusing = self.ledger().filter(|_| !outcome.is_success() && balance != PayerBalance::Withheld);
        let balance = match refusing.and_then(|it| it.control_if_barred(&payer)) {
            Some(control) if control.key != transfer.payer.0 => PayerBalance::FOR_REPLACED_KEY,
            Some(control) if control.is_frozen && outcome == Outcome::Declined => PayerBalance::FOR_FREEZE,
            _ => balance,
        };
        Settlement { id, expiry: transfer.expiry, position, outcome, balance, bucket: payer.bucket(), generation }
    }

    /// A credit is applied if its bucket is held here, and sent on if not. It is never dropped.
    pub fn credit(&mut self, payee: &Account, credit: Credit, out: &mut Outbox) -> CreditRoute {
        if let Self::Ledger(ledger) = self
            && let Some(generation) = ledger.generation(payee.bucket())
        {
            ledger.credit(payee, credit.amount);
            return CreditRoute { shard: out.shard, position: None, generation };
        }
        out.route(payee.bucket(), credit)
    }
}
