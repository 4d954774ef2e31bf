//! M7, X2, X5: whoever brings a true slice or page chooses how much of it is old news. An honest leader must not put
//! that in its block, since every validator then has to fetch it, hash it, sync it and keep it for the archive.

use chain::Chain;
use protocol::merkle::Log;
use protocol::wire::{ConsensusMessage, Heartbeat, PeerMessage, Proposal, Relay, Request};
use protocol::{
    Address, AlreadyChecked, Amount, Certificate, Entry, Epoch, Genesis, Height, Kind, MAX_BLOCK_BYTES,
    MAX_SLICE_ENTRIES, Moment, Now, Placement, PublicKey, Rejoin, SEATS, Seat, ShardId, Signature, SignedStatement,
    SignedTransfer, Slice, Statement, Succession, Transfer, Verifier, View, Zip215, codec, fixtures,
};
use ridgeline_validator::{ClientId, Config, Core, Input, Output, Setup, Validator};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use store::MemoryDisk;

const VICTIM: ShardId = ShardId(0);
const SENDER: ShardId = ShardId(1);
const LEADER: usize = 0;
const STEP: Duration = Duration::from_millis(10);
const FULL_SLICE: u64 = MAX_SLICE_ENTRIES as u64;

fn key(shard: ShardId, seat: usize) -> PublicKey {
    fixtures::validator_key(shard, Seat::new(seat)).public()
}

fn held_by(placement: &Placement, shard: ShardId) -> Address {
    (0..).map(fixtures::address).find(|address| placement.route(address.bucket()).shard == shard).unwrap()
}

fn open(placement: &Placement, shard: ShardId) -> (Vec<u8>, protocol::Opening) {
    ledger::opening::write(placement, shard, &[(held_by(placement, shard), Amount(1 << 20))]).unwrap()
}

fn first_chain(genesis: &Arc<Genesis>, shard: ShardId) -> Chain {
    Chain::from_genesis(genesis.clone(), shard, &open(&genesis.directory.placement, shard).0).unwrap()
}

fn fare_from(placement: &Placement, shard: ShardId) -> Transfer {
    let (payer, payee) = (held_by(placement, shard), held_by(placement, VICTIM));
    Transfer { payer, payee, ..fixtures::transfer(0, 1, 1, 0).transfer }
}

fn unsigned(fare: &Transfer, number: u64) -> SignedTransfer {
    let transfer = Transfer { nonce: u128::from(number).to_le_bytes(), ..fare.clone() };
    SignedTransfer { transfer, signature: Signature([0; 64]) }
}

fn commit(chain: &mut Chain, entries: impl IntoIterator<Item = Entry>, now: Now) {
    let mut draft = chain.draft(chain.tip(), now.time, Seat::new(0));
    entries.into_iter().for_each(|entry| draft.add(entry, &AlreadyChecked).unwrap());
    let executed = draft.finish();
    let certificate = fixtures::finalize(&chain.insert(executed).block().unwrap().header).certificate;
    chain.finalize(&certificate.verify(chain.committee(), &AlreadyChecked).unwrap());
}

/// Seven real validators of one shard, and the true log of another.
struct World {
    genesis: Arc<Genesis>,
    validators: Vec<Validator>,
    sender: Chain,
    fare: Transfer,
    elapsed: Duration,
    /// What one follower has written to its log.
    logged_bytes: usize,
    /// Once the story speaks for the leader: the ballots that it is sent.
    overheard: Option<Vec<(Seat, SignedStatement)>>,
}

impl World {
    fn new() -> Self {
        Self::among(2, Arc::new(Zip215))
    }

    fn among(shards: u16, verifier: Arc<dyn Verifier>) -> Self {
        let placement = Placement::even(shards.into());
        let genesis = Arc::new(fixtures::genesis((0..shards).map(|it| open(&placement, ShardId(it)).1).collect()));
        let ours = open(&placement, VICTIM).0;
        let mut world = Self {
            genesis: genesis.clone(),
            validators: Vec::new(),
            sender: first_chain(&genesis, SENDER),
            fare: fare_from(&placement, SENDER),
            elapsed: Duration::ZERO,
            logged_bytes: 0,
            overheard: None,
        };
        world.validators = (0..SEATS).map(|seat| boot(&genesis, &ours, seat, verifier.clone(), world.now())).collect();
        world.wait(20);
        world
    }

