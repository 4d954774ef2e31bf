//! A client on a thread of its own, which any of Python's threads may call.

use crate::hearsay::{self, Loan, Seen};
use crate::proofs::{holdings, invalid};
use crate::signing::{Intent, Key, Signed};
use crate::{decode, error, malformed};
use client::fresh::{self, NoHistory};
use client::{
    AnyReceipt, BadReceipt, Client, ErrorCode, Options, Payment, ReadToken, SavedReceipt, Submission, TokenShortener,
    Unknown,
};
use protocol::{
    AbsenceClaim, Committees, Genesis, OperationReceipt, Receipt, Time, Transaction, Verified, Zip215, codec,
};
use pyo3::prelude::*;
use serde_json::{Value, json};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant, SystemTime};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// How soon Ctrl-C is noticed.
const SIGNAL_INTERVAL: Duration = Duration::from_millis(100);

fn receive<T: Send>(py: Python, from: &mut mpsc::Receiver<T>) -> PyResult<T> {
    loop {
        let from = &mut *from;
        match py.detach(move || from.recv_timeout(SIGNAL_INTERVAL)) {
            Err(mpsc::RecvTimeoutError::Timeout) => py.check_signals()?,
            ended => return ended.map_err(|_| error(ErrorCode::Other, Unknown::Stopped)),
        }
    }
}

struct Shared {
    client: Client,
    genesis: Arc<Genesis>,
    seen: Mutex<Seen>,
    shortener: TokenShortener,
}

impl Shared {
    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.seen.lock().expect("no holder panics")
    }

    /// A call has failed. Nobody waits for this.
    fn doubt(self: &Arc<Self>) {
        let (Some(word), it) = (self.seen().begin_doubt(), self.clone()) else { return };
        tokio::spawn(async move {
            it.check(word).await;
            it.seen().end_doubt();
        });
    }

    async fn check(&self, word: Loan) {
        let verdict = hearsay::check(&word, &self.client).await;
        self.seen().judge(&word, verdict);
    }

    async fn shortened(&self, mut token: ReadToken) -> ReadToken {
        self.shortener.shorten(&mut token, &self.client).await;
        token
    }

    async fn known<T>(&self, answer: Result<T, Unknown>) -> PyResult<T> {
        match answer {
            Ok(answer) => Ok(answer),
            Err(why) => Err(error(self.client.code_of(why).await, why)),
        }
    }

    async fn file_of<R: AnyReceipt>(&self, receipt: Option<&Verified<R>>) -> Result<Value, Unknown> {
        let receipt = receipt.expect("every final outcome has one");
        self.seen().learn(|token| R::add_to(receipt, token));
        Ok(json!(self.client.save(receipt).await?))
    }

    async fn settle(self: &Arc<Self>, signed: Transaction, is_top_up: bool, patience: Duration) -> Value {
        let invalid = |why| Ok(json!({ "code": ErrorCode::Invalid, "detail": format!("{why}") }));
        let began = Instant::now();
        if client::gate::is_past_grace(&signed)
            && signed.verify(self.genesis.network, &Zip215).is_ok()
            && self.client.absence(AbsenceClaim::of(&signed), patience / 2).await.is_ok()
        {
            let detail = "five validators of its shard have signed that it never ran";
            return json!({ "code": ErrorCode::NeverExecuted, "detail": detail });
        }
        let patience = patience.saturating_sub(began.elapsed());
        let (expiry, mut token) = (signed.expiry(), ReadToken::default());
        let loan = {
            let seen = self.seen();
            let has_unnamed = seen.token.has_unnamed_credits(SystemTime::now().into());
            if has_unnamed || seen.token.awaited_by(signed.account()).is_some() {
                token = seen.token.for_account(signed.account());
            }
            seen.lend(token.clone())
        };
        let ended = match signed {
            Transaction::Transfer(it) => match self.client.pay_after(it, &mut token, patience).await {
                Payment::Invalid(why) => invalid(why),
                Payment::Unknown(why) => Err(why),
                ended => self.file_of(ended.receipt()).await,
            },
            Transaction::Operation(it) => {
                let submission = match is_top_up {
                    true => self.client.top_up((*it).clone(), &mut token, patience).await,
                    false => self.client.submit_after((*it).clone(), &mut token, patience).await,
                };
                match submission {
                    Submission::Invalid(why) => invalid(why),
                    Submission::Unknown(why) => Err(why),
                    ended => self.file_of(ended.receipt()).await,
                }
            }
        };
        self.seen().take_in(&loan, &token);
        match ended {
            Ok(ended) => ended,
            Err(why) => {
                self.doubt();
                let code = self.client.code_of(why).await.given_expiry(expiry);
                json!({ "code": code, "detail": why.to_string() })
            }
        }
    }
}

