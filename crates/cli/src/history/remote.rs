//! The archive behind a gateway, for whoever has a credential and nothing else of the network.

use super::OWN_FOLDER;
use super::shown::{ShownPage, Unchecked, verdict, warn_of_start};
use super::source::is_behind;
use crate::gate::GateArgs;
use crate::terminal::{Code, Terminal};
use crate::token_file::TokenFile;
use anyhow::{Context, Result, anyhow, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use client::{ErrorCode, ReadToken};
use protocol::{Address, Genesis, codec};
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write, stdout};
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};
use ureq::Body;
use ureq::http::{Response, Uri};

const TOKEN_VARIABLE: &str = "RIDGELINE_TOKEN";
/// The longest `wait_ms`.
const MAX_WAIT: Duration = Duration::from_secs(30);
/// Beyond the time that the gateway is told to wait.
const SLACK: Duration = Duration::from_secs(2);
/// Totals by prefix begin only once all of their lines are read.
const DOWNLOAD_PATIENCE: Duration = Duration::from_secs(3600);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(1);

type Answered = Result<Response<Body>, ureq::Error>;
pub type Query = Vec<(&'static str, Option<String>)>;

#[derive(clap::Args)]
pub struct RemoteArgs {
    /// Ask this gateway in place of an archive. It takes a token with the scope `history`, from RIDGELINE_TOKEN or
    /// --token-file, and no network folder
    #[arg(long, value_name = "URL", display_order = 96)]
    pub gateway: Option<Uri>,
    /// A file that holds the gateway's token
    #[arg(long, value_name = "FILE", requires = "gateway", display_order = 96)]
    token_file: Option<PathBuf>,
}

/// An answer of the gateway that is no success.
#[derive(Debug)]
pub struct Problem {
    pub name: String,
    pub code: ErrorCode,
    text: String,
}

impl std::fmt::Display for Problem {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.text)
    }
}

impl std::error::Error for Problem {}

#[derive(Clone)]
struct Link {
    url: String,
    agent: ureq::Agent,
    bearer: Option<String>,
    patience: Duration,
}

impl Link {
    fn open(url: &Uri, args: &RemoteArgs, patience: Duration) -> Result<Self> {
        let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
        let is_local = host == "localhost" || host.parse::<IpAddr>().is_ok_and(|it| it.is_loopback());
        ensure!(
            url.scheme_str() == Some("https") || (url.scheme_str() == Some("http") && is_local),
            "--gateway must begin with https://, or with http:// if it is on this machine: others could read the token"
        );
        let bearer = match &args.token_file {
            Some(path) => Some(input::read_text(path).with_context(|| format!("cannot read {}", path.display()))?),
            None => std::env::var(TOKEN_VARIABLE).ok(),
        };
        let bearer = bearer.map(|text| text.trim().to_owned());
        let is_one_word = |text: &String| !text.is_empty() && text.bytes().all(|it| it.is_ascii_graphic());
        ensure!(bearer.as_ref().is_none_or(is_one_word), "--token-file or {TOKEN_VARIABLE} must hold the token alone");
        let config = ureq::Agent::config_builder().tls_config(gateway::outgoing_tls());
        let config = config.max_redirects(0).http_status_as_error(false).timeout_connect(Some(patience + SLACK));
        let agent = config.proxy(client::outgoing_proxy(&url.to_string()).filter(|_| !is_local)).build().into();
        Ok(Self { url: url.to_string().trim_end_matches('/').into(), agent, bearer, patience })
    }

    /// It asks again, while its patience lasts, if the gateway restarts or a proxy turns it away.
    fn get(&self, path: &str, query: Query, seen: &ReadToken, is_download: bool) -> Result<Response<Body>> {
        let (deadline, mut backoff) = (Instant::now() + self.patience, FIRST_PAUSE);
        loop {
            let left = || deadline.saturating_duration_since(Instant::now());
            let answered = self.send(path, &query, seen, is_download, left().min(MAX_WAIT), left());
            match least_pause(&answered).map(|least| least.max(backoff)) {
                Some(pause) if pause < left() => std::thread::sleep(pause),
                _ => return self.judge(answered),
            }
            backoff = MAX_PAUSE.min(2 * backoff);
        }
    }

    /// It may take an hour to begin, for as long as the gateway answers other questions.
    fn begin_download(&self, path: String, query: Query, seen: ReadToken) -> Result<Response<Body>> {
        let (link, (tell, told)) = (self.clone(), mpsc::channel());
        std::thread::spawn(move || tell.send(link.get(&path, query, &seen, true)).is_ok());
        loop {
            match told.recv_timeout(self.patience.max(FIRST_PAUSE)) {
                Err(RecvTimeoutError::Timeout) => {
                    let asked =
                        self.send("genesis", &Vec::new(), &ReadToken::default(), false, Duration::ZERO, Duration::ZERO);
                    if let Err(ureq::Error::Timeout(_)) = asked {
                        return told.try_recv().unwrap_or_else(|_| self.judge(asked));
                    }
                }
                begun => return begun?,
            }
        }
    }

