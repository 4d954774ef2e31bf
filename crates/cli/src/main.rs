//! The `ridgeline` command. Each subcommand has a file of its own; `docs/cli.md` is the manual.

mod accounts;
mod admin;
mod archive;
mod audit;
mod authorizations;
mod backup;
mod balance;
mod connection;
mod contacts;
mod credential;
mod demo;
mod deploy;
mod export;
mod gate;
mod gateway;
mod gateway_check;
mod give_back;
mod history;
mod init;
mod jobs;
mod keys;
mod migrate_archive;
mod node;
mod operations;
mod orders;
mod pay;
mod receipt;
mod refund_service;
mod refund_shares;
mod roll;
mod saving;
mod service;
mod signer_command;
mod standby;
mod status;
mod terminal;
mod till;
mod token;
mod token_file;
mod up;
mod verify;
mod vouch;

use clap::{Parser, Subcommand};
use client::ErrorCode;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::LazyLock;
use std::time::Duration;
use terminal::{Code, Terminal};

#[global_allocator]
static ALLOCATOR: ::node::Allocator = ::node::Allocator;

/// N4: builds of one link version can share a network. The format is the version of the rules.
static VERSION: LazyLock<String> = LazyLock::new(|| {
    use protocol::version::{LINK_VERSION, Rules};
    let (release, verifier, build) = (env!("CARGO_PKG_VERSION"), protocol::Zip215::name(), monitor::build_id());
    format!("{release} (format {}) link {LINK_VERSION} verifier {verifier} build {build}", Rules::NEWEST)
});

const AFTER_HELP: &str = "\
Examples:
  ridgeline init --shards 4                      make a demo network in ./network
  ridgeline up                                   run it until Ctrl-C; then, in another terminal:
  ridgeline pay --from w0 --to m0 --amount 250 --receipt fare.json
  ridgeline verify fare.json
  ridgeline balance m0
  ridgeline audit
  ridgeline admin move --from 0 --percent 25 --dry-run

Exit codes:
  0  paid, or done         4  expired: final, no money moved
  1  failed: nothing sent  5  invalid: it can never be paid; or a receipt that does not verify
  2  bad arguments         6  unknown: no proof either way. Resend the transfer; do not pay again
  3  declined or denied    7  a shard has no quorum, or the books do not balance
                           8  governance refuses the command: nothing changed
                           9  the archive says that no shard has executed the transfer
                          10  a receipt of an earlier network was not carried over
                          11  `node` can now read a file that it could not: start it again";

/// Ridgeline: a sharded payment ledger whose fares are final in one round.
#[derive(Parser)]
#[command(name = "ridgeline", version = VERSION.as_str(), after_help = AFTER_HELP, max_term_width = 120)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// Print results and errors as JSON on standard output, one object a line
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    /// Sign by this program, as for an HSM, wherever an address is given in place of a key file
    #[arg(long, global = true, value_name = "PROGRAM", env = "RIDGELINE_SIGNER_COMMAND", display_order = 100)]
    signer_command: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    Init(init::Args),
    Up(up::Args),
    Demo(demo::Args),
    Node(node::Args),
    Keygen(keys::KeygenArgs),
    Address(keys::AddressArgs),
    Pay(pay::Args),
    TopUp(pay::reserve::TopUpArgs),
    CashOut(pay::reserve::CashOutArgs),
    Account(operations::AccountArgs),
    Balance(balance::Args),
    Card(operations::CardArgs),
    Mandate(operations::MandateArgs),
    Hold(operations::HoldArgs),
    Debit(operations::DebitArgs),
    Capture(operations::CaptureArgs),
    Close(operations::CloseArgs),
    Authorizations(authorizations::Args),
    Holds(jobs::HoldsArgs),
    Collect(jobs::CollectArgs),
    Payout(jobs::PayoutArgs),
    Refund(jobs::RefundArgs),
    Reconcile(jobs::reconcile::Args),
    GiveBack(give_back::Args),
    Verify(verify::Args),
    Status(status::Args),
    Audit(audit::Args),
    Export(export::Args),
    Admin(Box<admin::Args>),
    Standby(standby::Args),
    Contacts(contacts::Args),
    Deploy(deploy::Args),
    Roll(roll::Args),
    Backup(backup::BackupArgs),
    Restore(backup::RestoreArgs),
    TrustDisk(vouch::TrustDisk),
    Muster(vouch::Muster),
    Gateway(gateway::Args),
    RefundService(refund_service::Args),
    Token(token::Args),
    Credential(credential::Args),
    Archive(archive::Args),
    MigrateArchive(migrate_archive::Args),
    History(history::HistoryArgs),
    Lookup(history::LookupArgs),
    Feed(history::FeedArgs),
    Events(history::EventsArgs),
    Statement(history::StatementArgs),
    Totals(history::TotalsArgs),
    TrialBalance(history::trial_balance::Args),
}

