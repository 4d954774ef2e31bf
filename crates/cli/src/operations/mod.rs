//! The commands that send one operation (P8). Each is saved, sent and remembered as `pay` does a transfer.

mod account;
mod authorize;
mod replace;
mod spend;

pub use account::{Args as AccountArgs, account};
pub use authorize::{CardArgs, HoldArgs, MandateArgs, card, hold, mandate};
pub use spend::{CaptureArgs, CloseArgs, DebitArgs, capture, close, debit};

use crate::accounts::{Account, Signer};
use crate::archive::DatabaseArg;
use crate::gate::{Gate, GateArgs};
use crate::pay::deposit::Deposit;
use crate::pay::{Sender, Shown, require_room_for_receipt, unsettled};
use crate::terminal::{Code, Terminal};
use anyhow::{Result, ensure};
use protocol::{
    AccountAction, AccountOperation, Address, Authorize, DEFAULT_LIFETIME, Genesis, PublicKey, SecretKey, Time,
    Transaction,
};
use std::path::PathBuf;
use std::time::Duration;

/// Who signs, and for which account.
#[derive(clap::Args)]
pub struct Party {
    /// Who signs: a key file, or a demo account such as w0
    #[arg(long, value_name = "KEY")]
    signer: Signer,
    /// Whose money it is: an address, or a demo account [default: the signer's own]
    #[arg(long, value_name = "ADDRESS")]
    account: Option<Account>,
}

impl Party {
    pub fn open(&self, genesis: &Genesis) -> Result<(Address, SecretKey)> {
        self.signer.open(self.account, genesis)
    }

    fn sign(&self, action: AccountAction, genesis: &Genesis) -> Result<Transaction> {
        let (account, key) = self.open(genesis)?;
        Ok(client::new_operation(genesis.network, account, key.public(), action).sign(&key).into())
    }

    /// Its end and its expiry are counted from one instant, so that a later run can tell `valid_for` from them.
    fn sign_terms(
        &self,
        terms: Authorize,
        form: impl FnOnce(Authorize) -> AccountAction,
        valid_for: Option<Duration>,
        genesis: &Genesis,
    ) -> Result<Transaction> {
        let ((account, key), now) = (self.open(genesis)?, archive::calendar::now());
        let action = form(Authorize { until: valid_for.map_or(Time::NEVER, |span| now + span), ..terms });
        let operation = client::new_operation(genesis.network, account, key.public(), action);
        Ok(AccountOperation { expiry: now + DEFAULT_LIFETIME, ..operation }.sign(&key).into())
    }
}

#[derive(clap::Args)]
struct Sending {
    /// Save the receipt to this new file, for `ridgeline verify`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// If it succeeds, print only its id. A new card, mandate or hold has that id
    #[arg(short, long)]
    quiet: bool,
    /// Save the signed operation to this new file, for `ridgeline pay --resend`, and keep it whatever the outcome
    #[arg(long, value_name = "FILE")]
    save_operation: Option<PathBuf>,
    /// Send it even though the same order is unsettled, or has succeeded, from this --state folder
    #[arg(long)]
    allow_duplicate: bool,
    #[command(flatten)]
    database: DatabaseArg,
    #[command(flatten)]
    gate: GateArgs,
}

impl Sending {
    fn gate(&self) -> Result<Gate> {
        Gate::open(self.gate.clone())
    }

    fn send(&self, party: &Party, action: AccountAction, gate: &Gate, terminal: &Terminal) -> Result<Code> {
        self.send_signed(party.sign(action, gate.genesis())?, gate, terminal)
    }

    fn sender<'a>(&self, gate: &'a Gate, terminal: &'a Terminal) -> Result<Sender<'a>> {
        let mut sender = Sender::new(gate, self.receipt.clone(), &self.database, terminal)?;
        sender.shown = if self.quiet { Shown::Id } else { Shown::Receipt };
        Ok(sender)
    }

    fn send_signed(&self, signed: Transaction, gate: &Gate, terminal: &Terminal) -> Result<Code> {
        let sender = self.sender(gate, terminal)?;
        // An account may be frozen many times.
        let is_of_control =
            matches!(&signed, Transaction::Operation(it) if it.operation.action.control_change().is_some());
        let may_duplicate = self.allow_duplicate || is_of_control;
        let code = sender.send_new(signed, self.save_operation.as_deref(), may_duplicate)?;
        Ok(self.ended(code, terminal))
    }

    /// A card or a mandate. The folder would answer for one that it has just issued, even if that has been closed since.
    fn issue(&self, signed: Transaction, gate: &Gate, terminal: &Terminal) -> Result<Code> {
        let earlier = unsettled::success_of(gate, &signed)?.and_then(|file| unsettled::load(&file).ok());
        if let Some(earlier) = earlier.filter(|it| !self.allow_duplicate && it.network() == signed.network()) {
            let Some(read) = crate::balance::read(gate, signed.account(), terminal)? else { return Ok(Code::Unknown) };
            let id = earlier.id();
            ensure!(
                read.authorizations().iter().any(|it| it.id == id),
                "this order was carried out before, and what it made, {id}, has been closed. Nothing was sent. To let that key \
                 spend again, add --allow-duplicate"
            );
        }
        self.send_signed(signed, gate, terminal)
    }

    /// Fails for a mistake in these options, which must cost no deposit.
    fn deposit<'a>(
        &'a self,
        payer: Option<&'a Signer>,
        (account, authorized): (Address, Option<PublicKey>),
        gate: &'a Gate,
        terminal: &'a Terminal,
    ) -> Result<Deposit<'a>> {
        self.sender(gate, terminal)?;
        // Whether a receipt that is there is this operation's shows only after the deposit.
        self.receipt
            .iter()
            .filter(|_| payer.is_some())
            .try_for_each(|path| require_room_for_receipt(path, |_| false))?;
        Ok(Deposit { payer, account, authorized, gate, database: &self.database, terminal })
    }

    fn ended(&self, code: Code, terminal: &Terminal) -> Code {
        if self.quiet && code != Code::Done {
            terminal.warn("no success was proven. Standard output has the outcome, in place of an id");
        }
        code
    }
}

pub fn span(text: &str) -> Result<Duration, String> {
    let is_fit = |span: &Duration| (1..=u32::MAX.into()).contains(&span.as_secs()) && span.subsec_nanos() == 0;
    let span = humantime::parse_duration(text).ok().filter(is_fit);
    span.ok_or_else(|| "expected a time such as 90s, 4h or 1day: whole seconds, up to 136 years".into())
}
