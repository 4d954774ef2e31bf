//! Where the commands get an archive's answers: from its database, or through a gateway.

use super::remote::{Problem, Query, Remote, RemoteArgs};
use super::shown::{ShownMovement, ShownPage, ShownTransfer, Unchecked};
use crate::accounts::Account;
use crate::archive::DatabaseArg;
use crate::gate::{Gate, GateArgs};
use crate::terminal::{Code, Terminal};
use anyhow::{Context, Result};
use archive::{Archive, Cursor, Direction, Error, Newest, PROOF_PATIENCE, patiently};
use client::{ErrorCode, ReadToken};
use protocol::{Address, Genesis, Reference, Time};
use serde_json::json;
use std::time::{Duration, Instant};

/// How often a feed without news checks that it lacks none.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A gateway gives no more.
pub const LARGEST_PAGE: u32 = 1000;
pub const OWN_FOLDER: &str = "name a folder for this client's own files with --state";

#[derive(clap::Args)]
pub struct ReaderArgs {
    #[command(flatten)]
    database: DatabaseArg,
    #[command(flatten)]
    gate: GateArgs,
}

#[derive(clap::Args)]
pub struct SourceArgs {
    #[command(flatten)]
    remote: RemoteArgs,
    #[command(flatten)]
    reader: ReaderArgs,
}

#[derive(Clone, Copy)]
pub enum Source<'a> {
    Database(&'a Reader),
    Gateway(&'a Remote),
}

impl<'a> Source<'a> {
    fn genesis(self) -> &'a Genesis {
        match self {
            Self::Gateway(remote) => &remote.genesis,
            Self::Database(reader) => reader.gate.genesis(),
        }
    }

    /// When the network opened.
    pub fn opened(self) -> Time {
        self.genesis().time
    }

    pub fn run(
        args: SourceArgs,
        account: Account,
        terminal: &Terminal,
        work: impl FnOnce(Source, Address) -> Result<Code>,
    ) -> Result<Code> {
        Self::run_for_all(args, terminal, |source| work(source, account.address(source.genesis())?))
    }

    pub fn run_for_all(
        args: SourceArgs,
        terminal: &Terminal,
        work: impl FnOnce(Source) -> Result<Code>,
    ) -> Result<Code> {
        let Some(url) = &args.remote.gateway else {
            return Reader::run(args.reader, terminal, |reader| work(Source::Database(reader)));
        };
        let remote = Remote::open(url, &args.remote, &args.reader.gate)?;
        work(Source::Gateway(&remote)).or_else(|error| match error.downcast_ref() {
            Some(Problem { name, .. }) if name == "behind" || name == "gap" => Ok(cannot_tell(name, &error, terminal)),
            _ => Err(error),
        })
    }

    /// Asks again until --timeout while the archive is behind. A gateway also waits only briefly for the proof of a page.
    pub fn current<T>(self, ask: impl Fn() -> Result<ShownPage<T>>) -> Result<ShownPage<T>> {
        let (deadline, is_remote) = match self {
            Self::Gateway(remote) => (Instant::now() + remote.patience, true),
            Self::Database(reader) => (reader.began + reader.gate.patience, false),
        };
        loop {
            let page = ask()?;
            if !(page.behind || page.unchecked && is_remote) || Instant::now() >= deadline {
                return Ok(page);
            }
            std::thread::sleep(super::POLL_INTERVAL);
        }
    }

    pub fn history(self, account: Address, before: Cursor, limit: u32) -> Result<ShownPage<ShownMovement>> {
        match self {
            Self::Gateway(remote) => remote.page(account, "history", paging(before, limit)),
            Self::Database(reader @ Reader { archive, gate, .. }) => {
                let token = gate.token()?;
                let (page, seen) = reader.patiently(|| archive.history_and_token(account, before, limit, &token))?;
                let unchecked = reader.check_end(page.newest, reader.time_left())?;
                reader.remember(&seen)?;
                Ok(ShownPage::of(&page, unchecked))
            }
        }
    }

    pub fn search(
        self,
        party @ (account, side): (Address, Direction),
        reference: &Reference,
        before: Cursor,
        limit: u32,
    ) -> Result<ShownPage<ShownTransfer>> {
        match self {
            Self::Gateway(remote) => {
                let (mut query, outgoing) = (paging(before, limit), (side == Direction::Debit).to_string());
                query.extend([("reference", Some(reference.as_str().into())), ("outgoing", Some(outgoing))]);
                remote.page(account, "transfers", query)
            }
            Self::Database(reader @ Reader { archive, gate, .. }) => {
                let token = gate.token()?;
                let page = reader.patiently(|| archive.search(party, reference, before, limit, &token))?;
                reader.remember(&reader.patiently(|| archive.token_of_transfers(&page.items))?)?;
                Ok(ShownPage::of(&page, None))
            }
        }
    }

    /// Without news, it checks that it lacks none, if that is due. A gateway does so by itself.
    pub fn feed(
        self,
        account: Address,
        after: Cursor,
        limit: u32,
        next_check: &mut Instant,
    ) -> Result<ShownPage<ShownMovement>> {
        match self {
            Self::Gateway(remote) => remote.page(account, "feed", paging(after, limit)),
            Self::Database(reader @ Reader { archive, gate, .. }) => {
                let token = gate.token()?;
                let (page, seen) = reader.patiently(|| archive.feed_and_token(account, after, limit, &token))?;
                reader.remember(&seen)?;
                if page.items.is_empty() && Instant::now() >= *next_check {
                    reader.check_end(page.newest, PROOF_PATIENCE.min(reader.gate.patience))?;
                    *next_check = Instant::now() + CHECK_INTERVAL;
                }
                Ok(ShownPage::of(&page, None))
            }
        }
    }
}