    fn now(&self) -> Now {
        Now { moment: Moment(1_000_000) + self.elapsed, time: fixtures::START + self.elapsed }
    }

    fn wait(&mut self, steps: usize) {
        (0..steps).for_each(|_| self.step([]));
    }

    /// The leader gets these messages, and all that takes no time is done.
    fn step(&mut self, messages: impl IntoIterator<Item = (PublicKey, PeerMessage)>) {
        self.deliver(messages.into_iter().map(|(from, it)| (LEADER, Input::Message(from, it))).collect());
    }

    fn leader_says(&mut self, message: ConsensusMessage) {
        let input = || Input::Message(key(VICTIM, LEADER), PeerMessage::Consensus(message.clone()));
        self.deliver((1..SEATS).map(|seat| (seat, input())).collect());
    }

    fn deliver(&mut self, mut queue: VecDeque<(usize, Input)>) {
        self.elapsed += STEP;
        let now = self.now();
        loop {
            queue.drain(..).for_each(|(seat, input)| self.validators[seat].handle(input, now));
            for seat in 0..SEATS {
                for output in self.validators[seat].poll(now) {
                    match output {
                        _ if seat == LEADER && self.overheard.is_some() => {}
                        Output::Send(_, PeerMessage::Consensus(ConsensusMessage::SignedStatement(it)))
                            if self.overheard.is_some() =>
                        {
                            self.overheard.iter_mut().for_each(|ballots| ballots.push((Seat::new(seat), it)));
                        }
                        Output::Send(recipients, message) => {
                            let seats = (0..SEATS).filter(|&to| recipients.contains(&key(VICTIM, to)));
                            queue.extend(seats.map(|to| (to, Input::Message(key(VICTIM, seat), message.clone()))));
                        }
                        Output::Write(id, records) => {
                            let bytes = records.iter().map(|record| record.bytes.len());
                            self.logged_bytes += bytes.filter(|_| seat == 2).sum::<usize>();
                            queue.push_back((seat, Input::Synced(id)));
                        }
                        _ => {}
                    }
                }
            }
            if queue.is_empty() {
                return;
            }
        }
    }

    fn sender_commits(&mut self, entries: impl IntoIterator<Item = Entry>) {
        let now = self.now();
        commit(&mut self.sender, entries, now);
    }

    /// Riders of the other shard pay a merchant of ours.
    fn sender_pays(&mut self, count: u64) {
        let (fare, first) = (self.fare.clone(), self.sent());
        self.sender_commits((first..first + count).map(|number| Entry::Transfer(unsigned(&fare, number))));
    }

    fn sent(&self) -> u64 {
        self.sender.tip().counts(VICTIM).sent
    }

    fn received(&self) -> u64 {
        self.validators[2].chain().tip().counts(SENDER).received
    }

    fn slice_from(&self, position: u64) -> Box<Slice> {
        Box::new(self.sender.slice(VICTIM, position, Epoch(0)).map(fixtures::attested).unwrap())
    }

    /// For one second, a credit comes every 10 ms, in a slice that begins `overlap` entries before it.
    fn bytes_logged_for_100_credits(overlap: u64, bring: impl Fn(Box<Slice>) -> (PublicKey, PeerMessage)) -> usize {
        let mut world = Self::new();
        world.sender_pays(FULL_SLICE);
        world.step([relayed(world.slice_from(0))]);
        world.wait(20);
        assert_eq!(world.received(), FULL_SLICE);

        world.logged_bytes = 0;
        for _ in 0..100 {
            world.sender_pays(1);
            world.step([bring(world.slice_from(world.sent() - 1 - overlap))]);
        }
        // An honest validator sends whatever has not arrived.
        world.step([(key(SENDER, 1), relayed(world.slice_from(world.received())).1)]);
        world.wait(20);
        assert_eq!(world.received(), FULL_SLICE + 100);
        world.logged_bytes
    }
}

