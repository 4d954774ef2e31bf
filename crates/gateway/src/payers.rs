//! The sessions that send fares, and the check of each card's signature that comes first.
//!
//! The shards are dealt round the sessions. So however many there are, a validator has one connection for this gateway's
//! fares and sends it one set of ballots, and each certificate is verified once.
//!
//! The validators check signatures too, but charge a forgery to its connection (M7), which here is everybody's. Fares that
//! arrive together are checked as one batch, so the cost of each falls as the gateway gets busier.

use crate::fares::{Fares, Turn};
use client::{Client, Connector, Done, Operation, Options, Payment, Submission, Unknown};
use protocol::{Directory, Invalid, OperationReceipt, Receipt, ShardId, Transaction, Verified, Verifier, Zip215};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot, watch};

const QUEUED: usize = 4096;
const BATCH: usize = 128;
/// In a crowd, a smaller batch waits for the runtime's next tick, which is a millisecond away at most. A batch of one
/// costs as much as a batch of eight.
const SMALL_BATCH: usize = 16;
const NEXT_TICK: Duration = Duration::from_micros(1);
const DIRECTORY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Payers {
    payers: Vec<Payer>,
    /// It only chooses the session, and the places that a fare takes. A session that is handed a fare of another's shard dials that shard too.
    directory: watch::Receiver<Arc<Directory>>,
}

struct Payer {
    client: Client,
    queue: mpsc::Sender<(Transaction, Purpose)>,
}

/// What follows the check of a signature. A caller may have hung up by then.
enum Purpose {
    Tell(oneshot::Sender<bool>),
    /// With the time at which its caller's patience ends.
    Pay(Instant, Waiting),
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
            _ => unreachable!("only transfers and operations take a payer's lane"),
        }
    }
}

impl Ending {
    pub fn word(&self) -> &'static str {
        match self {
            Self::Transfer(receipt) => receipt.settlement.outcome.word(),
            Self::Operation(receipt) => receipt.settlement().outcome.word(),
            Self::Invalid(_) => "invalid",
            Self::Unknown(_) => "unknown",
        }
    }
}

struct Waiting {
    caller: oneshot::Sender<Ending>,
    /// A fare goes on after its caller has hung up, so it must go on counting too.
    turn: Turn,
}

impl Waiting {
    fn end(self, ending: Ending) {
        drop(self.turn);
        let _ = self.caller.send(ending);
    }
}

impl Payers {
    /// One on each of the threads.
    pub fn start(connector: &Connector, options: &Options, fares: &Arc<Fares>, threads: &[Handle]) -> Self {
        let count = threads.len();
        let start = |(nth, thread): (usize, &Handle)| {
            let _on_it = thread.enter();
            let (client, (queue, queued)) = (connector.connect(options.clone()), mpsc::channel(QUEUED));
            // So that no rider waits for a handshake.
            client.connect_where(move |shard| shard == ShardId::GOVERNANCE || owner(shard, count) == nth);
            thread.spawn(check_and_pay(client.clone(), fares.clone(), queued));
            Payer { client, queue }
        };
        let payers: Vec<_> = threads.iter().enumerate().map(start).collect();
        let (latest, directory) = watch::channel(Arc::new(connector.genesis.directory.clone()));
        threads[0].spawn(follow_directory(payers[0].client.clone(), latest));
        Self { payers, directory }
    }

    /// The one that has seen most of that shard.
    pub fn client(&self, shard: ShardId) -> &Client {
        &self.payers[owner(shard, self.payers.len())].client
    }

    pub fn clients(&self) -> impl Iterator<Item = &Client> {
        self.payers.iter().map(|payer| &payer.client)
    }

    pub fn shard_of(&self, signed: &Transaction) -> ShardId {
        self.directory.borrow().shard_of(&signed.account())
    }

    pub async fn is_well_signed(&self, signed: Transaction) -> Result<bool, Unknown> {
        let (caller, verdict) = oneshot::channel();
        self.hand_over(self.shard_of(&signed), signed, Purpose::Tell(caller)).await;
        verdict.await.map_err(|_| Unknown::Stopped)
    }

    /// Dropping the future does not call the transfer back.
    pub async fn pay(&self, signed: Transaction, turn: Turn, patience: Duration) -> Ending {
        let (caller, payment) = oneshot::channel();
        self.hand_over(turn.shard, signed, Purpose::Pay(Instant::now() + patience, Waiting { caller, turn })).await;
        payment.await.unwrap_or(Ending::Unknown(Unknown::Stopped))
    }