/// For a command that follows until it is stopped: it outlasts an archive that is behind its read token.
pub fn outlasting_lag<T>(terminal: &Terminal, mut ask: impl FnMut() -> Result<T>) -> Result<T> {
    let mut has_warned = false;
    loop {
        match ask() {
            Err(why) if is_behind(&why) => {
                if !std::mem::replace(&mut has_warned, true) {
                    terminal.warn(why);
                }
                std::thread::sleep(super::POLL_INTERVAL);
            }
            answer => return answer,
        }
    }
}

pub fn is_behind(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|it: &Problem| it.name == "behind")
        || error.downcast_ref().is_some_and(|it: &Error| matches!(it, Error::Behind { .. }))
}

fn paging(cursor: Cursor, limit: u32) -> Query {
    vec![("cursor", Some(cursor.to_string())), ("limit", Some(limit.min(LARGEST_PAGE).to_string()))]
}

pub fn code_of(error: &anyhow::Error) -> ErrorCode {
    let of_gateway = error.downcast_ref().map(|it: &Problem| it.code);
    of_gateway.or(error.downcast_ref().map(archive::Error::code)).unwrap_or(ErrorCode::Other)
}

/// An archive that cannot tell is "unknown", as a shard that cannot is.
fn cannot_tell(problem: &str, error: &anyhow::Error, terminal: &Terminal) -> Code {
    terminal.warn(error);
    terminal.result(
        json!({ "outcome": "unknown", "code": code_of(error), "problem": problem, "reason": error.to_string() }),
        "unknown",
    );
    Code::Unknown
}

pub struct Reader {
    pub archive: Archive,
    pub gate: Gate,
    began: Instant,
}

impl Reader {
    pub fn run(args: ReaderArgs, terminal: &Terminal, work: impl FnOnce(&Self) -> Result<Code>) -> Result<Code> {
        let gate = Gate::open(args.gate)?;
        let archive = Archive::new(args.database.location(&gate.network), gate.network.genesis().clone());
        let reader =
            Self { archive: archive.with_openings(|shard| gate.network.opening(shard)), gate, began: Instant::now() };
        work(&reader).or_else(|error| {
            let problem = match error.downcast_ref::<Error>() {
                Some(why) if why.is_too_soon() || why.is_rebuilding() => "behind",
                Some(why) if why.lacks_history() => "gap",
                _ => return Err(error),
            };
            let code = cannot_tell(problem, &error, terminal);
            let shards = archive::within(Duration::ZERO, || reader.archive.progress()).unwrap_or_default();
            let shards = shards.into_iter().filter(|it| !it.retired);
            if let Some(slowest) = shards.min_by_key(|it| it.time).filter(|it| problem == "behind" && it.is_empty) {
                terminal.warn(crate::orders::way_past_empty_shard(slowest.shard));
            }
            Ok(code)
        })
    }

    /// Q2: before anything is shown, so that no kill can come between.
    pub fn remember(&self, seen: &ReadToken) -> Result<()> {
        if *seen == ReadToken::default() {
            return Ok(());
        }
        self.gate.remember(seen, &self.gate.genesis().directory).context(OWN_FOLDER)
    }

    /// Of --timeout. A question that has begun gets a little more.
    pub fn time_left(&self) -> Duration {
        self.gate.patience.saturating_sub(self.began.elapsed()).max(archive::MIN_PATIENCE)
    }

    /// None if the ends of an answer are known to lack nothing.
    pub fn check_end(&self, newest: Option<Newest>, patience: Duration) -> Result<Option<Unchecked>, Error> {
        let Some(newest) = newest else { return Ok(None) };
        let asked_at = Instant::now();
        // What the archive has can be read without an access key.
        let proof = self.gate.connected(async |client| newest.ask_validators(&client, patience).await);
        let Ok(proof) = proof else { return Ok(Some(Unchecked::NoAccess)) };
        let Some(proven) = proof else { return Ok(Some(Unchecked::ValidatorsSilent)) };
        match patiently(patience.saturating_sub(asked_at.elapsed()), || self.archive.check_newest(&newest, &proven)) {
            Err(why) if why.is_too_soon() => Ok(Some(Unchecked::ArchiveLags)),
            checked => checked.map(|()| (!newest.is_start_checked(&proven)).then_some(Unchecked::NoOpening)),
        }
    }

    pub fn patiently<T>(&self, question: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
        patiently(self.gate.patience, question)
    }
}