fn boot(genesis: &Arc<Genesis>, opening: &[u8], seat: usize, verifier: Arc<dyn Verifier>, now: Now) -> Validator {
    let (disk, base) = (MemoryDisk::default(), Chain::from_genesis(genesis.clone(), VICTIM, opening).unwrap());
    node::format(disk.clone(), store::Config::default()).unwrap();
    let found =
        node::recover(disk, store::Config::default(), genesis, Some(VICTIM), || Ok(base.clone()), || ()).unwrap();
    let key = fixtures::validator_key(VICTIM, Seat::new(seat));
    let setup = Setup { key, config: Config::default(), verifier, entropy: [seat as u8; 32] };
    found.replay.finish(setup, now)
}

fn relayed(slice: Box<Slice>) -> (PublicKey, PeerMessage) {
    (key(SENDER, 6), PeerMessage::Relay(Relay::Slice(slice)))
}

fn forwarded(slice: Box<Slice>) -> (PublicKey, PeerMessage) {
    (key(VICTIM, 6), PeerMessage::Forward(vec![Entry::Slice(slice)]))
}

fn assert_old_credits_cost_little(bring: fn(Box<Slice>) -> (PublicKey, PeerMessage)) {
    let plain = World::bytes_logged_for_100_credits(0, bring);
    let padded = World::bytes_logged_for_100_credits(FULL_SLICE - 1, bring);
    assert!(padded < 2 * plain, "100 credits took {padded} bytes of every log, and {plain} without the padding");
}

#[test]
fn a_liar_of_another_shard_cannot_fill_blocks_with_old_credits() {
    assert_old_credits_cost_little(relayed);
}

#[test]
fn a_lying_follower_cannot_fill_blocks_with_old_credits() {
    assert_old_credits_cost_little(forwarded);
}

#[test]
fn a_page_padded_with_an_old_succession_does_not_fill_a_block() {
    let mut world = World::new();
    let liar = fixtures::validator_key(SENDER, Seat::new(6));
    world.sender_pays(1);
    let last = protocol::Committee { epoch: Epoch(3), ..fixtures::committee(SENDER) };
    let mut page = fixtures::page_to(&last, &world.slice_from(0).source.header);
    let mut junk = page.successions[0].clone();
    junk.next.epoch = Epoch(0);
    junk.next.members[0].endpoint = "x".repeat(MAX_BLOCK_BYTES - 5 * codec::encoded_len(&junk));
    page.successions.insert(0, junk);

    world.logged_bytes = 0;
    world.step([(liar.public(), PeerMessage::Relay(Relay::Successions(page)))]);
    world.wait(20);

    assert_eq!(world.validators[2].chain().tip().peer_committee(SENDER), Some(&last));
    assert!(world.logged_bytes < 20_000, "three successions took {} bytes of every log", world.logged_bytes);
}

#[test]
fn nor_does_padding_behind_the_news_or_in_a_proof() {
    let pads: [fn(&mut Slice); 3] = [
        |slice| {
            let mut junk = slice.successions[0].clone();
            junk.next.epoch = Epoch(0);
            junk.next.members[0].endpoint = "x".repeat(500_000);
            slice.successions.push(junk);
        },
        |slice| slice.successions = vec![slice.successions[0].clone(); protocol::MAX_SUCCESSIONS],
        |slice| slice.entries_proof.outside.resize(15_000, protocol::Hash::ZERO),
    ];
    for pad in pads {
        let mut world = World::new();
        world.sender_pays(1);
        let liar = fixtures::validator_key(SENDER, Seat::new(6));
        world.sender_commits([Entry::Rejoin(Rejoin::sign(world.sender.committee(), Seat::new(6), [0; 16], &liar))]);
        let mut slice = world.slice_from(0);
        pad(&mut slice);

        world.logged_bytes = 0;
        world.step([relayed(slice)]);
        world.wait(20);
        world.step([(key(SENDER, 1), relayed(world.slice_from(0)).1)]);
        world.wait(20);

        assert_eq!(world.received(), 1);
        assert!(world.logged_bytes < 20_000, "one credit took {} bytes of every log", world.logged_bytes);
    }
}

