//! How a reader learns, with no clock, that the archive has all that was final when a question was put.
//!
//! It asks the validators how high they have signed. A final block has five signers, so any five of that committee include an
//! honest one of them. If five have said since the question that they had signed nothing as high as the archive's last
//! block, then no block that the archive lacks was final by then. Two liars can neither make that wrong nor prevent it.

use crate::lock;
use client::{Client, ReadToken, Subject};
use protocol::wire::ValidatorState;
use protocol::{Height, PublicKey, Seat, ShardId};
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;

/// However many questions wait, each validator is asked no more often than this.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(5);

type Witness = (ShardId, PublicKey);

/// The validators of all ledger shards. They are asked only while an [`Inquiry`] waits, in rounds that all inquiries share.
#[derive(Clone)]
pub struct Witnesses {
    client: Client,
    runtime: Handle,
    rounds: Arc<Mutex<Rounds>>,
}

#[derive(Default)]
struct Rounds {
    begun: u64,
    last_began: Option<Instant>,
    /// Each one's answer in the latest round that it has answered.
    answers: HashMap<Witness, (u64, Height)>,
}

impl Rounds {
    fn begin_if_due(&mut self, now: Instant) -> Option<u64> {
        self.last_began.is_none_or(|at| now >= at + ROUND_INTERVAL).then(|| {
            (self.begun, self.last_began) = (self.begun + 1, Some(now));
            self.begun
        })
    }

    fn note(&mut self, round: u64, witness: Witness, height: Height) {
        let kept = self.answers.entry(witness).or_default();
        *kept = (round, height).max(*kept);
    }

    fn answers_after(&self, round: u64) -> impl Iterator<Item = (Witness, Height)> {
        self.answers.iter().filter(move |(_, answer)| answer.0 > round).map(|(&witness, answer)| (witness, answer.1))
    }
}

impl Witnesses {
    /// Must be called within a tokio runtime.
    pub fn new(client: Client) -> Self {
        Self { client, runtime: Handle::current(), rounds: Arc::default() }
    }

    /// For a question that is put now. Only rounds that begin later count for it.
    pub fn inquire(&self) -> Inquiry {
        Inquiry { source: Some((self.clone(), lock(&self.rounds).begun)), heard: Arc::default() }
    }

    async fn ask_all(self, round: u64) {
        let Ok(directory) = self.client.directory().await else { return };
        let shards = Vec::from_iter(directory.shards());
        for &shard in shards.iter().filter(|&&shard| shard != ShardId::GOVERNANCE) {
            Seat::all().for_each(|seat| drop(self.runtime.spawn(self.clone().ask(round, shard, seat))));
        }
        // Any shard's header tells the client of new shards, and of seats that have changed hands.
        let subject = Subject::Counts(shards[round as usize % shards.len()]);
        let _ = self.client.read(subject, &mut ReadToken::default(), PATIENCE).await;
    }

    async fn ask(self, round: u64, shard: ShardId, seat: Seat) -> Option<()> {
        let key = self.client.key_asked(shard, seat).await?;
        let status = self.client.status(shard, seat, PATIENCE).await.ok()?;
        // R1 to R6: in any other standing, it may have signed more than it knows.
        let remembers =
            matches!(status.standing, ValidatorState::Active | ValidatorState::CatchingUp) && status.shard == shard;
        let is_its_word = self.client.key_asked(shard, seat).await? == key;
        (remembers && is_its_word).then(|| lock(&self.rounds).note(round, (shard, key), status.signed_height))
    }
}

/// What validators have said since one question was put. The default asks nobody, so it can find, but never deny.
#[derive(Clone, Default)]
pub struct Inquiry {
    /// With the last round that began before the question.
    source: Option<(Witnesses, u64)>,
    heard: Arc<Mutex<HashMap<Witness, Height>>>,
}

impl Inquiry {
    /// That validator has said, since the question, that it has signed no higher block. Its lowest word is kept, so an
    /// archive that lags has a fixed height to reach.
    pub fn hear(&self, shard: ShardId, key: PublicKey, signed: Height) {
        lock(&self.heard).entry((shard, key)).and_modify(|kept| *kept = signed.min(*kept)).or_insert(signed);
    }

    /// Takes in the answers so far, and has the validators asked again. It waits for nothing.
    pub(crate) fn pursue(&self) {
        let Some((witnesses, before)) = &self.source else { return };
        let mut rounds = lock(&witnesses.rounds);
        rounds.answers_after(*before).for_each(|((shard, key), signed)| self.hear(shard, key, signed));
        if let Some(round) = rounds.begin_if_due(Instant::now()) {
            witnesses.runtime.spawn(witnesses.clone().ask_all(round));
        }
    }