#[pyclass(frozen)]
pub struct Link {
    shared: Arc<Shared>,
    runtime: Handle,
    process: u32,
    /// The thread ends when this is dropped.
    _running: oneshot::Sender<()>,
}

impl Link {
    fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
        done: mpsc::Sender<T>,
    ) -> PyResult<()> {
        if std::process::id() != self.process {
            return Err(error(ErrorCode::Other, "a client does not survive a fork; make one in each process"));
        }
        self.runtime.spawn(async move { drop(done.send(work.await)) });
        Ok(())
    }

    fn wait<T: Send + 'static, F>(&self, py: Python, work: impl FnOnce(Arc<Shared>) -> F) -> PyResult<T>
    where
        F: Future<Output = PyResult<T>> + Send + 'static,
    {
        let (done, mut ended) = mpsc::channel();
        self.spawn(work(self.shared.clone()), done)?;
        receive(py, &mut ended)?
    }

    /// All that the validators and the archive can teach of the keys that lead to this receipt's.
    fn committees_for<R: AnyReceipt>(
        &self,
        saved: &SavedReceipt<R>,
        later: &Bound<PyAny>,
        patience: Duration,
    ) -> PyResult<Committees> {
        let lacking = |committees: &Committees| match saved
            .verify_knowing(self.shared.genesis.network, &mut committees.clone())
        {
            Err(BadReceipt::NeedsCheckpoint(shard, _)) => Some(shard),
            _ => None,
        };
        let known = self.committees(later.py())?;
        let Some(shard) = lacking(&known) else { return Ok(known) };
        self.wait(later.py(), |it| async move {
            it.known(it.client.governance(patience).await).await?;
            // Reading a shard teaches its committees. Those of one that has retired are only in the archive.
            if !it.known(it.client.governances_directory().await).await?.is_retired(shard) {
                let _ = fresh::header_after(Time(0), &it.client, shard, patience).await;
            }
            Ok(())
        })?;
        let (mut committees, mut asked) = (self.committees(later.py())?, None);
        while lacking(&committees).is_some() {
            let latest = committees.lineage(shard).map_or(0, |it| it.latest().epoch.0);
            if asked.replace(latest) == Some(latest) {
                break;
            }
            for bytes in later.call1((shard.to_string(), latest))?.extract::<Vec<Vec<u8>>>()? {
                let introduction = codec::decode(&bytes).map_err(|why| error(ErrorCode::BadAnswer, why))?;
                committees.admit(&introduction, &Zip215).map_err(|why| error(ErrorCode::BadAnswer, why))?;
            }
        }
        Ok(committees)
    }

    fn committees(&self, py: Python) -> PyResult<Committees> {
        self.wait(py, |it| async move { it.known(it.client.committees().await).await })
    }

    /// M5. From an archive, `later` fetches a shard's committees, and `prove` the proof that a block is in its history.
    fn check<R: AnyReceipt>(
        &self,
        saved: SavedReceipt<R>,
        [later, prove]: [&Bound<PyAny>; 2],
        is_from_archive: bool,
        patience: Duration,
    ) -> PyResult<String> {
        let mut committees = self.committees_for(&saved, later, patience)?;
        let (receipt, file, history) = self.wait(prove.py(), |it| async move {
            let verdict = saved.verify_knowing(it.genesis.network, &mut committees);
            let receipt = match verdict {
                Ok(receipt) => receipt,
                Err(BadReceipt::RetiredKeys(receipt)) => *receipt,
                Err(BadReceipt::Invalid(protocol::Invalid::WrongNetwork)) if !it.genesis.is_first() => {
                    let why = "it is of another network, which this one may continue. Check it with `ridgeline verify`";
                    return Err(error(ErrorCode::OtherNetwork, why));
                }
                Err(BadReceipt::Invalid(why)) => return Err(invalid(why)),
                Err(why @ BadReceipt::NeedsCheckpoint(..)) => return Err(error(ErrorCode::Stale, why)),
                Err(why @ BadReceipt::Version(_)) => return Err(error(ErrorCode::Other, why)),
                Err(why) => return Err(error(ErrorCode::Invalid, why)),
            };
            let header = &receipt.anchor().certified.header;
            let has_left = committees.lineage(header.shard).is_some_and(|it| it.has_superseded(header));
            // A header may be dated ahead, and so be older than it says.
            let oldest = Options::default().max_header_age - protocol::CLOCK_TOLERANCE;
            let leeway = if has_left { Duration::ZERO } else { oldest };
            let history = match is_from_archive {
                true => fresh::history_by_last_word(header, leeway, &it.client, patience).await,
                false => fresh::history_for(header, leeway, &it.client, patience).await,
            };
            let history = match history {
                Ok(history) => history,
                Err(NoHistory::Unheard(_, why)) => it.known(Err(why)).await?,
                Err(why @ NoHistory::DatedAhead) => return Err(error(ErrorCode::WrongClock, why)),
            };
            let file = json!(SavedReceipt::whole(&receipt, &committees));
            Ok((receipt, file, history))
        })?;
        if let Some(history) = history {
            let (shard, header) = (receipt.anchor().certified.header.shard, receipt.anchor().header());
            let proof: Vec<u8> = prove.call1((shard.to_string(), header.height.0, history.height.0))?.extract()?;
            history.includes(header, &decode(&proof)?).map_err(|why| error(ErrorCode::RetiredKeys, why))?;
        }
        self.wait(prove.py(), |it| async move {
            let mut shown = ReadToken::default();
            it.known(it.client.observe(&receipt, &mut shown, patience).await).await?;
            it.seen().learn(|token| token.merge(&shown));
            Ok(())
        })?;
        Ok(file.to_string())
    }
}

