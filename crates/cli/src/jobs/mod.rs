//! `ridgeline collect` and `holds release`, and what they share with the back office's other jobs. Each is safe to run again from any machine.

mod findings;
mod kept_credits;
mod payout;
pub mod reconcile;
mod refund;
mod refund_file;

pub use payout::{PayoutArgs, payout};
pub use refund::{RefundArgs, refund};

use crate::accounts::Account;
use crate::archive::DatabaseArg;
use crate::connection::explain;
use crate::gate::{Gate, GateArgs};
use crate::operations::Party;
use crate::pay::units;
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Result, bail};
use archive::Archive;
use client::ErrorCode;
use office::{Authority, Collected, Error, Office};
use protocol::{Address, Amount, OperationId, Reference, SecretKey};
use serde_json::json;

#[derive(clap::Args)]
struct DeskArgs {
    #[command(flatten)]
    database: DatabaseArg,
    #[command(flatten)]
    gate: GateArgs,
}

struct Desk<'a> {
    gate: Gate,
    archive: Archive,
    terminal: &'a Terminal,
}

impl<'a> Desk<'a> {
    fn open(args: DeskArgs, terminal: &'a Terminal) -> Result<Self> {
        let gate = Gate::open(args.gate)?;
        let archive = Archive::new(args.database.location(&gate.network), gate.network.genesis().clone());
        let archive = archive.with_openings(|shard| gate.network.opening(shard));
        Ok(Self { archive, gate, terminal })
    }

    /// Runs the job, remembers what it has seen (Q2), and then shows its result or why it has none.
    fn run<T>(
        &self,
        job: impl AsyncFnOnce(&mut Office) -> Result<T, Error>,
        show: impl FnOnce(T) -> Result<Code>,
    ) -> Result<Code> {
        let (gate, archive, token) = (&self.gate, self.archive.clone(), self.gate.token()?);
        let (ended, seen) = gate.connected(async |client| {
            let mut office =
                Office { client, archive, network: gate.genesis().network, patience: gate.patience, token };
            let ended = match job(&mut office).await {
                Err(Error::Unknown(why)) => {
                    Err((explain(why, &office.client).await, office.client.code_of(why).await, why.into()))
                }
                ended => ended.map_err(|why| (why.to_string(), why.code(), why)),
            };
            (ended, office.token)
        })?;
        let (reason, name, error) = match (gate.remember(&seen, &gate.genesis().directory), ended) {
            (Err(why), _) => (format!("{why:#}"), ErrorCode::Other, client::Unknown::Stopped.into()),
            (Ok(()), Err(failure)) => failure,
            (Ok(()), Ok(result)) => return show(result),
        };
        let cause = match &error {
            Error::PartlyPrepared { cause, .. } | Error::PartlyPaid { cause, .. } | Error::Unfinished { cause, .. } => {
                cause
            }
            other => other,
        };
        // None of these says that nothing was paid: an earlier run, or an earlier step of this one, may have paid.
        let (outcome, code, advice) = match cause {
            Error::Gap(_) | Error::Archive(archive::Error::Gap { .. } | archive::Error::Deleted { .. }) => {
                ("unknown", Code::Unknown, "\nName a whole archive with --database.")
            }
            Error::Unreconciled => ("unknown", Code::Unknown, "\nHave the account's owner run `ridgeline reconcile`."),
            Error::MayBeOldFare(_) => (
                "unknown",
                Code::Unknown,
                "\nName an archive of that network which has the fare, with --old-database. If none has it, it was lost with \
                 the last blocks, and its payer still has the money.",
            ),
            Error::Unknown(_) | Error::Archive(_) | Error::Expired => {
                ("unknown", Code::Unknown, "\nIt is safe to run this again.")
            }
            Error::NotCarriedOver(_) | Error::DebitedEarlier(_) | Error::MayBeAdvanced => (
                "unknown",
                Code::Unknown,
                "\nBefore you pay or charge this anew, see \"After a recovery\" in docs/payments.md.",
            ),
            Error::Declined => ("declined", Code::Declined, ""),
            Error::Denied(_) | Error::Tampered(_) | Error::NoSuchAuthorization(_) => ("denied", Code::Declined, ""),
            Error::WrongKey(_) => {
                ("denied", Code::Declined, "\nRun this again with that key, which pays only what is left.")
            }
            Error::Invalid(_) => ("invalid", Code::Invalid, ""),
            Error::OtherKey(_) => (
                "unknown",
                Code::Unknown,
                "\nName each key that your office has had with --own-key. What any other has debited is then not counted.",
            ),
            Error::NoSuchFare(_) => ("not-found", Code::NotFound, ""),
            Error::SeenBefore => bail!(
                "{reason}. To go on with that payout, run its plan, or get that back with --recover. To pay the same \
                 lines a second time, give another --name"
            ),
            Error::NeverPrepared => bail!("{reason}. If you have its plan, run that"),
            _ => bail!("{reason}"),
        };
        let mut json = json!({ "outcome": outcome, "code": name, "reason": reason });
        let mut text = format!("{outcome}: {reason}.{advice}");
        if let Error::Denied(denial) = cause {
            json["denial"] = json!(denial.word());
        }
        if let Error::PartlyPaid { paid, .. } | Error::Unfinished { paid, .. } = &error {
            json["paid"] = json!(paid);
        }
        if let Error::Unfinished { unpaid, unknown, .. } = &error {
            for (fate, lines) in [("unpaid", unpaid), ("unknown", unknown)] {
                json[format!("{fate}_lines")] = json!(lines);
                text.extend(lines.iter().map(|number| format!("\n  line {number}: {fate}")));
            }
        }
        self.terminal.result(json, text);
        Ok(code)
    }
}