    fn send(
        &self,
        path: &str,
        query: &Query,
        seen: &ReadToken,
        is_download: bool,
        wait: Duration,
        left: Duration,
    ) -> Answered {
        let given = query.iter().filter_map(|(name, value)| Some((name, value.as_ref()?)));
        let request = self.agent.get(format!("{}/v1/{path}", self.url)).query_pairs(given);
        let mut request = request.query("wait_ms", wait.as_millis().to_string());
        if let Some(bearer) = &self.bearer {
            request = request.header("Authorization", format!("Bearer {bearer}"));
        }
        let limits = request.header("Read-Token", seen.to_string()).config();
        let limits = limits.timeout_global((!is_download).then_some(left + SLACK));
        limits.timeout_recv_response(Some(DOWNLOAD_PATIENCE)).build().call()
    }

    fn judge(&self, answered: Answered) -> Result<Response<Body>> {
        let mut response =
            answered.map_err(|why| broken(&format!("the gateway at {} has not answered", self.url), why))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body: Value = json_of(&mut response).unwrap_or_default();
        let name = body["type"].as_str().unwrap_or_default().trim_start_matches("urn:ridgeline:problem:").into();
        let detail = body["detail"].as_str().unwrap_or(match status.as_u16() {
            429 | 502..=504 => "a proxy has answered in its place",
            _ => "is that the address of a Ridgeline gateway?",
        });
        let advice =
            if status == 401 { format!(". Put yours in {TOKEN_VARIABLE}, or use --token-file") } else { "".into() };
        let code = ErrorCode::of_answer(status.as_u16(), &body);
        Err(Problem { name, code, text: format!("the gateway says {status}: {detail}{advice}") }.into())
    }
}

/// None if asking again will not help. The gateway's own problems come only once it has waited for us.
fn least_pause(answered: &Answered) -> Option<Duration> {
    use std::io::ErrorKind::*;
    match answered {
        Err(ureq::Error::Io(why)) => {
            let is_gone = [ConnectionRefused, ConnectionReset, ConnectionAborted, BrokenPipe, UnexpectedEof];
            is_gone.contains(&why.kind()).then_some(Duration::ZERO)
        }
        Ok(it)
            if matches!(it.status().as_u16(), 429 | 502 | 503)
                && it.body().mime_type() != Some("application/problem+json") =>
        {
            let Some(asked) = it.headers().get("retry-after").and_then(|it| it.to_str().ok()) else {
                return Some(Duration::ZERO);
            };
            let until = || httpdate::parse_http_date(asked).ok()?.duration_since(SystemTime::now()).ok();
            Some(asked.parse().ok().map(Duration::from_secs).or_else(until).unwrap_or_default())
        }
        _ => None,
    }
}

fn json_of<T: DeserializeOwned>(response: &mut Response<Body>) -> Result<T> {
    const UNREADABLE: &str = "cannot understand the gateway's answer";
    let bytes = response.body_mut().read_to_vec().map_err(|why| broken("the gateway's answer broke off", why))?;
    let json = serde_json::from_slice(&bytes).map_err(|why| broken(UNREADABLE, ureq::Error::Io(why.into())))?;
    serde_json::from_value(json).context(UNREADABLE)
}

/// No whole answer has come from a gateway.
fn broken(what: &str, why: ureq::Error) -> Problem {
    let code = if let ureq::Error::Timeout(_) = why { ErrorCode::TimedOut } else { ErrorCode::Unreachable };
    Problem { name: String::new(), code, text: format!("{what}: {why}") }
}

pub struct Remote {
    link: Link,
    /// On the gateway's word, as its lists are.
    pub genesis: Genesis,
    pub patience: Duration,
    /// None for a client that has no folder.
    tokens: Option<TokenFile>,
}

impl Remote {
    pub fn open(url: &Uri, args: &RemoteArgs, gate: &GateArgs) -> Result<Self> {
        let link = Link::open(url, args, gate.timeout)?;
        let answer: Value = json_of(&mut link.get("genesis", Vec::new(), &ReadToken::default(), false)?)?;
        let bytes = answer["bytes"].as_str().and_then(|text| BASE64_STANDARD.decode(text).ok());
        let genesis: Genesis = codec::decode(&bytes.unwrap_or_default()).context("the gateway gives no genesis")?;
        let tokens = gate.existing_state().map(|state| TokenFile::new(state, genesis.network, gate.timeout));
        Ok(Self { link, genesis, patience: gate.timeout, tokens })
    }

