//! I1 to I8: whether an account has paid this before, by its rows and by the fingerprints from before rules 8.

use crate::Chain;
use crate::execution::Execution;
use crate::repeats::KeyUse;
use ledger::{Account, Allowed, NotAllowed};
use protocol::{
    AccountAction, AccountOperation, Address, Amount, Authorization, AuthorizationKind, Backing, Day, Debit, Denial,
    Idempotency, IdempotencyKey, Once, Past, PayerBalance, Refund, Row, RowSubject, Rules, Second, Time, Transfer,
    TransferId, Unsigned, since_of,
};
use std::time::Duration;

/// I5: the most rows that a block removes.
pub const MAX_SWEPT: usize = 1024;

/// I6: an older till dates a return only if its fare has expired over ten minutes before.
const YOUNG: Duration = Duration::from_secs(15 * 60);
const DAY: Duration = Duration::from_secs(24 * 3600);

/// An operation does not go ahead.
pub(crate) enum Refused {
    NotAllowed(NotAllowed),
    RepeatOf(TransferId),
}

impl From<NotAllowed> for Refused {
    fn from(why: NotAllowed) -> Self {
        Self::NotAllowed(why)
    }
}

impl From<Denial> for Refused {
    fn from(why: Denial) -> Self {
        NotAllowed::Denied(why).into()
    }
}

impl Refused {
    /// I6: a program that asks by a nonce knows only the denials of rules 7.
    fn for_nonce(self) -> Self {
        match self {
            Self::RepeatOf(_) => Denial::Repeated.into(),
            Self::NotAllowed(NotAllowed::Denied(why)) if why.rules() >= Rules::KEYS => Denial::Forgotten.into(),
            other => other,
        }
    }
}

/// An operation, as the ledger has judged it without its key.
pub(crate) struct Case<'a> {
    pub account: &'a Account,
    pub operation: &'a AccountOperation,
    /// What is signed: the operation, or the transfer for which that stands.
    pub body: Unsigned<'a>,
    /// The account's, before it.
    pub records: &'a [Authorization],
    pub verdict: Result<Allowed, NotAllowed>,
}

impl Case<'_> {
    /// The record that it uses.
    pub fn named(&self) -> Option<&Authorization> {
        self.records.iter().find(|it| Some(it.id) == self.operation.authorization())
    }

    /// Anyone may repay a lien, but that gives no right to the account's keys.
    fn is_under_lien(&self) -> bool {
        self.records.iter().any(|it| it.is_lien() && Some(it.id) == self.operation.authorization())
    }

    /// I8: a hold or a mandate lets such a debit through only once, and an export undoes the credit of one that it loses (D5).
    /// Its signer could not wait for each rider to reconcile. But a key that a caller chose may be that of any lost payment.
    fn is_of_job(&self) -> bool {
        self.operation.action.debit().is_some_and(|it| it.close || it.expected.is_some())
            && self.named().is_some_and(|it| it.kind() != AuthorizationKind::Card)
            && self.past().0 != Past::None
    }

    /// I6: what it asks of the time before rules 8, and for how many days.
    fn past(&self) -> (Past, u16) {
        match (self.operation.action.idempotency(), since_of(&self.operation.nonce)) {
            (Some(it), _) => (it.past, it.days),
            (None, Some(Second::OF_KEYS)) => (Past::Ask, Idempotency::MAX_DAYS),
            (None, _) => (Past::Checked, Idempotency::MAX_DAYS),
        }
    }

    pub fn is_of_stranger(&self) -> bool {
        use Denial::{NotAuthorized, NotPermitted, WrongPayees};
        matches!(self.verdict, Err(NotAllowed::Denied(NotAuthorized | NotPermitted | WrongPayees)))
    }
}

impl Chain {
    /// At the tip, with those of buckets that are still arriving.
    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        self.tip().state.rows.iter()
    }

    pub fn rows_of(&self, account: &Address) -> impl Iterator<Item = &Row> {
        self.tip().state.rows.of_bucket(account.bucket()).filter(move |row| row.account == *account)
    }

    /// I4: no fare whose last day is this or an earlier one is refunded here.
    pub fn swept(&self) -> Day {
        self.tip().state.extension.swept
    }
}