    /// If the gateway is stopping, the purpose is dropped.
    async fn hand_over(&self, shard: ShardId, signed: Transaction, purpose: Purpose) {
        let _ = self.payers[owner(shard, self.payers.len())].queue.send((signed, purpose)).await;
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

async fn check_and_pay(client: Client, fares: Arc<Fares>, mut queued: mpsc::Receiver<(Transaction, Purpose)>) {
    let ((lane, mut ends), mut ended, mut batch) = (client.lane(), Vec::new(), Vec::new());
    let (mut waiting, mut last_tag) = (HashMap::<u64, Waiting>::new(), 0);
    let mut tick = std::pin::pin!(tokio::time::sleep(NEXT_TICK));
    let mut backlog = 0_usize;
    loop {
        let (held, mut is_due) = (batch.len(), false);
        tokio::select! {
            biased;
            _ = ends.recv_many(&mut ended, QUEUED) => {}
            count = queued.recv_many(&mut batch, BATCH - held) => if count == 0 { return },
            () = &mut tick, if held > 0 => is_due = true,
        }
        for (tag, done) in ended.drain(..) {
            waiting.remove(&tag).expect("a fare ends once").end(done.into());
        }
        if batch.is_empty() {
            continue;
        }
        if batch.len() < SMALL_BATCH && !is_due && fares.is_a_crowd() {
            if held == 0 {
                tick.as_mut().reset(tokio::time::Instant::now() + NEXT_TICK);
            }
            continue;
        }
        backlog = backlog.saturating_sub(batch.len());
        let checks: Vec<_> = batch.iter().map(|(signed, _)| signed.check()).collect();
        for ((signed, purpose), is_valid) in batch.drain(..).zip(Zip215.each_valid(&checks)) {
            match purpose {
                Purpose::Tell(caller) => drop(caller.send(is_valid)),
                Purpose::Pay(_, fare) if !is_valid => fare.end(Ending::Invalid(Invalid::BadSignature)),
                Purpose::Pay(deadline, fare) => {
                    last_tag += 1;
                    waiting.insert(last_tag, fare);
                    let operation = match signed {
                        Transaction::Transfer(signed) => Operation::Pay(signed),
                        Transaction::Operation(signed) => Operation::Submit(signed),
                    };
                    lane.start(last_tag, operation, deadline.saturating_duration_since(Instant::now()));
                }
            }
        }
        // A queue that keeps growing must not keep the session from its receipts. But on one core a yield lets every
        // connection go first, so all that then waits is taken before the next.
        if backlog == 0 && !queued.is_empty() {
            tokio::task::yield_now().await;
            backlog = queued.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Amount, Hash, Opening, SecretKey, fixtures};

    /// Its validators take connections, and say nothing.
    fn unanswered_client() -> (std::net::TcpListener, Client) {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut genesis = fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]);
        for member in genesis.directory.committees.iter_mut().flat_map(|committee| &mut committee.members) {
            member.endpoint = silent.local_addr().unwrap().to_string();
        }
        let options = Options { stalled_patience: Duration::from_secs(60), ..Options::default() };
        (silent, Client::new(&genesis, SecretKey::derived("access", 0), options))
    }

    #[tokio::test]
    async fn the_time_in_the_queue_counts_towards_wait_ms() {
        let ((_silent, client), fares, patience) =
            (unanswered_client(), Arc::<Fares>::default(), Duration::from_secs(4));
        let ((queue, queued), fare) = (mpsc::channel(QUEUED), Transaction::Transfer(fixtures::transfer(0, 1, 5, 0)));
        let directory = watch::channel(client.directory().await.unwrap()).1;
        let payers = Payers { payers: vec![Payer { client: client.clone(), queue }], directory };
        let turn = fares.admit(None, payers.shard_of(&fare), fare.id()).unwrap();
        let paying = tokio::spawn(async move { payers.pay(fare, turn, patience).await });
        tokio::time::sleep(patience).await;

        let taken_at = Instant::now();
        tokio::spawn(check_and_pay(client, fares, queued));

        assert_eq!(paying.await.unwrap().word(), "unknown");
        assert!(taken_at.elapsed() < patience * 3 / 4, "it has waited {:?} more", taken_at.elapsed());
    }

    /// On a busy core, each of this task's turns stands for one of thousands of connections.
    #[tokio::test]
    async fn a_long_queue_is_served_in_a_few_turns_of_the_other_tasks() {
        let (_silent, client) = unanswered_client();
        let ((queue, queued), fare) = (mpsc::channel(QUEUED), Transaction::Transfer(fixtures::transfer(0, 1, 5, 0)));
        while queue.try_send((fare.clone(), Purpose::Tell(oneshot::channel().0))).is_ok() {}

        tokio::spawn(check_and_pay(client, Arc::default(), queued));
        let mut turns = 0;
        while queue.capacity() < QUEUED {
            tokio::task::yield_now().await;
            turns += 1;
        }

        assert!(turns <= 4, "{turns} turns");
    }
}
