//! The sessions that send fares.
//!
//! The shards are dealt round the sessions. So however many there are, a validator has one connection for this gateway's
//! fares and sends it one set of ballots, and each certificate is verified once.

use crate::fares::Turn;
use client::{Client, Connector, Done, Options, Payment, Submission, Unknown};
use futures_util::FutureExt;
use protocol::{Directory, Invalid, OperationReceipt, Receipt, Settlement, ShardId, Transaction, Verified};
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::watch;

const DIRECTORY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Payers {
    payers: Vec<Client>,
    /// It only chooses the session, and the places that a fare takes. A session that is handed a fare of another's shard dials that shard too.
    directory: watch::Receiver<Arc<Directory>>,
}

/// What became of a transfer or an operation.
pub(crate) enum Ending {
    Transfer(Box<Verified<Receipt>>),
    Operation(Box<Verified<OperationReceipt>>),
    Invalid(Invalid),
    Unknown(Unknown),
}

impl From<Done> for Ending {
    fn from(done: Done) -> Self {
        use Submission as S;
        match done {
            Done::Pay(Payment::Paid(it) | Payment::Declined(it) | Payment::Expired(it)) => Self::Transfer(it),
            Done::Submit(S::Paid(it) | S::Done(it) | S::Denied(_, it) | S::Declined(it) | S::Expired(it)) => {
                Self::Operation(it)
            }
            Done::Pay(Payment::Invalid(why)) | Done::Submit(S::Invalid(why)) => Self::Invalid(why),
            Done::Pay(Payment::Unknown(why)) | Done::Submit(S::Unknown(why)) => Self::Unknown(why),
            _ => unreachable!("only transfers and operations are paid"),
        }
    }
}

impl Ending {
    pub fn settlement(&self) -> Option<&Settlement> {
        match self {
            Self::Transfer(receipt) => Some(&receipt.settlement),
            Self::Operation(receipt) => Some(receipt.settlement()),
            Self::Invalid(_) | Self::Unknown(_) => None,
        }
    }
}

impl Payers {
    /// One on each of the threads.
    pub fn start(connector: &Connector, options: &Options, threads: &[Handle]) -> Self {
        let count = threads.len();
        let start = |(nth, thread): (usize, &Handle)| {
            let _on_it = thread.enter();
            let client = connector.connect(options.clone());
            // So that no rider waits for a handshake.
            client.connect_where(move |shard| shard == ShardId::GOVERNANCE || owner(shard, count) == nth);
            client
        };
        let payers: Vec<_> = threads.iter().enumerate().map(start).collect();
        let (latest, directory) = watch::channel(Arc::new(connector.genesis.directory.clone()));
        threads[0].spawn(follow_directory(payers[0].clone(), latest));
        Self { payers, directory }
    }

    /// The one that has seen most of that shard.
    pub fn client(&self, shard: ShardId) -> &Client {
        &self.payers[owner(shard, self.payers.len())]
    }

    pub fn clients(&self) -> impl Iterator<Item = &Client> {
        self.payers.iter()
    }

    pub fn shard_of(&self, signed: &Transaction) -> ShardId {
        self.directory.borrow().shard_of(&signed.account())
    }

    /// A fare goes on after its caller has hung up, and so goes on counting.
    pub fn pay(&self, signed: &Transaction, turn: Turn, patience: Duration) -> impl Future<Output = Ending> + use<> {
        let done = self.client(turn.shard).pay_with_permit(signed.clone(), turn.caller(), Box::new(turn), patience);
        done.map(|done| done.map_or_else(Ending::Unknown, Ending::from))
    }
}

pub(crate) fn owner(shard: ShardId, payers: usize) -> usize {
    shard.slot() % payers
}

async fn follow_directory(client: Client, latest: watch::Sender<Arc<Directory>>) {
    while client.directory().await.is_ok_and(|directory| latest.send(directory).is_ok()) {
        tokio::time::sleep(DIRECTORY_INTERVAL).await;
    }
}
