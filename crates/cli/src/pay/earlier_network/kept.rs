//! D5: whose a credit is that its payee has kept, though its debit was lost. Only its place in its stream proves that.

use super::Earlier;
use archive::ArchivedTransfer;
use fleet::{Debt, DebtKind};
use protocol::{Address, Amount, CreditRoute, Generation, Outcome, ShardId, TransferId};

/// One leg of a payment that the cut does not count.
#[derive(Clone, Copy)]
pub struct SentCredit {
    /// Of the whole payment.
    pub id: TransferId,
    pub payer: Address,
    pub payee: Address,
    pub amount: Amount,
    /// The shard that debited it, and how that sent it, if a receipt, an archive or the --state folder says.
    pub route: Option<(ShardId, CreditRoute)>,
}

impl From<&ArchivedTransfer> for SentCredit {
    fn from(row: &ArchivedTransfer) -> Self {
        let (transfer, shard) = (&row.transfer, row.settlement.position.shard);
        let route = if let Outcome::Paid(route) = row.settlement.outcome { Some((shard, route)) } else { None };
        Self { id: row.id(), payer: transfer.payer, payee: transfer.payee, amount: transfer.amount, route }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whose {
    Its,
    /// It has the same payee and amount, and nothing tells them apart.
    Unknown,
    Others,
}

impl Earlier {
    /// Those that are not known to be another payer's.
    pub fn kept_credits(&self, payer: Address) -> impl Iterator<Item = &Debt> {
        self.debts().filter(move |it| it.kind == DebtKind::CreditWithoutDebit && it.payer.is_none_or(|it| it == payer))
    }

    pub fn may_have_kept(&self, sent: &SentCredit) -> bool {
        self.kept_credits(sent.payer).any(|kept| self.whose(kept, sent) != Whose::Others)
    }

    pub fn whose(&self, kept: &Debt, sent: &SentCredit) -> Whose {
        if (kept.payee, kept.amount) != (Some(sent.payee), sent.amount) {
            return Whose::Others;
        }
        if let Some(id) = kept.transfer {
            return if id == sent.id { Whose::Its } else { Whose::Others };
        }
        let Some((sender, CreditRoute { shard: receiver, position, .. })) = sent.route else { return Whose::Unknown };
        // Otherwise it was credited in the lost block itself.
        let Some(position) = position else { return Whose::Others };
        let Some((kept_from, (kept_by, kept_at))) = kept.shard.zip(kept.sent_to) else { return Whose::Unknown };
        if (kept_from, kept_by, kept_at) == (sender, receiver, position) {
            return Whose::Its;
        }
        // G2: lost blocks of its receiver may have sent it on, to a place that no source ties to its first.
        let has_lost_blocks = self.debts().any(|it| it.kind == DebtKind::BlocksLost && it.shard == Some(receiver));
        let has_moved = kept_by != receiver || self.may_have_moved(sent.payee);
        if has_lost_blocks && has_moved { Whose::Unknown } else { Whose::Others }
    }

    /// As far as any source of the export shows.
    pub(super) fn may_have_moved(&self, account: Address) -> bool {
        let owner = self.claims.as_ref().and_then(|it| it.carried.owners.get(account.bucket().index()));
        owner.is_none_or(|it| it.generation > Generation(1))
    }

    fn debts(&self) -> impl Iterator<Item = &Debt> {
        self.claims.iter().flat_map(|it| &it.debts)
    }
}
