//! I1, I9: what the rows of an idempotency key mean for a payment under it.

use crate::execution::Execution;
use crate::keys::{Case, Refused};
use protocol::{AccountAction, AuthorizationKind, Denial, Evidence, Pay, Row, RowSubject, Rules};

/// Of a payment that repeats nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum KeyUse {
    First,
    /// Another party has paid something else under the key.
    Taken,
    /// The payer says that the key was paid.
    Claimed,
}

impl Case<'_> {
    /// I9: whether it is a debit of what the account has promised to another key, by a hold or a mandate.
    pub fn is_owed(&self) -> bool {
        let action = &self.operation.action;
        action.debit().is_some()
            && !matches!(action, AccountAction::Pay(Pay { all: true, .. }))
            && !self.is_of_stranger()
            && self.named().is_some_and(|it| it.kind() != AuthorizationKind::Card && it.key != self.operation.account.0)
    }

    /// I1: a stranger learns only of what it has signed itself.
    pub fn judge_repeat(&self, first: Option<&Row>, is_same: impl Fn(&Row) -> bool) -> Result<(), Refused> {
        match first.filter(|row| !self.is_of_stranger() || row.is_signed_by(self.operation.signer)) {
            Some(row) if is_same(row) => Err(Refused::RepeatOf(row.first)),
            Some(_) => Err(Denial::KeyReused.into()),
            None => Ok(()),
        }
    }
}

impl Execution<'_> {
    /// `new` is the row that the payment would write.
    pub(crate) fn judge_key(&self, case: &Case, new: &Row) -> Result<KeyUse, Refused> {
        let find = |subject| self.state.rows.like(case.account, subject).next();
        if self.state.extension.rules() < Rules::OWED_KEYS {
            return case.judge_repeat(find(new.subject), |it| it.subject == new.subject).map(|()| KeyUse::First);
        }
        let Some((RowSubject::Payment { key, terms }, _)) = case.body.subject() else {
            unreachable!("it is a payment")
        };
        // These may outlast the row that they lie beside.
        let beside = new
            .beside()
            .into_iter()
            .map(|it| case.judge_repeat(find(it.subject), |it| self.is_same(case, it)).map(|()| KeyUse::First));
        let rows = case.body.keys(key).into_iter().filter_map(|key| find(RowSubject::payment(key, terms)));
        let mut verdicts = Vec::from_iter(beside.chain(rows.map(|row| self.judge_row(case, row))));
        // What one row shows to be paid is a repeat, whatever else the key was used for.
        verdicts.sort_by_key(|it| !matches!(it, Err(Refused::RepeatOf(_))));
        verdicts.into_iter().try_fold(KeyUse::First, |so_far, it| Ok(so_far.max(it?)))
    }

    fn judge_row(&self, case: &Case, row: &Row) -> Result<KeyUse, Refused> {
        // C5: the payer's side chooses a mandate's keys, so an earlier one is another party too.
        if !case.is_owed() || row.is_signed_by(case.operation.signer) {
            return case.judge_repeat(Some(row), |it| self.is_same(case, it)).map(|()| KeyUse::First);
        }
        match (row.evidence(), self.is_same(case, row)) {
            (Evidence::Claim, _) => Ok(KeyUse::Claimed),
            (_, false) => Ok(KeyUse::Taken),
            (Evidence::Proof, true) => Err(Refused::RepeatOf(row.first)),
            (Evidence::Doubt, true) => Err(Denial::Gap.into()),
        }
    }

    fn is_same(&self, case: &Case, row: &Row) -> bool {
        let (RowSubject::Payment { terms, .. } | RowSubject::Beside { terms, .. }) = row.subject else {
            unreachable!("only payments are like a payment")
        };
        let is_false_promise = row.evidence() == Evidence::Claim && case.operation.promised_hold().is_some();
        !is_false_promise && case.body.repeats(terms, self.latest_time())
    }
}
