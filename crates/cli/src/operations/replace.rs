//! `ridgeline card replace`: two operations, which a later run takes up wherever an earlier one was cut short.

use super::{Party, Sending};
use crate::gate::Gate;
use crate::pay::deposit::Deposit;
use crate::pay::{Sender, Shown, unsettled};
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result, ensure};
use archive::calendar;
use client::Read;
use protocol::{AccountAction, AuthorizationKind, OperationId, PublicKey, Timing, Transaction};

pub struct Replacement<'a> {
    pub lost: OperationId,
    pub new_key: PublicKey,
    pub owner: &'a Party,
    pub(super) sending: &'a Sending,
    pub gate: &'a Gate,
    pub terminal: &'a Terminal,
}

impl Replacement<'_> {
    /// `sign` makes the operation that issues the new card.
    pub fn run(&self, deposit: &Deposit, sign: impl Fn() -> Result<Transaction>) -> Result<Code> {
        let Self { gate, terminal, sending, .. } = *self;
        // A mistake in the new card's arguments must not leave half the job done.
        let (issuing, sender) = (sign()?, sending.sender(gate, terminal)?);
        issuing.check_form(gate.genesis().network)?;
        match self.close(&issuing)? {
            Code::Done => {}
            code => return Ok(code),
        }
        let code = if !sending.allow_duplicate
            && let Some((earlier, file)) = unsettled::earlier(gate, &issuing, terminal)?
        {
            sender.resend(earlier, file)
        } else {
            deposit.before(|| sending.issue(sign()?, gate, terminal))
        };
        let code = code.with_context(|| format!("the card {} is closed", self.lost))?;
        // As with a lien (D9), which takes a record and all that is available. The lost card must not stay open for that.
        if matches!(code, Code::Declined | Code::Expired) {
            terminal.warn(format!(
                "the card {} is closed, and the new one was not issued. Mend what stood in its way, and run this again",
                self.lost
            ));
        }
        Ok(code)
    }

    fn close(&self, issuing: &Transaction) -> Result<Code> {
        let Self { lost, gate, terminal, .. } = *self;
        let closing = self.owner.sign(AccountAction::Close(lost), gate.genesis())?;
        let mut sender = Sender::new(gate, None, &self.sending.database, terminal)?;
        sender.shown = Shown::Nothing;
        let forgotten = match unsettled::earlier(gate, &closing, terminal)? {
            Some((it, file)) if Timing::of(it.expiry(), calendar::now()) != Timing::PastGrace => {
                return sender.resend(it, file);
            }
            None if unsettled::success_of(gate, &closing)?.is_some() => return self.require_no_other_card(issuing),
            earlier => earlier.map(|(it, _)| it),
        };
        let Some(read) = crate::balance::read(gate, closing.account(), terminal)? else { return Ok(Code::Unknown) };
        let record = read.authorizations().iter().find(|it| it.id == lost);
        // Its shard no longer says what became of that close, but any recent reading does.
        if let Some(earlier) = forgotten {
            if record.is_none() {
                terminal.warn(format!("the account has no open card {lost}, so only the new one is left to issue"));
                unsettled::note_paid(gate, &earlier)?;
                return Ok(Code::Done);
            }
            unsettled::forget(gate, &earlier);
        }
        // If the reading is older than the card, the ledger still knows it.
        if let Some(record) = record {
            ensure!(record.kind() == AuthorizationKind::Card, "{lost} is a {}, and not a card", record.kind().word());
            ensure!(
                record.key != self.new_key,
                "that is the lost card's own key. Make another with `ridgeline keygen`"
            );
        }
        if !self.sending.allow_duplicate {
            self.make_way_for(issuing, &read)?;
        }
        sender.send_new(closing, None, false)
    }

    /// An earlier run has closed the lost card, and may have issued the new one on other terms.
    fn require_no_other_card(&self, issuing: &Transaction) -> Result<Code> {
        let Self { gate, terminal, .. } = *self;
        let is_known =
            unsettled::earlier(gate, issuing, terminal)?.is_some() || unsettled::success_of(gate, issuing)?.is_some();
        if is_known || self.sending.allow_duplicate {
            return Ok(Code::Done);
        }
        let Some(read) = crate::balance::read(gate, issuing.account(), terminal)? else { return Ok(Code::Unknown) };
        match read.authorizations().iter().find(|it| it.key == self.new_key && it.kind() == AuthorizationKind::Card) {
            Some(card) => anyhow::bail!(
                "the card {} is closed, and that key has the open card {} on other terms, so nothing was sent. To change the \
                 terms, close that card and run this again",
                self.lost,
                card.id
            ),
            None => Ok(Code::Done),
        }
    }

    /// Nothing is closed yet, so a card that this folder has issued on the same terms was not this replacement's.
    fn make_way_for(&self, issuing: &Transaction, read: &Read) -> Result<()> {
        let Self { lost, gate, terminal, .. } = *self;
        if let Some((earlier, file)) = unsettled::earlier(gate, issuing, terminal)? {
            anyhow::bail!(
                "a card with this key and these terms may have been issued, so nothing was sent. To learn that:\n  {}",
                unsettled::resend_command(gate, &self.sending.database, &earlier, &file)
            );
        }
        let is_open = |id| read.authorizations().iter().any(|it| it.id == id);
        while let Some(file) = unsettled::success_of(gate, issuing)? {
            let issued = unsettled::load(&file)?;
            let earlier = issued.id();
            ensure!(
                !is_open(earlier),
                "that key has the open card {earlier} on these terms, so nothing was sent. If the lost one is still open, \
                 close it with `ridgeline close {lost}`"
            );
            ensure!(is_open(lost), "the account has no open card {lost}, so nothing was sent");
            match issued.network() == gate.genesis().network {
                true => std::fs::remove_file(file)?,
                false => unsettled::void(gate, &issued)?,
            }
        }
        Ok(())
    }
}