/// M8: for five seconds the leader offers blocks of 900 KB, made of such slices, at this many bytes a second.
/// Returns what a follower has logged, and whether the leader still leads.
fn lead_with(
    mut world: World,
    bytes_per_second: usize,
    mut slice: impl FnMut(&mut World) -> Box<Slice>,
) -> (usize, bool) {
    world.sender_pays(FULL_SLICE);
    world.step([relayed(world.slice_from(0))]);
    world.wait(20);
    let (mut chain, secret) =
        (world.validators[LEADER].chain().clone(), fixtures::validator_key(VICTIM, Seat::new(LEADER)));
    let (scope, began) = (chain.committee().scope, world.elapsed);
    world.logged_bytes = 0;
    while world.elapsed - began < Duration::from_secs(5) {
        let (mut draft, mut bytes) = (chain.draft(chain.tip(), world.now().time, Seat::new(LEADER)), 0);
        while bytes < 900_000 {
            let slice = Entry::Slice(slice(&mut world));
            bytes += codec::encoded_len(&slice);
            draft.add(slice, &AlreadyChecked).unwrap();
        }
        let executed = draft.finish();
        let block = chain.insert(executed).block().unwrap().clone();
        let statement = Statement { kind: Kind::Vote, epoch: Epoch(0), view: View(0), block: block.header.id() };
        let ballot = Statement { kind: Kind::Propose, ..statement }.sign(&scope, &secret);
        world.overheard = Some(vec![(Seat::new(LEADER), statement.sign(&scope, &secret))]);
        world.leader_says(ConsensusMessage::Proposal(Proposal { ballot, block }));
        let (epoch, view, final_height, sent_at) = (Epoch(0), View(0), Height(0), Moment(0));
        let beat =
            Heartbeat { epoch, view, final_height, active: true, proposal: None, sent_at, echo: None, ballot_ms: 0 };
        (1..bytes * 100 / bytes_per_second).for_each(|_| world.leader_says(ConsensusMessage::Heartbeat(beat.clone())));

        let votes = world.overheard.iter().flatten().filter(|(_, ballot)| ballot.statement == statement);
        let votes: BTreeMap<_, _> = votes.map(|(seat, ballot)| (*seat, ballot.signature)).collect();
        let certificate = Certificate { statement, signatures: votes.into_iter().collect() };
        if !certificate.is_final() {
            break;
        }
        chain.finalize(&certificate.clone().verify(chain.committee(), &Zip215).unwrap());
        world.leader_says(ConsensusMessage::Certificate(certificate));
    }
    (world.logged_bytes, world.validators[2].status().leadership.view == View(0))
}

fn one_credit_after_old_ones(world: &mut World) -> Box<Slice> {
    world.sender_pays(1);
    world.slice_from(world.sent() - FULL_SLICE)
}

/// Nobody checks a succession whose committee is known, so it may hold anything.
fn one_credit_after_a_made_up_succession(world: &mut World) -> Box<Slice> {
    world.sender_pays(1);
    let mut slice = world.slice_from(world.sent() - 1);
    let mut next = world.sender.committee().clone();
    next.members[0].endpoint = "x".repeat(180_000);
    slice.successions.push(Succession { end: fixtures::finalize(&slice.source.header), next });
    slice
}

/// Fares write 2 MB a second at most, and a follower allows an eighth more and a burst.
fn assert_padding_writes_no_more_than_fares(slice: fn(&mut World) -> Box<Slice>) {
    for bytes_per_second in [10_000_000, 4_000_000] {
        let (logged, leads) = lead_with(World::new(), bytes_per_second, slice);
        assert!(logged < 15_000_000, "it logged {logged} bytes in 5 s; the liar still leads: {leads}");
    }
}

#[test]
fn a_lying_leader_that_fills_blocks_with_old_credits_is_slowed_or_deposed() {
    assert_padding_writes_no_more_than_fares(one_credit_after_old_ones);
}

#[test]
fn a_lying_leader_that_fills_blocks_with_old_successions_is_slowed_or_deposed() {
    assert_padding_writes_no_more_than_fares(one_credit_after_a_made_up_succession);
}

/// As after a stall, or in a handover.
#[test]
fn control_a_leader_may_write_new_entries_faster_than_fares() {
    let (logged, leads) = lead_with(World::new(), 4_000_000, |world| {
        world.sender_pays(FULL_SLICE);
        world.slice_from(world.sent() - FULL_SLICE)
    });
    assert!(leads && logged > 17_000_000, "it logged {logged} bytes in 5 s; it still leads: {leads}");
}

