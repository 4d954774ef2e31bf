//! `ridgeline account` (C1 to C5).

use super::Sending;
use crate::accounts::{Account, Signer};
use crate::keys::public_key;
use crate::terminal::{Code, Terminal};
use crate::{balance, signer_command};
use anyhow::Result;
use protocol::{Address, ChangeControl, ControlChange, Genesis, OperationId, PublicKey, Reference};
use serde_json::json;

const EXAMPLES: &str = "\
Examples:
  ridgeline account open --key rider.key --controller issuer.key
  ridgeline account freeze toll1… --signer issuer.key --reason case-881
  ridgeline account set-key toll1… $(ridgeline keygen new.key) --signer issuer.key
  ridgeline pay --account toll1… --from new.key --to m0 --amount 250";

/// Change an account's key, give it a controller, or freeze it
///
/// Its address never changes. Its controller signs these, or its present key if it has none. `ridgeline authorizations`
/// shows both. An account with a new key or a controller locks a deposit of 5 units.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Put a key's account under a controller, which can then freeze it, and take it over. The owner cannot undo this
    Open(Open),
    /// Stop all payments but the capture of holds that other keys have already. It still receives
    Freeze(Target),
    /// Let it pay again, by the same keys and cards
    Unfreeze(Target),
    /// Give it a new key, and close its cards and mandates. Holds stay open
    SetKey {
        #[command(flatten)]
        target: Target,
        /// As `ridgeline keygen` printed it
        #[arg(value_parser = public_key)]
        new_key: PublicKey,
        /// Leave its cards and mandates open. Not after a theft: the thief may have made one
        #[arg(long)]
        keep_authorizations: bool,
    },
    /// Name its controller, or hand control on
    SetController {
        #[command(flatten)]
        target: Target,
        /// As `ridgeline keygen` printed it
        #[arg(value_parser = public_key, required_unless_present = "none")]
        controller: Option<PublicKey>,
        /// Give control back to the owner
        #[arg(long, conflicts_with = "controller")]
        none: bool,
    },
    /// Give one of its mandates a new key. Its id, payees, limit and total stay
    SetMandateKey {
        #[command(flatten)]
        target: Target,
        /// As `ridgeline authorizations` lists it
        mandate: OperationId,
        /// As `ridgeline keygen` printed it
        #[arg(value_parser = public_key)]
        new_key: PublicKey,
    },
}

#[derive(clap::Args)]
struct Open {
    /// The account's own key: a key file, or a demo account such as w0
    #[arg(long, value_name = "KEY")]
    key: Signer,
    /// An address or a key file. With a key file or --signer-command, its account pays the deposit if this one lacks it
    #[arg(long, value_name = "KEY")]
    controller: Signer,
    /// Another account to pay that deposit
    #[arg(long, value_name = "KEY")]
    deposit_from: Option<Signer>,
    #[command(flatten)]
    rest: Rest,
}

#[derive(clap::Args)]
struct Target {
    /// An address, or a demo account such as w0
    account: Account,
    /// Its controller, or its present key if it has none: a key file, or a demo account
    #[arg(long, value_name = "KEY")]
    signer: Signer,
    #[command(flatten)]
    rest: Rest,
}

#[derive(clap::Args)]
struct Rest {
    /// A note of up to 64 bytes, such as a case's number. The ledger keeps it for good
    #[arg(long, value_name = "TEXT")]
    reason: Option<Reference>,
    #[command(flatten)]
    sending: Sending,
}

pub fn account(args: Args, terminal: &Terminal) -> Result<Code> {
    let (target, change) = match args.command {
        Command::Open(args) => return open(args, terminal),
        Command::Freeze(target) => (target, ControlChange::SetFrozen(true)),
        Command::Unfreeze(target) => (target, ControlChange::SetFrozen(false)),
        Command::SetKey { target, new_key: key, keep_authorizations: keeps } => {
            (target, ControlChange::SetKey { key, keeps })
        }
        Command::SetController { target, controller, .. } => (target, ControlChange::SetController(controller)),
        Command::SetMandateKey { target, mandate, new_key: key } => {
            (target, ControlChange::SetMandateKey { mandate, key })
        }
    };
    let Rest { reason, sending } = target.rest;
    let (gate, party) = (sending.gate()?, super::Party { signer: target.signer, account: Some(target.account) });
    sending.send(&party, checked(change, reason, gate.genesis())?.into(), &gate, terminal)
}

fn open(args: Open, terminal: &Terminal) -> Result<Code> {
    let Rest { reason, sending } = args.rest;
    let (gate, owner) = (sending.gate()?, super::Party { signer: args.key, account: None });
    let Address(controller) = args.controller.address()?;
    let change = checked(ControlChange::SetController(Some(controller)), reason, gate.genesis())?;
    let can_sign = |it: &Signer| it.as_address().is_none_or(|it| signer_command::external(it.0).is_some());
    let (payer, (account, _)) =
        (args.deposit_from.or(Some(args.controller).filter(can_sign)), owner.open(gate.genesis())?);
    // The ledger denies the owner a second consent. Without a deposit to pay, the access key may be one that cannot read.
    if payer.is_some() {
        let Some(read) = balance::read_anew(&gate, account, terminal)? else { return Ok(Code::Unknown) };
        if read.control().is_some_and(|it| it.controller == Some(controller)) {
            let text = "repeated: the account has this controller already. There is no new receipt";
            terminal.result(json!({ "outcome": "repeated", "id": null, "first": null }), text);
            return Ok(Code::Done);
        }
    }
    sending
        .deposit(payer.as_ref(), (account, None), &gate, terminal)?
        .before(|| sending.send(&owner, change.into(), &gate, terminal))
}

fn checked(change: ControlChange, reason: Option<Reference>, genesis: &Genesis) -> Result<ChangeControl> {
    // A demo account's key would let anyone spend.
    change.new_key().map(|key| Account::Address(Address(key)).payee(genesis)).transpose()?;
    Ok(ChangeControl { change, reference: reason.unwrap_or_default() })
}