#[derive(clap::Args, Clone)]
struct NetworkDir {
    /// The network's folder
    #[arg(short, long, env = "RIDGELINE_DIR", default_value = "network", display_order = 99)]
    dir: PathBuf,
}

fn seconds(text: &str) -> Result<Duration, String> {
    let span = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    span.filter(|span| span.as_secs() <= 86_400).ok_or_else(|| "expected seconds, from 0 to 86400".into())
}

fn main() -> ExitCode {
    if let Err(why) = ::node::choose_verifier() {
        Terminal::new(std::env::args_os().any(|arg| arg == "--json")).error(ErrorCode::Malformed, &why);
        return Code::Usage.into();
    }
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if error.use_stderr() && std::env::args_os().any(|arg| arg == "--json") => {
            Terminal::new(true).error(ErrorCode::Malformed, error.to_string().trim_start_matches("error: ").trim_end());
            return Code::Usage.into();
        }
        Err(error) => error.exit(),
    };
    let terminal = Terminal::new(cli.json);
    if let Some(program) = cli.signer_command {
        signer_command::set(program, &terminal);
    }
    let delivered = |code| terminal.delivered(code);
    let ended = match cli.command {
        Command::Init(args) => init::run(args, &terminal),
        Command::Up(args) => up::run(args, &terminal),
        Command::Demo(args) => demo::run(args, &terminal),
        Command::Node(args) => node::run(args, &terminal),
        Command::Keygen(args) => keys::generate(args, &terminal),
        Command::Address(args) => keys::show(args, &terminal),
        Command::Pay(args) => pay::run(args, &terminal),
        Command::TopUp(args) => pay::reserve::top_up(args, &terminal),
        Command::CashOut(args) => pay::reserve::cash_out(args, &terminal),
        Command::Account(args) => operations::account(args, &terminal),
        Command::Balance(args) => balance::run(args, &terminal),
        Command::Card(args) => operations::card(args, &terminal),
        Command::Mandate(args) => operations::mandate(args, &terminal),
        Command::Hold(args) => operations::hold(args, &terminal),
        Command::Debit(args) => operations::debit(args, &terminal),
        Command::Capture(args) => operations::capture(args, &terminal),
        Command::Close(args) => operations::close(args, &terminal),
        Command::Authorizations(args) => authorizations::run(args, &terminal),
        Command::Holds(args) => jobs::holds(args, &terminal),
        Command::Collect(args) => jobs::collect(args, &terminal),
        Command::Payout(args) => jobs::payout(args, &terminal),
        Command::Refund(args) => jobs::refund(args, &terminal),
        Command::Reconcile(args) => jobs::reconcile::run(args, &terminal),
        Command::GiveBack(args) => give_back::run(args, &terminal),
        Command::Verify(args) => verify::run(args, &terminal).and_then(delivered),
        Command::Status(args) => status::run(args, &terminal).and_then(delivered),
        Command::Export(args) => export::run(args, &terminal),
        Command::Audit(args) => audit::run(args, &terminal).and_then(delivered),
        Command::Admin(args) => admin::run(*args, &terminal),
        Command::Standby(args) => standby::run(args, &terminal),
        Command::Contacts(args) => contacts::run(args, &terminal),
        Command::Deploy(args) => deploy::run(args, &terminal).and_then(delivered),
        Command::Roll(args) => roll::run(args, &terminal),
        Command::Backup(args) => backup::back_up(args, &terminal),
        Command::Restore(args) => backup::restore(args, &terminal),
        Command::TrustDisk(args) => vouch::trust_disk(args, &terminal),
        Command::Muster(args) => vouch::muster(args, &terminal),
        Command::Gateway(args) => gateway::run(args, &terminal),
        Command::RefundService(args) => refund_service::run(args, &terminal),
        Command::Token(args) => token::run(args, &terminal),
        Command::Credential(args) => credential::run(args, &terminal),
        Command::Archive(args) => archive::run(args, &terminal),
        Command::MigrateArchive(args) => migrate_archive::run(args, &terminal),
        Command::History(args) => history::history(args, &terminal),
        Command::Lookup(args) => history::lookup(args, &terminal).and_then(delivered),
        Command::Events(args) => history::events(args, &terminal),
        Command::Feed(args) => history::feed(args, &terminal),
        Command::Statement(args) => history::statement(args, &terminal),
        Command::Totals(args) => history::totals(args, &terminal),
        Command::TrialBalance(args) => history::trial_balance::run(args, &terminal),
    };
    monitor::flush_log();
    let code = ended.unwrap_or_else(|error| {
        terminal.error(history::code_of(&error), &format!("{error:#}"));
        Code::Failed
    });
    code.into()
}