/// Each new credit comes in a slice of its own, with over 1 KB of proofs. A shard that is paid all of twice rush hour
/// writes over 6 MB a second. The bound is three fifths of that for 5 s, since liars may take turns with their voters.
#[test]
fn a_lying_leader_that_gives_each_credit_a_slice_of_its_own_writes_no_more_than_an_honest_peak() {
    for bytes_per_second in [12_000_000, 6_000_000, 4_000_000, 3_000_000] {
        let (mut hashes, mut position) = (Log::default(), FULL_SLICE);
        // All signatures are true, and there are too many to check here.
        let (logged, leads) = lead_with(World::among(2, Arc::new(AlreadyChecked)), bytes_per_second, |world| {
            if position == world.sent() {
                world.sender_pays(64);
                while hashes.kept().end < world.sent() {
                    world.slice_from(hashes.kept().end).entries.iter().for_each(|entry| hashes.push(entry.hash()));
                }
            }
            position += 1;
            one_credit_of(&world.slice_from(position - 1), position - 1, &hashes)
        });
        assert!(logged < 18_000_000, "it logged {logged} bytes in 5 s; the liar still leads: {leads}");
    }
}

fn one_credit_of(slice: &Slice, position: u64, hashes: &Log) -> Box<Slice> {
    Box::new(Slice {
        entries: vec![slice.entries[(position - slice.span().start) as usize].clone()],
        entries_proof: hashes.prove(position..position + 1, slice.link.counts.sent),
        ..slice.clone()
    })
}

/// One of 47 shards that pay ours.
struct Payer {
    chain: Chain,
    fare: Transfer,
    hashes: Log,
}

impl Payer {
    fn sent(&self) -> u64 {
        self.hashes.kept().end
    }

    /// Returns the slice of these credits.
    fn pay(&mut self, count: u64, now: Now) -> Box<Slice> {
        let first = self.sent();
        commit(&mut self.chain, (first..first + count).map(|it| Entry::Transfer(unsigned(&self.fare, it))), now);
        let slice = self.slice_from(first).unwrap();
        slice.entries.iter().for_each(|entry| self.hashes.push(entry.hash()));
        slice
    }

    fn slice_from(&self, position: u64) -> Option<Box<Slice>> {
        self.chain.slice(VICTIM, position, Epoch(0)).map(fixtures::attested).map(Box::new)
    }
}

/// A leader sends a stream's credits at most this often (X3).
const STEPS_PER_SLICE: u64 = 6;

/// For 6 s, each of 47 shards makes this many credits every 60 ms. `bring` is given the number of that round, their slice,
/// and our cursor, and says who is sent what. Our leader is honest, and gets its share of twice rush hour's fares.
/// It must still lead at the end, with all but the last `late` rounds of credits final, and of fares at most 4.
/// Returns what a follower has logged.
fn assert_keeps_up(
    credits: u64,
    late: u64,
    bring: impl Fn(&Payer, u64, Box<Slice>, u64) -> Vec<(usize, (PublicKey, PeerMessage))>,
) -> usize {
    let (rounds, fares) = (100, 25);
    let mut world = World::among(48, Arc::new(AlreadyChecked));
    let (genesis, client) = (world.genesis.clone(), ClientId(0));
    let placement = &genesis.directory.placement;
    let payer = |it| Payer { chain: first_chain(&genesis, it), fare: fare_from(placement, it), hashes: Log::default() };
    let (mut payers, fare): (Vec<_>, _) = ((1..48).map(ShardId).map(payer).collect(), fare_from(placement, VICTIM));
    let cursor = |world: &World, payer: &Payer| world.validators[2].chain().tip().counts(payer.chain.shard()).received;
    world.deliver([(LEADER, Input::Connected(client, fixtures::access_key().public()))].into());
    world.logged_bytes = 0;
    for step in 0..rounds * STEPS_PER_SLICE {
        let pay = |number| (LEADER, Input::Request(client, Request::Pay(unsigned(&fare, number))));
        let mut inputs: VecDeque<_> = (step * fares..(step + 1) * fares).map(pay).collect();
        for payer in payers.iter_mut().skip((step % STEPS_PER_SLICE) as usize).step_by(STEPS_PER_SLICE as usize) {
            let slice = payer.pay(credits, world.now());
            let brought = bring(payer, step / STEPS_PER_SLICE, slice, cursor(&world, payer));
            inputs.extend(brought.into_iter().map(|(seat, (from, message))| (seat, Input::Message(from, message))));
        }
        world.deliver(inputs);
    }
    let (view, paid) = (world.validators[2].status().leadership.view, world.validators[2].chain().memory_size().1);
    let landed = payers.iter().map(|payer| cursor(&world, payer)).min().unwrap();
    let seen = format!("{view:?}, {paid} fares, {landed} credits of the slowest stream, {} bytes", world.logged_bytes);
    assert!(view == View(0) && landed >= (rounds - late) * credits, "{seen}");
    assert!(paid as u64 >= (rounds - late.min(4)) * STEPS_PER_SLICE * fares, "{seen}");
    world.logged_bytes
}