impl Execution<'_> {
    /// Clocks that are behind must not shorten a key's life.
    pub(crate) fn latest_time(&self) -> Time {
        self.time.max(self.state.horizon.clock.time())
    }

    /// Nor must clocks that are ahead.
    fn today(&self) -> Day {
        Day::of(self.state.horizon.elapsed_until(self.time))
    }

    /// Under rules 8. Returns the rows to write with it.
    pub(crate) fn judge_keys(&self, case: Case) -> Result<(Allowed, Vec<Row>), Refused> {
        match (case.operation.action.rules() < Rules::KEYS, self.judge_rows(case)) {
            (true, Err(why)) => Err(why.for_nonce()),
            (_, ruling) => ruling,
        }
    }

    fn judge_rows(&self, mut case: Case) -> Result<(Allowed, Vec<Row>), Refused> {
        let (Case { account, operation, records, .. }, rows) = (&case, &self.state.rows);
        let (account, operation, records) = (*account, *operation, *records);
        let rules = self.state.extension.rules();
        let mut new = Row::written_by(case.body, self.latest_time(), rules);
        if !new.is_empty() && case.is_under_lien() {
            case.verdict = Err(NotAllowed::Denied(Denial::NotPermitted));
        }
        match (&operation.action, new.first()) {
            (_, None) => {
                self.judge_unkeyed(&case)?;
                return Ok((case.verdict?, new));
            }
            (AccountAction::Import(_), _) => new = self.not_yet_written(account, new),
            (_, Some(row)) if matches!(row.subject, RowSubject::Refund { .. }) => self.judge_refund(&case, row)?,
            (_, Some(row)) => {
                let key_use = self.judge_key(&case, row)?;
                self.judge_past(&case, key_use == KeyUse::Claimed)?;
                if key_use != KeyUse::First {
                    new = row.beside();
                }
            }
        }
        if !case.is_of_stranger() {
            // I9: a rider could otherwise dodge a capture, by using up the rows of the hold's card.
            let is_capture = case.is_owed() && operation.action.debit().is_some_and(|it| it.close);
            let room = rows.sponsor((account, records), operation, &mut new);
            room.or_else(|why| if is_capture && rules >= Rules::OWED_KEYS { Ok(()) } else { Err(why) })?;
        }
        Ok((rows.back((account, operation), &mut new, case.verdict?, (self.time, rules))?, new))
    }

    fn not_yet_written(&self, account: &Account, imported: Vec<Row>) -> Vec<Row> {
        let mut new = Vec::<Row>::new();
        for row in imported {
            if self.state.rows.like(account, row.subject).chain(&new).all(|it| !it.subject.excludes(&row.subject)) {
                new.push(row);
            }
        }
        new
    }

    /// I6, I8: whether it may have been paid where no row shows it. I9: if the payer has `claimed` that it was, it goes ahead
    /// only where the ledger itself rules that out.
    fn judge_past(&self, case: &Case, claimed: bool) -> Result<(), Refused> {
        let Case { account, operation, .. } = *case;
        let (past, days) = case.past();
        // I6: its own form comes first.
        let forms = if past == Past::None { Vec::new() } else { operation.earlier_forms(case.records) };
        let may_learn =
            if case.is_of_stranger() { usize::from(operation.action.debit().is_some()) } else { forms.len() };
        deny_if(forms.iter().take(may_learn).any(|&it| self.has_fingerprint(account.bucket(), it)), Denial::Repeated)?;
        if case.is_of_stranger() {
            return Ok(());
        }
        deny_if(claimed && self.state.rows.has_gap(account.bucket()), Denial::Gap)?;
        if !case.is_of_job() {
            self.judge_gap(account)?;
        }
        deny_if(operation.once().is_some_and(Once::is_dated_by_archive), Denial::Forgotten)?;
        let Some(&own) = forms.first().filter(|_| past == Past::Ask) else { return Ok(()) };
        let since = Second::of(self.time - DAY * (1 + u32::from(days)));
        // An order's fingerprint covers its signer, so any of them may be of this order, under a card that is closed by now.
        let may_be_any = operation.action.debit().is_some()
            && self.fingerprints_of(account.bucket()).is_some_and(|it| it.has_any(own.list, since));
        let is_unknown = may_be_any || self.may_lack(account, Once { since, ..own });
        deny_if(is_unknown && (claimed || !self.is_reconciled(account)), Denial::Forgotten)
    }

    /// I4.
    fn judge_refund(&self, case: &Case, new: &Row) -> Result<(), Refused> {
        let Case { account, operation, .. } = *case;
        let terms = |row: &Row| match row.subject {
            RowSubject::Refund { key, amount, is_numbered, .. } => (key, amount, is_numbered),
            _ => unreachable!("only refunds are like a refund"),
        };
        let ((key, amount, _), earlier) = (terms(new), Vec::from_iter(self.state.rows.like(account, new.subject)));
        let Some(refund) = operation.action.refund() else { return self.judge_numbered_refund(case, &earlier) };
        let is_return = |row: &&Row| refund.key == IdempotencyKey::UNUSED && terms(row).2;
        let first = earlier.iter().copied().find(|row| terms(row).0 == key).or(earlier.iter().copied().find(is_return));
        case.judge_repeat(first, |row| terms(row).1 == amount)?;
        if case.is_of_stranger() {
            return Ok(());
        }
        let Refund { fare, earlier: listed, .. } = refund;
        deny_if(fare.expiry() > self.latest_time() + DAY, Denial::NotPermitted)?;
        deny_if(new.last_day < self.today() || new.last_day <= self.state.extension.swept, Denial::TooOld)?;
        if fare.network() != operation.network {
            self.judge_gap(account)?;
        }
        let (count, listed_sum) = listed.map_or((0, Amount::ZERO), |it| (it.count, it.sum));
        let series = refund.series(*account.address(), count);
        deny_if(self.has_fingerprint(account.bucket(), series), Denial::Forgotten)?;
        let sum_of = |numbered: bool| {
            let rows = earlier.iter().map(|row| terms(row)).filter(|&(.., is_numbered)| is_numbered == numbered);
            rows.fold(0, |sum, (_, amount, _)| amount.0.saturating_add(sum))
        };
        // The list and the numbered rows are two accounts of the same older refunds.
        let refunded = Amount(sum_of(false).saturating_add(sum_of(true).max(listed_sum.0)));
        let fits = refunded.checked_add(amount).is_some_and(|sum| sum <= fare.share_of(*account.address()));
        deny_if(!fits, Denial::ExceedsFare(refunded))?;
        // No fingerprint would catch a list that leaves a refund out.
        deny_if(self.may_lack(account, series) && !self.is_reconciled(account), Denial::Gap)
    }

    /// I6: the till of an older gate does not send the fare, and so may only make its first refund.
    fn judge_numbered_refund(&self, case: &Case, earlier: &[&Row]) -> Result<(), Refused> {
        let (bucket, series) = (case.account.bucket(), case.operation.once().expect("it has a number"));
        if case.is_of_stranger() {
            return Ok(());
        }
        deny_if(!earlier.is_empty() || self.has_fingerprint(bucket, series), Denial::Repeated)?;
        let since = series.since.time().min(case.operation.expiry - YOUNG);
        let may_be_swept = Day::of(since).plus(Refund::DAYS) <= self.state.extension.swept;
        deny_if(may_be_swept || self.has_forgotten(bucket, series), Denial::Forgotten)
    }

    /// I6: what an older back office sends leaves no row, and so must not go on. A stranger learns only of an authorization's
    /// series, whose id it must know.
    fn judge_unkeyed(&self, case: &Case) -> Result<(), Refused> {
        let Case { account, operation, .. } = *case;
        let expecting = operation.action.debit().filter(|it| it.expected.is_some());
        if let Some(series) = operation.once().filter(|_| expecting.is_some() || !case.is_of_stranger()) {
            deny_if(self.has_fingerprint(account.bucket(), series), Denial::Repeated)?;
            return Err(Denial::Forgotten.into());
        }
        // Rules 5 knew a refund by its `expected` and its reference alone.
        let fare = expecting.filter(|_| !case.is_of_stranger()).and_then(Debit::refunded_fare);
        let has_refunds = |fare| self.has_row(account, RowSubject::refund(fare, IdempotencyKey::UNUSED, Amount::ZERO));
        deny_if(fare.is_some_and(has_refunds), Denial::Forgotten)
    }

    fn has_row(&self, account: &Account, subject: RowSubject) -> bool {
        self.state.rows.like(account, subject).next().is_some()
    }

    fn is_reconciled(&self, account: &Account) -> bool {
        self.has_row(account, RowSubject::Reconciled)
    }

    /// I8.
    fn judge_gap(&self, account: &Account) -> Result<(), Refused> {
        deny_if(self.state.rows.has_gap(account.bucket()) && !self.is_reconciled(account), Denial::Gap)
    }

    /// I6: a network that was recovered under earlier rules opened with no fingerprints.
    fn may_lack(&self, account: &Account, once: Once) -> bool {
        let genesis = self.chain.genesis();
        let predates_network =
            genesis.rules() < Rules::KEYS && !genesis.continues.is_empty() && once.since <= Second::of(genesis.time);
        predates_network || self.may_lack_order(account.bucket(), once)
    }

    /// I6: a transfer whose nonce asks to be paid once is judged as its owner's debit. Writes its row if it may be paid, and
    /// otherwise gives the balance with which it is declined. A repeat has none, and nor has any other denial if its nonce is
    /// dated: only the signer of that knows that no balance may mean something else.
    pub(crate) fn claim_key(&mut self, account: &Account, transfer: &Transfer, is_live: bool) -> Option<PayerBalance> {
        let &Transfer { network, payer, nonce, expiry, .. } = transfer;
        let action = transfer.as_debit().into();
        let operation = &AccountOperation { network, account: payer, signer: payer.0, nonce, expiry, action };
        let ledger = self.state.machine.ledger_mut();
        let (balance, records) = (ledger.balance(account).expect("it is held here"), &ledger.authorizations(account));
        let clocks = self.state.horizon.clocks(self.time);
        let verdict = ledger::judge((operation.id(), operation), balance, records.clone(), clocks, Rules::KEYS);
        match self.judge_rows(Case { account, operation, body: transfer.into(), records, verdict }) {
            Err(Refused::RepeatOf(_)) => Some(PayerBalance::Withheld),
            // C3: a replaced key is refused as in any transfer. No balance would say that the order may have been paid.
            Err(Refused::NotAllowed(NotAllowed::Denied(Denial::NotAuthorized))) => None,
            Err(Refused::NotAllowed(NotAllowed::Denied(why))) if why.is_repeat() || since_of(&nonce).is_some() => {
                Some(PayerBalance::Withheld)
            }
            _ if !is_live => None,
            Err(_) => Some(balance.into()),
            Ok((allowed, rows)) => {
                self.state.machine.ledger_mut().set_authorizations(account, allowed.records);
                rows.into_iter().for_each(|row| self.state.rows.insert(row));
                None
            }
        }
    }

    /// I5: after the last entry. A bucket that is on its way keeps its rows, so that each deposit is released exactly once.
    pub(crate) fn sweep(&mut self) {
        let (today, state) = (self.today(), &mut self.state);
        if !state.rows.has_due(today) {
            return;
        }
        let (ledger, departures) = (state.machine.ledger_mut(), &state.extension.departures);
        let is_staying = |bucket| ledger.generation(bucket).is_some() && !departures.contain(bucket);
        for row in state.rows.sweep(today, MAX_SWEPT, is_staying) {
            if matches!(row.subject, RowSubject::Refund { .. }) && row.last_day > state.extension.swept {
                state.extension.swept = row.last_day;
            }
            if row.backing == Backing::Deposit {
                let account = Account::new(row.account);
                let mut records = ledger.authorizations(&account);
                ledger::set_key_deposit(&mut records, state.rows.deposits(&account));
                ledger.set_authorizations(&account, records);
            }
        }
    }
}

fn deny_if(holds: bool, why: Denial) -> Result<(), Refused> {
    if holds { Err(why.into()) } else { Ok(()) }
}
