//! `ridgeline credential`.

mod devices;
mod folder;

use crate::NetworkDir;
use crate::accounts::Account;
use crate::gateway_check::{Check, Gateways, Version};
use crate::terminal::{Code, Terminal, grouped};
use anyhow::{Context, Error, Result, ensure};
use fleet::Network;
use folder::Folder;
use gateway::credentials::{Issuer, Issuers, now_s};
use gateway::{Grant, Scope};
use protocol::{Amount, Time};
use serde_json::json;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

const MAX_LIFETIME: Duration = Duration::from_secs(100 * 366 * 86_400);

const EXAMPLES: &str = "\
Examples:
  ridgeline credential new-issuer metro --issuer metro --revocations https://metro.example/revoked.jwt
  ridgeline credential issue gates.csv --issuer metro --out credentials.csv
  ridgeline credential revoke gate-17 --issuer metro
  ridgeline credential renew --issuer metro";

/// Issue and revoke device credentials, which gateways take like tokens
///
/// Gateways know only the issuer, so nothing is copied to them for a device. All but `check` works offline.
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    #[command(subcommand)]
    verb: Verb,
    /// The issuer's folder, which holds its secret key
    #[arg(long, global = true, value_name = "FOLDER", default_value = "issuer")]
    issuer: PathBuf,
}

#[derive(clap::Subcommand)]
enum Verb {
    NewIssuer(NewIssuer),
    Issue(Issue),
    Revoke(Revoke),
    Renew(Renew),
    /// Wait until these gateways have the issuer's latest revocation list. Exits with 6, and names them, if some do not
    Check(Gateways),
}

/// Make an issuer's folder, and list the issuer in the gateways' issuers.json
#[derive(clap::Args)]
struct NewIssuer {
    /// What its credentials call it
    name: String,
    /// Where gateways will fetch public/revoked.jwt of its folder
    #[arg(long, value_name = "URL")]
    revocations: String,
    /// The scopes that it may grant, as in `ridgeline token`
    #[arg(long, value_delimiter = ',', default_value = "pay")]
    scope: Vec<Scope>,
    /// The only accounts that its devices may pay [default: any]
    #[arg(long, value_name = "ACCOUNTS", value_delimiter = ',')]
    payees: Option<Vec<Account>>,
    /// The most that its devices may submit at once, in minor units [default: any]
    #[arg(long, value_name = "AMOUNT", value_parser = clap::value_parser!(u64).range(1..))]
    max_amount: Option<u64>,
    #[command(flatten)]
    lifetime: ListLifetime,
    /// The address of a key that --signer-command has [default: a new key, in the issuer's folder]
    #[arg(long, value_name = "ADDRESS", value_parser = crate::keys::public_key)]
    key: Option<protocol::PublicKey>,
    /// The file of issuers [default: issuers.json in the network's folder]
    #[arg(long, value_name = "FILE")]
    issuers: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkDir,
}

/// Make a credential for each device of a CSV file
#[derive(clap::Args)]
struct Issue {
    /// With the columns `device`, `payees` (separated by spaces) and `max_amount`. Either of the last two may be `any`
    devices: PathBuf,
    /// A new CSV file for the credentials, which only you can read. They are kept nowhere else
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// What they allow, as in `ridgeline token`
    #[arg(long, value_delimiter = ',', default_value = "pay")]
    scope: Vec<Scope>,
    /// How long they work, such as 90d
    #[arg(long, value_name = "DURATION", default_value = "365d", value_parser = humantime::parse_duration)]
    valid_for: Duration,
}

/// Sign a new revocation list. Gateways have it within 15 s of when it is served
#[derive(clap::Args)]
struct Revoke {
    /// A device, for all the credentials that it has had so far; or one credential's id
    #[arg(value_name = "DEVICE_OR_ID", required_unless_present_any = ["from_file", "from_list"])]
    names: Vec<String>,
    /// A file with one of those on each line
    #[arg(long, value_name = "FILE")]
    from_file: Option<PathBuf>,
    /// Earlier lists of this issuer's, as gateways keep them in revocations/, if its folder has lost what they revoke
    #[arg(long, value_name = "FILE", num_args = 1..)]
    from_list: Vec<PathBuf>,
    /// Also take devices and ids that the folder has no record of, such as those issued after the backup that it is from
    #[arg(long)]
    unrecorded: bool,
    #[command(flatten)]
    check: Check,
}

/// Sign the revocation list anew, since gateways refuse all of the issuer's devices once it has expired
#[derive(clap::Args)]
struct Renew {
    #[command(flatten)]
    lifetime: ListLifetime,
    #[command(flatten)]
    check: Check,
}

#[derive(clap::Args)]
struct ListLifetime {
    /// How long gateways believe each revocation list, and so an old one that they are served [default: as before, or 90d]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    list_valid_for: Option<Duration>,
}

impl ListLifetime {
    fn seconds(&self) -> Result<Option<u64>> {
        let is_fit = |it| (Duration::from_secs(1)..=MAX_LIFETIME).contains(&it);
        ensure!(self.list_valid_for.is_none_or(is_fit), "--list-valid-for is from 1s to 100y");
        Ok(self.list_valid_for.map(|it| it.as_secs()))
    }
}

pub fn run(Args { verb, issuer }: Args, terminal: &Terminal) -> Result<Code> {
    match verb {
        Verb::NewIssuer(args) => new_issuer(args, issuer, terminal)?,
        Verb::Issue(args) => issue(args, &Folder::open(issuer)?, terminal)?,
        Verb::Revoke(args) => return revoke(args, &Folder::open(issuer)?, terminal),
        Verb::Renew(args) => return renew(args, &Folder::open(issuer)?, terminal),
        Verb::Check(gateways) => return Ok(gateways.confirm(&version(&Folder::open(issuer)?)?, json!({}), terminal)),
    }
    Ok(Code::Done)
}