/// D9, after a debit that is paid. Nothing here may change that outcome.
pub fn repay_liens(gate: &Gate, database: &DatabaseArg, payees: Vec<Address>, key: &SecretKey) {
    let Some(token) = gate.token().ok().filter(|_| !gate.genesis().is_first()) else { return };
    let location = database.clone().location(&gate.network);
    let (archive, network) = (Archive::new(location, gate.network.genesis().clone()), gate.genesis().network);
    let seen = gate.connected(async |client| {
        let mut office = Office { client, archive, network, patience: gate.patience, token };
        office.repay_liens(payees, key).await;
        office.token
    });
    drop(seen.and_then(|seen| gate.remember(&seen, &gate.genesis().directory)));
}

/// Charge a mandate or a hold for taps that were priced afterwards
///
/// It debits what --owed has beyond all that was debited under the authorization so far, or as much of that as the balance
/// and the limit allow. So it charges nothing twice, wherever it is run again. It exits with 3 if anything stays owed.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline collect MANDATE --account w0 --signer office.key --to m0 --owed 750")]
pub struct CollectArgs {
    /// The id of the mandate or the hold
    #[arg(requires = "account")]
    id: OperationId,
    #[command(flatten)]
    party: Party,
    /// Its one payee
    #[arg(long, value_name = "ADDRESS")]
    to: Account,
    /// The price of all the taps that were ever stored under it, in minor units
    #[arg(long, value_name = "UNITS", value_parser = units, allow_negative_numbers = true)]
    owed: Amount,
    /// A note of up to 64 bytes for the payee's books
    #[arg(long, value_name = "TEXT")]
    reference: Option<Reference>,
    /// A key that your office has or had. It is asked for if another key has debited under the mandate. Repeat it for each
    #[arg(long, value_name = "ADDRESS")]
    own_key: Vec<Address>,
    #[command(flatten)]
    desk: DeskArgs,
}

pub fn collect(args: CollectArgs, terminal: &Terminal) -> Result<Code> {
    let (desk, reference) = (Desk::open(args.desk, terminal)?, args.reference.unwrap_or_default());
    let ((account, key), payee) = (args.party.open(desk.gate.genesis())?, args.to.payee(desk.gate.genesis())?);
    let under = Authority { account, id: args.id, key: &key };
    let show = |it: Collected| {
        if it.total > args.owed {
            terminal
                .warn("more than --owed was debited already. It must count every tap since the authorization began");
        }
        let [debited, total, outstanding] = [it.debited, it.total, it.outstanding].map(|it| grouped(it.0));
        let closed = if it.is_open { "" } else { " The authorization is closed." };
        terminal.result(it, format!("collected {debited}, and {total} in all. {outstanding} stays owed.{closed}"));
        Ok(if it.outstanding == Amount::ZERO { Code::Done } else { Code::Declined })
    };
    let own_keys = Vec::from_iter(args.own_key.iter().map(|it| it.0));
    desk.run(async |office| office.collect_knowing(under, payee, args.owed, &reference, &own_keys).await, show)
}

/// Release the holds that are overdue
#[derive(clap::Args)]
#[command(after_help = "Example:\n  ridgeline holds release")]
pub struct HoldsArgs {
    #[command(subcommand)]
    command: HoldsCommand,
}

#[derive(clap::Subcommand)]
enum HoldsCommand {
    /// Close every hold that the archive lists as overdue. It needs no account's key. Run it on a timer
    Release(DeskArgs),
}

pub fn holds(HoldsArgs { command: HoldsCommand::Release(desk) }: HoldsArgs, terminal: &Terminal) -> Result<Code> {
    let key = node::key_file::generate();
    let show = |count: u64| terminal.answer(json!({ "released": count }), format!("overdue holds released: {count}"));
    Desk::open(desk, terminal)?.run(async |office| office.release_overdue_holds(&key).await, show)
}