    pub(crate) fn heights(&self, shard: ShardId, keys: &[PublicKey]) -> Vec<Height> {
        let heard = lock(&self.heard);
        keys.iter().filter_map(|&key| heard.get(&(shard, key)).copied()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use net::{Event, Links};
    use protocol::wire::{Leadership, Reply, Request, Status};
    use protocol::*;
    use std::net::TcpListener;

    const SHARD: ShardId = ShardId(0);
    const SEAT: Seat = Seat::new(0);
    const LEADERSHIP: Leadership = Leadership { epoch: Epoch(1), view: View(0), leader: SEAT };

    #[test]
    fn a_flood_of_questions_begins_two_rounds_a_second() {
        let (mut rounds, start) = (Rounds::default(), Instant::now());
        let begun = (0..3_000).filter_map(|ms| rounds.begin_if_due(start + Duration::from_millis(ms)));
        assert_eq!(begun.count(), 6);
    }

    #[test]
    fn a_late_answer_to_a_round_from_before_the_question_counts_for_nothing() {
        let witness = (ShardId(0), fixtures::validator_key(ShardId(0), Seat::new(0)).public());
        let mut rounds = Rounds::default();
        rounds.note(1, witness, Height(5));
        assert_eq!(rounds.answers_after(1).count(), 0);
        rounds.note(2, witness, Height(9));
        rounds.note(1, witness, Height(5));
        assert_eq!(Vec::from_iter(rounds.answers_after(1)), [(witness, Height(9))]);
    }

    /// A validator that is played by hand.
    fn play(key: SecretKey, mut answer: impl FnMut(Request) -> Option<Reply> + Send + 'static) -> Member {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let member = Member { key: key.public(), endpoint: listener.local_addr().unwrap().to_string() };
        let mut links = Links::validator(&key, fixtures::NETWORK, listener).unwrap();
        links.set_roster([], &[fixtures::access_key().public()]);
        tokio::spawn(async move {
            loop {
                links.ready().await;
                let mut replies = Vec::new();
                links.receive(|event| {
                    if let Event::Frame(from, bytes) = event {
                        replies.extend(answer(codec::decode(bytes)?).map(|reply| (from, reply)));
                    }
                    Ok(())
                });
                replies.into_iter().for_each(|(to, reply)| _ = links.send(to, &codec::encode(&reply)));
            }
        });
        member
    }

    /// It names the key that the genesis has in that seat, whoever says it.
    fn status(request: Request, shard: ShardId, standing: ValidatorState) -> Option<Reply> {
        let Request::Status { ticket } = request else { return None };
        let status = Status {
            key: fixtures::validator_key(SHARD, SEAT).public(),
            process: fixtures::PROCESS,
            shard,
            seat: Some(SEAT),
            standing,
            leadership: LEADERSHIP,
            final_height: Height(5),
            final_time: fixtures::START,
            signed_height: Height(7),
            fast_certificates: 0,
            commit_certificates: 0,
            view_changes: 0,
            pool: 0,
            backlog: 0,
            refuses_transfers: false,
            waits_for: Vec::new(),
            is_backfilling: false,
            may_leave_out_peers: false,
            floor: Default::default(),
        };
        Some(Reply::Status { ticket, status })
    }

    /// Nobody listens in the other seats.
    fn committee_with(member: Member) -> Committee {
        let mut committee = fixtures::committee(SHARD);
        committee.members.iter_mut().for_each(|member| member.endpoint = "127.0.0.1:1".into());
        committee.members[SEAT.index()] = member;
        committee
    }

    fn witnesses(member: Member) -> Witnesses {
        let mut genesis = fixtures::genesis(vec![Opening { accounts: 0, total: Amount::ZERO, root: Hash::ZERO }]);
        genesis.directory.committees[SHARD.slot()] = committee_with(member);
        let options = client::Options { trust_genesis: true, ..Default::default() };
        Witnesses::new(Client::new(&genesis, fixtures::access_key(), options))
    }

    /// All that is noted once the seat has been asked.
    async fn ask(witnesses: &Witnesses) -> Vec<(PublicKey, Height)> {
        witnesses.clone().ask(1, SHARD, SEAT).await;
        lock(&witnesses.rounds).answers_after(0).map(|((_, key), signed)| (key, signed)).collect()
    }

    #[tokio::test]
    async fn only_a_validator_that_remembers_its_votes_in_that_shard_is_heard() {
        use ValidatorState::*;
        let unfit = [Asking, Recovering, InDoubt, Halted, Unseated, Standby].map(|standing| (SHARD, standing, false));
        let others = [(ShardId(1), Active, false), (SHARD, Active, true), (SHARD, CatchingUp, true)];
        for (shard, standing, is_heard) in unfit.into_iter().chain(others) {
            let member = play(fixtures::validator_key(SHARD, SEAT), move |request| status(request, shard, standing));
            let word = Vec::from_iter(is_heard.then_some((member.key, Height(7))));
            assert_eq!(ask(&witnesses(member)).await, word, "{standing:?} in shard {shard}");
        }
    }

    /// The client puts a question anew to whoever takes the seat. An archive that lags still goes by the old key.
    #[tokio::test]
    async fn a_newcomers_answer_is_not_the_word_of_the_key_that_was_asked() {
        let newcomer =
            play(SecretKey::derived("newcomer", 0), |request| status(request, SHARD, ValidatorState::Active));
        let next = Committee { epoch: Epoch(1), ..committee_with(newcomer.clone()) };
        let end = Header {
            shard: SHARD,
            epoch: Epoch(0),
            signers: fixtures::committee(SHARD).signers(),
            height: Height(1),
            parent: Hash::ZERO,
            time: fixtures::START,
            body: Hash::ZERO,
            records: Hash::ZERO,
            state: Hash::ZERO,
            links: Hash::ZERO,
            history: Hash::ZERO,
            directory_version: 0,
            dependencies: Vec::new(),
            successor: Some(next.hash()),
        };
        let successions = vec![Introduction::from(Succession { end: fixtures::finalize(&end), next })];
        let witnesses = witnesses(play(fixtures::validator_key(SHARD, SEAT), move |request| match request {
            Request::Successions { ticket, .. } => {
                Some(Reply::Successions { ticket, successions: successions.clone() })
            }
            _ => Some(Reply::Leadership(LEADERSHIP)),
        }));
        assert_eq!(ask(&witnesses).await, []);
        assert_eq!(ask(&witnesses).await, [(newcomer.key, Height(7))]);
    }
}