fn version(folder: &Folder) -> Result<Version<'_>> {
    let series = format!("ridgeline_gateway_revocations_checksum{{issuer=\"{}\"}}", folder.name);
    let first = folder.latest_list()?;
    let name = format!("list {}", first.number);
    let checksum = Box::new(move || {
        let latest = folder.latest_list()?;
        ensure!(
            !latest.lacks_any_of(&first),
            "an older list is back in {}. Revoke again",
            folder.list_file().display()
        );
        ensure!(
            !latest.has_expired(),
            "the list has expired. Run `ridgeline credential renew`, and publish the new one"
        );
        Ok(latest.checksum().into())
    });
    Ok(Version { command: "credential", name, series, checksum })
}

fn new_issuer(args: NewIssuer, folder: PathBuf, terminal: &Terminal) -> Result<()> {
    let (name, revocations) = (&args.name, &args.revocations);
    let lifetime_s = args.lifetime.seconds()?.unwrap_or(folder::LIST_LIFETIME_S);
    let external =
        args.key.map(|it| crate::signer_command::external(it).context("--key needs --signer-command")).transpose()?;
    let (network, key) = (Network::open(&args.network.dir)?, external.unwrap_or_else(node::key_file::generate));
    let payees =
        args.payees.map(|all| all.into_iter().map(|it| it.address(network.genesis())).collect()).transpose()?;
    let may_grant = Grant { scopes: args.scope, payees, max_amount: args.max_amount.map(Amount) };
    let issuer = Issuer { key: key.public(), may_grant, revocations: revocations.clone() };
    let file = args.issuers.unwrap_or_else(|| network.dir().join("issuers.json"));

    // Tried first, so that a refusal leaves no folder behind.
    Issuers::load(&file)?.add(name, issuer.clone()).map_err(Error::msg)?;
    let secret = args.key.is_none().then_some(&key);
    let list = Folder::create(folder, name, &issuer, secret, network.genesis(), lifetime_s)?.list_file();
    Issuers::edit(&file, |all| all.add(name, issuer))?.map_err(Error::msg)?;
    let (list, file) = (list.to_string_lossy(), file.to_string_lossy());
    let text = format!(
        "made the issuer {name}\nServe {list} at {revocations}, and then give {file} to every gateway.\n\
         That list expires at {}. Before then, run `ridgeline credential renew` and serve the new one.",
        show_time(now_s() + lifetime_s)
    );
    terminal.result(json!({ "name": name, "key": key.public(), "list": list, "issuers": file }), text);
    Ok(())
}

fn issue(args: Issue, folder: &Folder, terminal: &Terminal) -> Result<()> {
    ensure!((Duration::from_secs(1)..=MAX_LIFETIME).contains(&args.valid_for), "--valid-for is from 1s to 100y");
    let out = args.out.to_string_lossy();
    ensure!(!args.out.try_exists()?, "{out} exists already, and may hold credentials. Name a new file");
    let devices = devices::read(&args.devices, &args.scope, folder);
    let devices = devices.with_context(|| format!("nothing was issued: cannot use {}", args.devices.display()))?;
    let expiry_s = now_s() + args.valid_for.as_secs();
    let total = devices.len() as u64;
    folder.issue(&devices, expiry_s, &args.out, |done| terminal.progress("signing", done, total))?;
    let expiry = show_time(expiry_s);
    let text = format!("wrote {} credentials to {out}. They expire at {expiry}", grouped(total));
    terminal.result(json!({ "issued": total, "file": out, "expiry": expiry }), text);
    Ok(())
}

fn revoke(args: Revoke, folder: &Folder, terminal: &Terminal) -> Result<Code> {
    let mut names = BTreeSet::from_iter(args.names);
    if let Some(file) = &args.from_file {
        names.extend(
            devices::names(file, folder, args.unrecorded)
                .with_context(|| format!("nothing was revoked: cannot use {}", file.display()))?,
        );
    }
    let unrecorded_s = args.unrecorded.then(|| now_s() + MAX_LIFETIME.as_secs());
    let (revoked, number) = folder.revoke(&names, &args.from_list, unrecorded_s).context("nothing was revoked")?;
    let (list, url) = (folder.list_file(), &folder.issuer.revocations);
    let text = format!(
        "list {number} revokes {} more. Now publish {} at {url}: gateways refuse them within 15 s of that.",
        grouped(revoked),
        list.display()
    );
    let fields = json!({ "revoked": revoked, "number": number, "list": list.to_string_lossy() });
    Ok(args.check.report(&version(folder)?, fields, &text, terminal))
}

fn renew(args: Renew, folder: &Folder, terminal: &Terminal) -> Result<Code> {
    let list = folder.renew(args.lifetime.seconds()?).context("the list was not renewed")?;
    let (file, url, expiry) = (folder.list_file(), &folder.issuer.revocations, list.exp.map(show_time));
    let (number, until) = (list.number, expiry.as_deref().unwrap_or_default());
    let text = format!("list {number} is valid until {until}. Now publish {} at {url}.", file.display());
    let fields = json!({ "number": number, "expiry": expiry, "list": file.to_string_lossy() });
    Ok(args.check.report(&version(folder)?, fields, &text, terminal))
}

fn show_time(seconds: u64) -> String {
    archive::calendar::show(Time(0) + Duration::from_secs(seconds))
}