#[pymethods]
impl Link {
    #[new]
    fn new(folder: PathBuf) -> PyResult<Self> {
        let connector = fleet::Network::open(folder).and_then(|it| it.connector()).map_err(malformed)?;
        let (driver, (_running, dropped)) = (Builder::new_current_thread().enable_all().build()?, oneshot::channel());
        let (client, runtime) =
            (driver.block_on(async { connector.connect(Options::default()) }), driver.handle().clone());
        std::thread::Builder::new().name("ridgeline".into()).spawn(move || driver.block_on(dropped))?;
        let shared =
            Shared { client, genesis: connector.genesis, seen: Mutex::default(), shortener: TokenShortener::default() };
        Ok(Self { shared: shared.into(), runtime, process: std::process::id(), _running })
    }

    fn demo_key(&self, name: &str) -> PyResult<Key> {
        let account = name.parse::<fleet::Derived>().ok().filter(|_| self.shared.genesis.derived_keys);
        account.map(|it| Key(it.key())).ok_or_else(|| malformed(format!("this network has no demo account {name:?}")))
    }

    fn sign(&self, key: &Key, order: &str) -> PyResult<Signed> {
        let order: Value = serde_json::from_str(order).map_err(malformed)?;
        let (intent, under): (Intent, _) = serde_json::from_value(order).map_err(malformed)?;
        intent.sign(&self.shared.genesis, &key.0, under).map(Signed)
    }

    /// From now on the token has seen all that was final in the account's shard when this call began.
    fn catch_up(&self, py: Python, account: &str, patience: Duration) -> PyResult<()> {
        let account = account.parse().map_err(malformed)?;
        self.wait(py, |it| async move {
            let mut token = ReadToken::default();
            it.known(it.client.observe_present(it.genesis.network, account, &mut token, patience).await).await?;
            it.seen().learn(|seen| seen.merge(&token));
            Ok(())
        })
    }

    fn balance(&self, py: Python, account: &str, patience: Duration) -> PyResult<String> {
        let account = account.parse().map_err(malformed)?;
        let (loan, mut token) = {
            let seen = self.shared.seen();
            let token = seen.token.for_account(account);
            (seen.lend(token.clone()), token)
        };
        self.wait(py, |it| async move {
            let read =
                it.known(it.client.balance(account, &mut token, patience).await.inspect_err(|_| it.doubt())).await?;
            let directory = it.known(it.client.governances_directory().await).await?;
            it.seen().take_in(&loan, &token);
            it.seen().learn(|seen| {
                seen.observe_reading(&read.reading);
                seen.forget_retired(&directory);
            });
            Ok(holdings(account, read.balance(), read.available(), read.authorizations()))
        })
    }