/// 120,000 credits a second, in as many slices as honest leaders send in turn.
#[test]
fn a_shard_that_is_paid_all_of_twice_rush_hour_keeps_up() {
    assert_keeps_up(153, 2, |payer, _, slice, _| {
        vec![(LEADER, (key(payer.chain.shard(), 0), PeerMessage::Relay(Relay::Slice(slice))))]
    });
}

/// Two liars in each of the 48 shards cut up 10,000 credits a second. An honest validator sends each stream every 720 ms,
/// all at once, to one of our four honest followers, who holds the leader to it.
#[test]
fn liars_that_bring_a_slice_for_each_credit_neither_stall_nor_depose_an_honest_leader() {
    let logged = assert_keeps_up(13, 16, |payer, round, _, cursor| {
        let (shard, whole) = (payer.chain.shard(), payer.slice_from(cursor).unwrap());
        let from = |seat, slice| (key(shard, seat), PeerMessage::Relay(Relay::Slice(slice)));
        let mut brought = Vec::new();
        for slice in whole.span().take(32).map(|position| one_credit_of(&whole, position, &payer.hashes)) {
            if shard.0 <= 2 {
                let forward = PeerMessage::Forward(vec![Entry::Slice(slice.clone())]);
                brought.push((LEADER, (key(VICTIM, 4 + usize::from(shard.0)), forward)));
            }
            brought.extend([5, 6].map(|liar| (LEADER, from(liar, slice.clone()))));
        }
        if round % 12 == 0 {
            brought.push((1 + usize::from(shard.0) % 4, from(0, whole)));
        }
        brought
    });
    assert!(logged < 21_000_000, "it logged {logged} bytes in 6 s");
}

/// What followers forward does not take turns. So liars also bring a slice of every stream to an honest follower,
/// and our own two forward as many as they may. Each block then has about 200 slices.
#[test]
fn liars_that_bring_small_slices_through_followers_do_not_crowd_out_fares() {
    assert_keeps_up(40, 16, |payer, round, _, cursor| {
        let (shard, whole) = (payer.chain.shard(), payer.slice_from(cursor).unwrap());
        let from = |seat, slice| (key(shard, seat), PeerMessage::Relay(Relay::Slice(slice)));
        let singles = whole.span().take(32).map(|position| one_credit_of(&whole, position, &payer.hashes));
        let mut brought = Vec::new();
        if shard.0 <= 2 {
            let forward = PeerMessage::Forward(singles.map(Entry::Slice).collect());
            brought.push((LEADER, (key(VICTIM, 4 + usize::from(shard.0)), forward)));
        } else {
            brought.extend([5, 6].into_iter().zip(singles).map(|(liar, slice)| (LEADER, from(liar, slice))));
            let mut three = whole.clone();
            three.entries.truncate(3);
            three.entries_proof = payer.hashes.prove(three.span(), payer.sent());
            brought.push((1 + usize::from(shard.0) % 4, from(5, three)));
        }
        if round % 12 == u64::from(shard.0) % 12 {
            brought.push((LEADER, from(0, whole)));
        }
        brought
    });
}