    fn seen(&self) -> Result<ReadToken> {
        Ok(self.tokens.as_ref().map(TokenFile::read).transpose()?.unwrap_or_default())
    }

    /// A page of them. Unless it `waits`, the gateway is not to wait for news, but the archive may still catch up with the token.
    pub fn events(&self, query: Query, waits: bool) -> Result<Value> {
        let (link, seen, deadline) = (&self.link, self.seen()?, Instant::now() + self.patience);
        let asked = loop {
            if waits {
                break link.get("events", query, &seen, false);
            }
            match link.judge(link.send(
                "events",
                &query,
                &seen,
                false,
                Duration::ZERO,
                deadline.saturating_duration_since(Instant::now()),
            )) {
                Err(why) if is_behind(&why) && Instant::now() < deadline => std::thread::sleep(super::POLL_INTERVAL),
                asked => break asked,
            }
        };
        let page: Value = json_of(&mut asked?)?;
        self.remember(page["read_token"].as_str()).map(|()| page)
    }

    /// Q2: before anything is shown.
    fn remember(&self, seen: Option<&str>) -> Result<()> {
        let Some(tokens) = &self.tokens else { return Ok(()) };
        let seen: ReadToken =
            seen.and_then(|it| it.parse().ok()).ok_or_else(|| anyhow!("the gateway gives no read token"))?;
        tokens.merge(&seen.refutable(), &self.genesis.directory).context(OWN_FOLDER)
    }

    pub fn page<T: DeserializeOwned>(&self, account: Address, path: &str, query: Query) -> Result<ShownPage<T>> {
        let answer: Value =
            json_of(&mut self.link.get(&format!("accounts/{account}/{path}"), query, &self.seen()?, false)?)?;
        self.remember(answer["read_token"].as_str())?;
        serde_json::from_value(answer).context("cannot understand the gateway's page")
    }

    /// To standard output, as it comes, in whole lines. A proxy may end a download that was cut as if it were whole, so only
    /// its last line shows that it is. Totals, in which each day has such a line, also come with their length.
    pub fn download(&self, account: Address, path: &str, query: Query, terminal: &Terminal) -> Result<Code> {
        let (head, body) =
            self.link.begin_download(format!("accounts/{account}/{path}"), query, self.seen()?)?.into_parts();
        let header = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
        self.remember(header("read-token"))?;
        header("whole-since").inspect(|since| warn_of_start(since, terminal));
        let cut = |why: io::Error| broken("it was broken off, and lacks its last line", ureq::Error::from(why));
        let (mut body, mut out) =
            (BufReader::new(Arriving::of(body, self.patience + SLACK)), BufWriter::new(stdout().lock()));
        let (mut line, mut last) = (Vec::new(), Vec::new());
        while body.read_until(b'\n', &mut line).map_err(cut)? > 0 && line.ends_with(b"\n") {
            out.write_all(&line).context("cannot print it")?;
            std::mem::swap(&mut line, &mut last);
            line.clear();
        }
        out.flush().context("cannot print it")?;
        ensure!(
            line.is_empty() && ends_a_day(&String::from_utf8_lossy(&last)),
            cut(std::io::ErrorKind::UnexpectedEof.into())
        );
        Ok(verdict((header("unchecked") != Some("false")).then_some(Unchecked::ByGateway), terminal))
    }
}

/// A body that may take any time, but may not pause for long. ureq can limit only the whole.
struct Arriving {
    pieces: mpsc::Receiver<io::Result<Vec<u8>>>,
    piece: io::Cursor<Vec<u8>>,
    longest_pause: Duration,
}

impl Arriving {
    fn of(body: Body, longest_pause: Duration) -> Self {
        let (tell, pieces) = mpsc::sync_channel(1);
        std::thread::spawn(move || {
            let (mut body, mut room) = (body.into_reader(), vec![0; 64 << 10]);
            while tell.send(body.read(&mut room).map(|length| room[..length].to_vec())).is_ok() {}
        });
        Self { pieces, piece: Default::default(), longest_pause }
    }
}

impl Read for Arriving {
    fn read(&mut self, room: &mut [u8]) -> io::Result<usize> {
        if self.piece.fill_buf()?.is_empty() {
            let late = |_| ureq::Error::Timeout(ureq::Timeout::RecvBody).into_io();
            self.piece = io::Cursor::new(self.pieces.recv_timeout(self.longest_pause).map_err(late)??);
        }
        self.piece.read(room)
    }
}

fn ends_a_day(line: &str) -> bool {
    let json = serde_json::from_str::<Value>(line).unwrap_or_default();
    matches!(json["kind"].as_str().or(line.split(',').nth(1)), Some("closing" | "so far"))
}