    fn verify<'py>(
        &self,
        data: &[u8],
        later: &Bound<'py, PyAny>,
        prove: &Bound<'py, PyAny>,
        is_from_archive: bool,
        patience: Duration,
    ) -> PyResult<String> {
        let (known, archive) = (|| self.committees(prove.py()), [later, prove]);
        if let Ok(bare) = decode::<Receipt>(data) {
            return self.check(SavedReceipt::of_bare(bare, &known()?), archive, is_from_archive, patience);
        }
        if let Ok(bare) = decode::<OperationReceipt>(data) {
            return self.check(SavedReceipt::of_bare(bare, &known()?), archive, is_from_archive, patience);
        }
        let not_a_receipt =
            |why: &dyn std::fmt::Display| error(ErrorCode::Invalid, format!("it is not a receipt: {why}"));
        let text = input::text(data).map_err(|why| not_a_receipt(&why))?;
        if let Ok(saved) = serde_json::from_str(&text) {
            return self.check::<OperationReceipt>(saved, archive, is_from_archive, patience);
        }
        self.check::<Receipt>(
            serde_json::from_str(&text).map_err(|why| not_a_receipt(&why))?,
            archive,
            is_from_archive,
            patience,
        )
    }

    /// In microseconds since 1970.
    fn opened_at(&self) -> u64 {
        self.shared.genesis.time.0
    }

    fn began_before_keys(&self) -> bool {
        self.shared.genesis.rules() < protocol::Rules::KEYS
    }

    /// For the gateway, which may be sent its own word.
    fn read_token(&self, py: Python) -> PyResult<String> {
        let token = self.shared.seen().token.clone();
        self.wait(py, |it| async move { Ok(it.shortened(token).await.to_string()) })
    }

    /// For another client. A word that cannot be checked now is marked, so that it stays refutable there.
    fn checked_read_token(&self, py: Python) -> PyResult<String> {
        self.wait(py, |it| async move {
            let word = it.seen().word();
            if let Some(word) = word {
                it.check(word).await;
            }
            let (all, proven) = {
                let seen = it.seen();
                (seen.token.clone(), seen.word().map(|_| seen.proven.clone()))
            };
            let all = it.shortened(all).await;
            Ok(match proven {
                Some(proven) => all.text_with_proven(&it.shortened(proven).await),
                None => all.to_string(),
            })
        })
    }

    fn observe(&self, token: &str) -> PyResult<()> {
        let (proven, all) = ReadToken::parse_with_proven(token).map_err(malformed)?;
        self.shared.seen().inherit(&proven, &all);
        Ok(())
    }

    /// As `observe`, for the gateway's word.
    fn hear(&self, token: &str) -> PyResult<()> {
        let is_believed = self.shared.seen().hear(&token.parse().map_err(|why| error(ErrorCode::BadAnswer, why))?);
        let why = "the gateway has given a false read token, so its lists are not taken";
        if is_believed { Ok(()) } else { Err(error(ErrorCode::BadAnswer, why)) }
    }
}

/// Payments under way, which end in any order.
#[pyclass]
pub struct Batch {
    done: mpsc::Sender<(u64, String)>,
    ended: Mutex<mpsc::Receiver<(u64, String)>>,
}

#[pymethods]
impl Batch {
    #[new]
    fn new() -> Self {
        let (done, ended) = mpsc::channel();
        Self { done, ended: ended.into() }
    }

    fn start(&self, link: &Link, tag: u64, signed: &Signed, is_top_up: bool, patience: Duration) -> PyResult<()> {
        let (shared, signed) = (link.shared.clone(), signed.0.clone());
        link.spawn(
            async move { (tag, shared.settle(signed, is_top_up, patience).await.to_string()) },
            self.done.clone(),
        )
    }

    fn next_ended(&mut self, py: Python) -> PyResult<(u64, String)> {
        receive(py, self.ended.get_mut().expect("it is never locked"))
    }
}
