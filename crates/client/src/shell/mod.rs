//! The async face of a [`Session`].

mod absence;
mod archive_reports;
mod attesting;
mod connector;
mod contact;
mod driver;
mod folders;
mod landing;
mod observing;
mod shortener;
mod spending;
mod top_ups;

pub use attesting::AttestedRead;
pub use connector::Connector;
pub use folders::lock_folder;
pub use shortener::TokenShortener;

use crate::{
    AnyReceipt, CommandError, Counters, Done, Governed, Operation, Options, Payment, Question, Read, ReadToken,
    SavedReceipt, Session, Subject, Submission, Unknown,
};
use driver::{Caller, Command, Driver};
use futures_util::FutureExt;
use futures_util::future::join_all;
use governance::Decision;
use protocol::wire::{FinalRun, PartId, Refusal, Reply, Status};
use protocol::{
    Address, Committees, Directory, Epoch, Genesis, Height, Introduction, Lineage, PublicKey, Seat, SecretKey, ShardId,
    SignedCommand, SignedOperation, SignedTransfer, Time, Transaction, Verified, Zip215,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::Instant;

const QUEUED_COMMANDS: usize = 1 << 16;
const OF_ITS_KIND: &str = "a session hands out only the kind of reply that was asked for";

/// A handle to one session and its links. Clones share them, and they close when the last clone is dropped.
///
/// All the work is done by one task, so one client uses at most one core.
///
/// ```no_run
/// # use ridgeline_client::*;
/// # use std::time::Duration;
/// # async fn gate(genesis: &protocol::Genesis, access_key: protocol::SecretKey, fare: protocol::SignedTransfer) {
/// let client = Client::new(genesis, access_key, Options::default());
/// let (merchant, mut token) = (fare.transfer.payee, ReadToken::default());
///
/// if let Payment::Paid(receipt) = client.pay(fare, Duration::from_secs(2)).await {
///     token.observe_receipt(&receipt);
///     // Includes the fare, even if the merchant is on another shard.
///     let read = client.balance(merchant, &mut token, Duration::from_secs(2)).await;
/// }
/// # }
/// ```
#[derive(Clone)]
pub struct Client {
    commands: mpsc::Sender<Command>,
    heard: Arc<Mutex<Option<absence::Heard>>>,
    spending: Arc<Mutex<spending::Spending>>,
}

impl Client {
    /// Must be called within a tokio runtime. A shard's validators are dialled when it is first used. It knows only the
    /// genesis, so it needs one of the validators listed there, and must hear governance before its first fare or read. A client
    /// of a long-lived network comes from a [`Connector`].
    pub fn new(genesis: &Genesis, access_key: SecretKey, options: Options) -> Self {
        Self::drive(Session::new(genesis, options, Arc::new(Zip215)), net::Links::client(&access_key, genesis.network))
    }

    fn drive(session: Session, links: net::Links) -> Self {
        let (commands, inbox) = mpsc::channel(QUEUED_COMMANDS);
        tokio::spawn(Driver::new(session, links).run(inbox));
        Self::over(commands)
    }

    fn over(commands: mpsc::Sender<Command>) -> Self {
        Self { commands, heard: Arc::default(), spending: Arc::default() }
    }

    /// Dials governance and every shard that it knows of. It then follows their committees even while it is idle.
    pub fn connect_all(&self) {
        self.connect_where(|_| true);
    }

    /// As [`Self::connect_all`], for some of the shards.
    pub fn connect_where(&self, is_wanted: impl Fn(ShardId) -> bool + Send + 'static) {
        let connect = move |driver: &mut Driver| {
            let directory = driver.session.directory().clone();
            directory.shards().filter(|&shard| is_wanted(shard)).for_each(|shard| driver.session.connect(shard));
            driver.session.prepare(driver.now().moment);
        };
        let _ = self.commands.try_send(Command::Visit(Box::new(connect)));
    }

    /// Dials the validators of `shard` ahead of need, and asks governance for its directory.
    pub fn connect(&self, shard: ShardId) {
        let connect = move |driver: &mut Driver| {
            driver.session.connect(shard);
            driver.session.prepare(driver.now().moment);
        };
        // If the queue is full, the first operation will dial.
        let _ = self.commands.try_send(Command::Visit(Box::new(connect)));
    }

    /// Sends it at once. A wallet, which may hold the receipt of a top-up, calls [`Self::pay_after`].
    ///
    /// Dropping the future does not call the transfer back.
    pub async fn pay(&self, transfer: SignedTransfer, patience: Duration) -> Payment {
        match self.run(Operation::Pay(transfer), patience).await {
            Some(Done::Pay(payment)) => payment,
            _ => Payment::Unknown(Unknown::Stopped),
        }
    }

    /// P8: as [`Self::pay`], for an operation on an account.
    pub async fn submit(&self, signed: SignedOperation, patience: Duration) -> Submission {
        match self.run(Operation::Submit(Arc::new(signed)), patience).await {
            Some(Done::Submit(submission)) => submission,
            _ => Submission::Unknown(Unknown::Stopped),
        }
    }

    /// As [`Self::pay`] or [`Self::submit`], but it starts at once. It keeps `permit` for as long as it sees the fare through, which may be after
    /// the future has been dropped. M7: it takes turns with the fares that are not `from` the same caller.
    pub fn pay_with_permit(
        &self,
        signed: Transaction,
        from: protocol::wire::CallerId,
        permit: Box<dyn Send>,
        patience: Duration,
    ) -> impl Future<Output = Result<Done, Unknown>> + use<> {
        let (caller, done) = oneshot::channel();
        let start = || Command::Start(signed.into(), patience, Instant::now(), Caller::Holding(caller, from, permit));
        let why =
            self.commands.try_reserve().map(|place| place.send(start())).map_or_else(not_queued, |()| Unknown::Stopped);
        done.map(move |done| done.map_err(|_| why))
    }

    /// With what is available, and the account's authorizations. Includes all that `token` has seen, and adds to the token
    /// what it shows.
    pub async fn balance(&self, account: Address, token: &mut ReadToken, patience: Duration) -> Result<Read, Unknown> {
        self.read(Subject::Account(account), token, patience).await
    }

    pub async fn read(&self, subject: Subject, token: &mut ReadToken, patience: Duration) -> Result<Read, Unknown> {
        let Some(Done::Read(read)) = self.run(Operation::Read(subject, token.clone()), patience).await else {
            return Err(Unknown::Stopped);
        };
        let read = *read?;
        token.clone_from(&read.token);
        Ok(read)
    }

    /// One validator's own word.
    pub async fn status(&self, shard: ShardId, seat: Seat, patience: Duration) -> Result<Status, Unknown> {
        match self.ask(shard, seat, Question::Status, patience).await? {
            Reply::Status { status, .. } => Ok(status),
            _ => unreachable!("{OF_ITS_KIND}"),
        }
    }

    /// Asks them all at once, and answers in their order: with none for one that gives no status.
    pub async fn statuses(
        &self,
        seats: impl IntoIterator<Item = (ShardId, Seat)>,
        patience: Duration,
    ) -> Vec<Option<Status>> {
        let answers = join_all(seats.into_iter().map(|(shard, seat)| self.status(shard, seat, patience)));
        answers.await.into_iter().map(Result::ok).collect()
    }

    /// L4: final blocks from that height on, not verified yet.
    pub async fn blocks(
        &self,
        shard: ShardId,
        seat: Seat,
        from: Height,
        patience: Duration,
    ) -> Result<FinalRun, Unknown> {
        match self.ask(shard, seat, Question::Blocks(from), patience).await? {
            Reply::Blocks { run, .. } => Ok(run),
            _ => unreachable!("{OF_ITS_KIND}"),
        }
    }

    /// A part of a snapshot, not verified yet.
    pub async fn snapshot_part(
        &self,
        shard: ShardId,
        seat: Seat,
        id: PartId,
        patience: Duration,
    ) -> Result<Vec<u8>, Unknown> {
        match self.ask(shard, seat, Question::Snapshot(id), patience).await? {
            Reply::Snapshot { part, .. } => Ok(part.bytes),
            _ => unreachable!("{OF_ITS_KIND}"),
        }
    }

    /// The reply is of the kind that was asked for, and has not been verified.
    pub async fn ask(
        &self,
        shard: ShardId,
        seat: Seat,
        question: Question,
        patience: Duration,
    ) -> Result<Reply, Unknown> {
        match self.run(Operation::Ask(shard, seat, question), patience).await {
            Some(Done::Ask(reply)) => reply.map(|reply| *reply),
            _ => Err(Unknown::Stopped),
        }
    }

    /// From then on the client also routes by that state's directory.
    pub async fn governance(&self, patience: Duration) -> Result<Governed, Unknown> {
        self.govern(None, patience).await
    }

    /// The decision may be a refusal. It is proven either way.
    pub async fn command(&self, signed: SignedCommand, patience: Duration) -> Result<Decision, CommandError> {
        self.govern(Some(Box::new(signed.clone())), patience).await?.decision_on(&signed).cloned()
    }

    async fn govern(&self, command: Option<Box<SignedCommand>>, patience: Duration) -> Result<Governed, Unknown> {
        match self.run(Operation::Govern(command), patience).await {
            Some(Done::Govern(governed)) => governed.map(|governed| *governed),
            _ => Err(Unknown::Stopped),
        }
    }

    /// For many operations without a task for each: every one started on the lane ends on the receiver, with its tag.
    /// The receiver holds no more than the caller has started.
    pub fn lane(&self) -> (Lane, mpsc::UnboundedReceiver<(u64, Done)>) {
        let (done, receiver) = mpsc::unbounded_channel();
        (Lane { commands: self.commands.clone(), done }, receiver)
    }

    /// One of this client's receipts, with all that it needs to verify offline.
    pub async fn save<R: AnyReceipt>(&self, receipt: &Verified<R>) -> Result<SavedReceipt<R>, Unknown> {
        let receipt = receipt.clone();
        self.visit(move |driver| SavedReceipt::new(&receipt, driver.session.committees())).await
    }

    pub async fn committees(&self) -> Result<Committees, Unknown> {
        self.visit(|driver| driver.session.committees().clone()).await
    }

    /// M5: the committees of `shard` after `known` that it has verified, oldest first.
    pub async fn introductions(&self, shard: ShardId, known: Epoch) -> Result<Vec<Introduction>, Unknown> {
        let later = move |lineage: &Lineage| lineage.since(known).to_vec();
        self.visit(move |driver| driver.session.committees().lineage(shard).map(later).unwrap_or_default()).await
    }

    pub async fn directory(&self) -> Result<Arc<Directory>, Unknown> {
        self.visit(|driver| driver.session.directory().clone()).await
    }

    /// G1: [`Self::directory`] may be a ledger shard's copy, and so false. What cannot be taken back must go by this one.
    pub async fn governances_directory(&self) -> Result<Arc<Directory>, Unknown> {
        self.visit(|driver| driver.session.governances_directory().clone()).await
    }

    /// See [`Session::is_disputed`].
    pub async fn is_disputed(&self, shard: ShardId) -> bool {
        self.visit(move |driver| driver.session.is_disputed(shard)).await.unwrap_or(true)
    }

    /// G1: a copy may come and go at any time, and name impostors. If one has disputed the shard at any moment of the
    /// asking, the answer counts as that of a seat that must be asked again.
    pub async fn unless_disputed<T>(
        &self,
        shard: ShardId,
        asking: impl Future<Output = Result<T, Unknown>>,
    ) -> Result<T, Unknown> {
        let disputes_over = || self.visit(move |driver| driver.session.disputes_over(shard));
        let (before, answer) = (disputes_over().await?, asking.await);
        if before.is_some() && disputes_over().await? == before { answer } else { Err(Unknown::Refused(Refusal::Busy)) }
    }

    /// The committees and the directory that it has verified.
    pub async fn checkpoint(&self) -> Result<crate::Checkpoint, Unknown> {
        self.visit(|driver| driver.session.checkpoint()).await
    }

    /// Whether it has a directory from governance, itself or through a checkpoint.
    pub async fn has_heard_governance(&self) -> bool {
        self.visit(|driver| driver.session.has_heard_governance()).await.unwrap_or(false)
    }

    /// No later than the header by which governance last proved its directory.
    pub async fn governance_time(&self) -> Result<Time, Unknown> {
        self.visit(|driver| driver.session.governance_time()).await
    }

    /// The key that a question to that seat goes to.
    pub async fn key_asked(&self, shard: ShardId, seat: Seat) -> Option<PublicKey> {
        self.visit(move |driver| driver.session.key_asked(shard, seat)).await.ok()?
    }

    /// Its best guess.
    pub async fn leader(&self, shard: ShardId) -> Option<Seat> {
        self.visit(move |driver| driver.session.leader(shard)).await.ok()?
    }

    pub async fn counters(&self) -> Result<Counters, Unknown> {
        self.visit(|driver| driver.session.counters()).await
    }

    /// Why a link last failed, with its address: the detail behind [`Unknown::Unreachable`]. A refusal, such as of
    /// the access key, is preferred to a mere failure to connect.
    pub async fn last_link_error(&self) -> Option<String> {
        let describe = |(endpoint, error): &(String, net::LinkError)| format!("{endpoint}: {error}");
        self.visit(move |driver| driver.last_link_error.as_ref().map(describe)).await.ok()?
    }

    /// How many validators turn it away because its access key has too many connections.
    pub async fn refused_links(&self) -> usize {
        self.visit(|driver| driver.refused_links()).await.unwrap_or(0)
    }

    /// A shard, or governance, that turns it away for that reason even when it has work to do.
    pub async fn shard_without_room(&self) -> Option<ShardId> {
        self.visit(|driver| driver.shard_without_room()).await.ok()?
    }

    /// Whether that shard turns its access key away, or governance does before it has been heard.
    pub(crate) async fn is_key_refused(&self, shard: ShardId) -> bool {
        let judge = move |driver: &mut Driver| {
            driver.is_key_refused(shard) || (!driver.session.can_verify() && driver.is_key_refused(ShardId::GOVERNANCE))
        };
        self.visit(judge).await.unwrap_or(false)
    }

    /// Whether it can verify a receipt. If not, it asks governance.
    pub(crate) async fn prepare(&self) -> bool {
        let prepare = |driver: &mut Driver| {
            if !driver.session.can_verify() {
                driver.session.prepare(driver.now().moment);
            }
            driver.session.can_verify()
        };
        self.visit(prepare).await.unwrap_or(false)
    }

    async fn run(&self, operation: Operation, patience: Duration) -> Option<Done> {
        let (caller, done) = oneshot::channel();
        self.commands.send(Command::Start(operation, patience, Instant::now(), Caller::Waiting(caller))).await.ok()?;
        done.await.ok()
    }

    async fn visit<T: Send + 'static>(
        &self,
        look: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Result<T, Unknown> {
        let (caller, seen) = oneshot::channel();
        let command = Command::Visit(Box::new(move |driver| drop(caller.send(look(driver)))));
        self.commands.send(command).await.map_err(|_| Unknown::Stopped)?;
        seen.await.map_err(|_| Unknown::Stopped)
    }
}

/// See [`Client::lane`]. It keeps the client's links open, as a clone of the client would.
#[derive(Clone)]
pub struct Lane {
    commands: mpsc::Sender<Command>,
    done: mpsc::UnboundedSender<(u64, Done)>,
}

impl Lane {
    /// Never blocks, and works from any thread.
    pub fn start(&self, tag: u64, operation: Operation, patience: Duration) {
        match self.commands.try_reserve() {
            Ok(place) => {
                place.send(Command::Start(operation, patience, Instant::now(), Caller::Lane(tag, self.done.clone())))
            }
            Err(error) => drop(self.done.send((tag, operation.unanswered(not_queued(error))))),
        }
    }
}

fn not_queued(error: TrySendError<()>) -> Unknown {
    if error == TrySendError::Full(()) { Unknown::Overloaded } else { Unknown::Stopped }
}
