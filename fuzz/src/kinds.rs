//! One of each kind of message, entry and record that the short life in [`samples`](crate::samples) may lack. The test
//! asks the decoders which kinds there are, so a new one cannot go without a seed.

use crate::samples::{SAMPLES, tagged};
use crate::shard::{NEIGHBOUR, SHARD, archive_key, genesis, key, secret};
use protocol::wire::{
    self, Archived, CatchUp, ConsensusMessage, FinalRun, FloorMessage, Membership, MusterAnswer, PartId, PeerMessage,
    Relay, Reply, Request, SnapshotPart, Word,
};
use protocol::*;
use std::sync::LazyLock;
use validator::{Piece, Stored};

/// They hold no signature of an honest validator of the shard, so the liars of any life may send them.
pub static UNSIGNED: LazyLock<Vec<PeerMessage>> = LazyLock::new(|| {
    let (tip, from, part) = (SAMPLES.chain.tip().id(), Height(1), PartId { height: Height(0), index: 0 });
    let (slice, page) = (Box::new(SAMPLES.slice.clone()), SAMPLES.page.clone());
    let attestation = Attestation { block: tip, reached: (Epoch(1), View(0)) };
    let leadership = wire::Leadership { epoch: Epoch(0), view: View(1), leader: Seat::new(1) };
    let introductions = page.successions.iter().cloned().map(Introduction::from).collect();
    let (nonce, asked, time) = ([0; 16], Moment(1), fixtures::START);
    let (epoch, view) = (Epoch(0), View(0));
    let vote = Statement { kind: Kind::Vote, epoch, view, block: tip };
    let clients = vec![wire::Subscriber { access_key: 0, name: 1 }];
    let agreement = [
        ConsensusMessage::Audience(wire::Audience { vote, clients, all_seats: true }),
        ConsensusMessage::Hints(from, protocol::Hints::default()),
        ConsensusMessage::Clock(time),
        ConsensusMessage::ClockCall { asked },
        ConsensusMessage::ClockAnswer { asked, time },
        ConsensusMessage::MusterCall { nonce },
        ConsensusMessage::MusterAnswer(MusterAnswer {
            nonce,
            process: nonce,
            is_lost: false,
            epoch,
            view,
            lock: None,
            tail: vec![tip.hash],
        }),
        ConsensusMessage::Equivocation(Equivocation { seat: Seat::new(0), ballots: rival_ballots() }),
    ];
    let catch_up = [
        CatchUp::WantFinal { from },
        CatchUp::Gone,
        CatchUp::WantBranch { tip, above: from },
        CatchUp::Branch(Vec::new()),
        CatchUp::WantPart(part),
        CatchUp::WantPast { from, top: Some(tip.height) },
        CatchUp::Archived(vec![archived(Height(0))]),
        CatchUp::NoPast { from, next: tip.height },
        CatchUp::WantBase(part),
        CatchUp::Base(None),
        CatchUp::WantWord(tip),
        CatchUp::Word { block: tip, word: Word::Forgotten },
    ];
    let payee = wire::PayeeTag::of(&SAMPLES.fares[0].transfer.payee);
    let relay = [
        Relay::Slice(slice.clone()),
        Relay::WantSlice { from: 0, known: epoch },
        Relay::Leadership(leadership),
        Relay::WantView(epoch, view),
        Relay::WantPayees { round: 1, from: 0, payees: vec![payee] },
        Relay::Payees { round: 1, payees: vec![payee] },
        Relay::View(ViewProof::Suspected { epoch, left: view, signatures: Vec::new() }),
        Relay::Successions(page),
        Relay::WantAttested(attestation),
        Relay::Attested(attestation, secret(0).sign(&attestation.digest(&SAMPLES.chain.committee().scope))),
        Relay::Preview(Box::new(SAMPLES.preview.clone())),
    ];
    let oversight = [
        Membership::Health(health()),
        Membership::Heard(leadership),
        Membership::Probe,
        Membership::WantRights,
        Membership::Rights(Box::new(protocol::wire::Rights {
            directory_version: 1,
            access_keys: vec![protocol::fixtures::access_key().public()],
            roles: [(protocol::fixtures::access_key().public(), protocol::Roles::READ)].into_iter().collect(),
            operators: protocol::Operators { keys: Vec::new(), threshold: 1 },
        })),
        Membership::AmSpare([7; 16]),
        Membership::StillSpare([7; 16]),
        Membership::WantBulletin { version: 0, known: [epoch; 2] },
        Membership::Bulletin(Box::new(SAMPLES.bulletin.clone())),
        Membership::Page(NEIGHBOUR, introductions),
    ];
    let floors = [
        FloorMessage::Call { shard: NEIGHBOUR, nonce: [7; 16] },
        FloorMessage::Answer { nonce: [7; 16], height: Height(1), counts: Default::default() },
    ];
    (agreement.map(PeerMessage::Consensus).into_iter())
        .chain(catch_up.map(PeerMessage::CatchUp))
        .chain(relay.map(PeerMessage::Relay))
        .chain(oversight.map(PeerMessage::Membership))
        .chain(floors.map(PeerMessage::Floor))
        .chain(entries().into_iter().map(|entry| PeerMessage::Forward(vec![entry])))
        .collect()
});

pub fn archived(height: Height) -> Archived {
    Archived::sign(&fixtures::committee(SHARD).scope, height, &archive_key())
}

fn rival_ballots() -> [SignedStatement; 2] {
    [1, 2].map(|byte| {
        let block = BlockId { height: Height(1), hash: Hash([byte; 32]) };
        Statement { kind: Kind::Propose, epoch: Epoch(0), view: View(0), block }
            .sign(&fixtures::committee(SHARD).scope, secret(0))
    })
}

fn swap() -> Swap {
    Swap { leaving: key(6), standby: archive_key().public() }
}

fn health() -> Box<SignedHealth> {
    let (caught, set_aside) = (vec![Caught { liar: key(0), ballots: rival_ballots() }], Some(Box::new(swap())));
    let ahead_s = vec![(NEIGHBOUR, [7; SEATS])];
    let condition = Condition::Seated(Observations { caught, set_aside, ahead_s, ..fixtures::all_well(SHARD) });
    let (validator, process, time) = (key(0), fixtures::PROCESS, fixtures::START);
    let health =
        Health { validator, process, time, directory_version: 0, condition, testimony: None, rejoin: Some([7; 16]) };
    Box::new(health.sign(fixtures::NETWORK, secret(0)))
}

fn command() -> Box<SignedCommand> {
    let governance = governance::Governance::from_genesis(genesis());
    Box::new(fixtures::endorse(governance.draft(Action::GoOnWithout { shard: NEIGHBOUR }, Time::NEVER)))
}

fn operations() -> [std::sync::Arc<SignedOperation>; 7] {
    let (owner, payee, id) = (fixtures::wallet(0), fixtures::address(1), TransferId([1; 32]));
    let hold = Authorize { card: Some(id), payees: vec![payee], reserve: true, ..fixtures::card(payee.0, 9) };
    let debit = Debit { expected: Some(Amount(1)), ..fixtures::debit(Some(id), &[(payee, 2), (payee, 0)]) };
    let idempotency = Idempotency::new(IdempotencyKey::UNUSED);
    let refund = Refund::new(Fare::Transfer(fixtures::transfer(1, 0, 9, 0).transfer), Amount(1), idempotency.key, None);
    let entries = vec![Imported { subject: RowSubject::refund(id, idempotency.key, Amount(1)), first: id, days: 1 }];
    let actions = [
        hold.clone().into(),
        debit.clone().into(),
        AccountAction::Close(id),
        Pay { idempotency, all: false, debit }.into(),
        AuthorizeOnce { idempotency, terms: hold }.into(),
        refund.into(),
        Import { entries, is_complete: true }.into(),
    ];
    actions.map(|action| fixtures::operation(Address(owner.public()), owner.public(), action, 0).sign(&owner).into())
}

/// An account, and its one hold.
fn authorized() -> (Address, Vec<Authorization>) {
    let (id, key, payees, until) = (TransferId([1; 32]), key(0), Some(Hash::ZERO), fixtures::START);
    let (limit, total, used, card) = (Amount(9), Amount(1), Amount(1), Some(id));
    let hold =
        Authorization { id, key, payees, limit, period_s: 0, until, reserve: true, card, total, period: 0, used };
    (fixtures::address(0), vec![hold])
}

/// The outcomes that only operations have, and records on their way to another shard.
fn parcels() -> [Parcel; 10] {
    let settled = Settlement { balance: PayerBalance::Withheld, ..SAMPLES.receipts[0].settlement };
    let outcomes =
        [settled.outcome, Outcome::Declined, Outcome::Expired, Outcome::Done, Outcome::Denied(Denial::Lapsed)];
    let memory = Parcel::Memory(outcomes.map(|outcome| Settlement { outcome, ..settled }).to_vec());
    let title = |fingerprints_since, rules| Parcel::Title {
        rules,
        fingerprints_since,
        closed: Default::default(),
        steady_time: fixtures::START,
        buckets: Vec::new(),
    };
    let rows = operations()
        .iter()
        .flat_map(|it| Row::written_by((&it.operation).into(), fixtures::START, Rules::V8))
        .collect();
    let fingerprints = Parcel::Fingerprints(vec![fingerprints()]);
    let (address, records) = authorized();
    [
        Parcel::Accounts(Vec::new()),
        Parcel::Authorizations(vec![authorized()]),
        memory,
        fingerprints,
        Parcel::Rows { rows, swept: Day(1) },
        Parcel::Copies(vec![AccountCopy { address, balance: Amount(1), records }]),
        Parcel::Claim(address.bucket(), Amount(1)),
        title(None, None),
        title(None, Some(Rules::V9)),
        title(Some(Second::of(fixtures::START)), None),
    ]
}

fn fingerprints() -> (Bucket, Fingerprints) {
    let mut kept = Fingerprints::default();
    for once in SAMPLES.fares.iter().filter_map(|fare| fare.transfer.once()) {
        kept.keep_in_pool(Hour::of(fixtures::START), once.fingerprint);
        kept.keep(once.list, Second::of(fixtures::START), once.fingerprint);
    }
    (Bucket::new(1), kept)
}

/// An export's `claims.bin`.
fn claims() -> fleet::Claims {
    let (bearer, tip) = (Some(fixtures::address(0)), SAMPLES.chain.tip().id());
    let debt = fleet::Debt { payee: bearer, ..fleet::Debt::new(fleet::DebtKind::CreditSpent, Amount(9)) };
    let history = fleet::KeptHistory { blocks: [(tip.height, tip.hash)].into(), ..Default::default() };
    let carried = fleet::Carried { fingerprints: [fingerprints()].into(), ..Default::default() };
    fleet::Claims { bearer, debts: vec![debt], histories: vec![history], carried }
}

fn reading_with_records() -> Box<Reading> {
    let ((account, own), mut reading) = (authorized(), Box::new(SAMPLES.readings[0].clone()));
    let digests = vec![(account, Authorization::digest(&own))];
    reading.account.as_mut().unwrap().records = PageRecords { digests, own };
    reading
}

fn entries() -> Vec<Entry> {
    let others = [
        Entry::Transfer(SAMPLES.fares[0].clone()),
        Entry::Slice(Box::new(SAMPLES.slice.clone())),
        Entry::Rejoin(Rejoin::sign(&fixtures::committee(SHARD), Seat::new(0), [0; 16], secret(0))),
        Entry::Command(command()),
        Entry::Health(health()),
        Entry::Successions(SAMPLES.page.clone()),
        Entry::Preview(Box::new(SAMPLES.preview.clone())),
    ];
    others.into_iter().chain(operations().map(Entry::Operation)).collect()
}

fn run() -> FinalRun {
    let (block, end) = (SAMPLES.chain.tip().block().unwrap(), SAMPLES.chain.final_header().unwrap());
    FinalRun { blocks: vec![block.clone()], certificate: end.certificate.clone() }
}

fn part() -> SnapshotPart {
    let snapshot = SAMPLES.chain.snapshot().unwrap();
    SnapshotPart { id: PartId { height: snapshot.height(), index: 0 }, bytes: snapshot.part(0).unwrap() }
}

fn charter() -> Charter {
    let (committee, author) = (fixtures::committee(SHARD), fixtures::committee(ShardId::GOVERNANCE));
    Charter { number: 1, committee, start: Some(SAMPLES.chain.tip().id()), author }
}

fn records() -> Vec<Stored> {
    let (FinalRun { blocks, certificate }, tip) = (run(), SAMPLES.chain.tip().id().height);
    let mut bulletin = SAMPLES.bulletin.clone();
    bulletin.directory.notices.charters.push(charter());
    vec![
        Stored::Warrant(Box::new(bulletin.warrant(|_| true).unwrap())),
        Stored::Backfilled(Box::new(Piece { blocks, certificate })),
        Stored::Admitted,
        Stored::Archived(vec![archived(tip)], tip),
        Stored::Spent(codec::decode(&codec::encode(&(key(0), 1000u64))).unwrap(), tip),
    ]
}

fn stream_entries() -> Vec<StreamEntry> {
    let (committee, shard, keys) = (fixtures::committee(SHARD), SHARD, swap());
    let (member, bucket) = (committee.members[0].clone(), Bucket::new(1));
    let (run, history) = (Run { first: bucket, len: 2 }, HistoryRoot::default());
    let changes = [
        Change::Whole(genesis().directory.clone()),
        Change::Routes(vec![(run, genesis().directory.placement.route(bucket))]),
        Change::Committee(committee.clone()),
        Change::Charter(Box::new(charter())),
        Change::Standby(member.clone()),
        Change::Assign(member.key, shard),
        Change::Dismiss(member.key),
        Change::Forget(member.key),
        Change::AccessKeys(vec![member.key]),
        Change::Stalled(shard, true),
        Change::Halt(Halt { number: 1, shard, survivors: vec![member.key] }),
        Change::Retire(shard, history),
        Change::Flushed { heights: vec![Height(1)], settled: vec![run] },
        Change::Archives(vec![member.key]),
        Change::Challenge,
        Change::Close(shard),
    ];
    let orders = [
        Order::HandOver { run, to: shard },
        Order::HandOverInBatches { run, to: shard, batch: 8 },
        Order::Seat { sitting: Box::new(committee.keys()), seat: Seat::new(1), member, rejoin: Some([7; 16]) },
        Order::Flush { round: 1 },
        Order::SetAside { shard, keys, decision: 1, attempt: 1 },
        Order::CountAgain { shard },
        Order::Rules(protocol::Rules::V5),
        Order::Suspend { is_suspended: true, decision: 1 },
        Order::Operators(protocol::Operators { keys: vec![fixtures::operator_key(0).public()], threshold: 1 }),
        Order::Roles([(protocol::fixtures::access_key().public(), protocol::Roles::READ)].into_iter().collect()),
    ];
    let confirmations = [
        Confirmation::Holds(vec![(bucket, Generation::default())]),
        Confirmation::Sits(Box::new(committee)),
        Confirmation::Flushed { round: 1, height: Height(1), history },
        Confirmation::KeepsRejoining { validator: key(0), rejoins: 32 },
        Confirmation::Resumed,
        Confirmation::Mark,
        Confirmation::Suspended { decision: 1 },
        Confirmation::Switched(protocol::Rules::V5),
        Confirmation::SetAside { keys, decision: 1, attempt: 1 },
    ];
    (changes.map(|it| StreamEntry::Change(Box::new(it))).into_iter())
        .chain(orders.map(|it| StreamEntry::Order(Box::new(it))))
        .chain(confirmations.map(|it| StreamEntry::Confirmation(Box::new(it))))
        .chain([SAMPLES.slice.entries[0].clone()])
        .chain(parcels().map(|it| StreamEntry::Parcel(Box::new(it))))
        .collect()
}

pub fn wire_seeds() -> Vec<Vec<u8>> {
    let signed = [CatchUp::Final(run()), CatchUp::Past(run()), CatchUp::Part(part()), CatchUp::Base(Some(part()))]
        .map(PeerMessage::CatchUp);
    let (ticket, reading) = (1, Box::new(SAMPLES.readings[0].clone()));
    let FinalHeader { header, certificate } = reading.at.clone();
    let storage = wire::Storage { database: header.hash(), failure_domains: [Some(header.hash()), None, None] };
    let (archive, time) = (archive_key().public(), header.time);
    let report = wire::ArchiveReport { archive, time, since: time, storage, has_damaged_files: false };
    let report = report.sign(fixtures::NETWORK, &archive_key());
    let requests = [
        Request::ArchiveReports { ticket, own: Some(Box::new(report)) },
        Request::Subscribe { name: 1 },
        Request::PayFor { caller: wire::CallerId(1), age_ms: 2, signed: SAMPLES.fares[0].clone().into() },
        Request::Submit(operations()[1].clone()),
        Request::Governance { ticket, command: Some(command()) },
        Request::ShortMuster { ticket, command: command() },
        Request::Archived { ticket, word: archived(Height(1)) },
        Request::AttestAbsence { ticket, claim: AbsenceClaim::of(&SAMPLES.fares[0].clone().into()) },
        Request::AttestBalance { ticket, proof: Box::new(BalanceProof::of(&reading).unwrap()) },
        Request::Witnessed {
            ticket,
            word: wire::Witnessed::sign(&fixtures::committee(SHARD).scope, Height(1), &archive_key()),
        },
    ];
    let replies = [
        Reply::Proposed { header: Box::new(header), settlements: Vec::new() },
        Reply::Ballot(SignedStatement { statement: certificate.statement, signature: certificate.signatures[0].1 }),
        Reply::NotTaken { id: SAMPLES.fares[0].transfer.id(), why: wire::Refusal::Moved(NEIGHBOUR) },
        Reply::Governance { ticket, reading, state: vec![1] },
        Reply::Archived { ticket },
        Reply::Greeting,
        Reply::ArchiveReports { ticket, reports: vec![report] },
        Reply::Reading { ticket, reading: reading_with_records() },
        Reply::AbsenceAttested { ticket, signature: SAMPLES.fares[0].signature },
        Reply::Moving { ticket, moving: Box::default() },
        Reply::BalanceAttested { ticket, signature: SAMPLES.fares[0].signature },
    ];
    [
        tagged(0, UNSIGNED.iter().chain(&signed)),
        tagged(1, &requests),
        tagged(2, &replies),
        tagged(3, &records()),
        tagged(8, &entries()),
        tagged(9, &stream_entries()),
        tagged(10, [&claims()]),
    ]
    .concat()
}

#[test]
fn every_kind_has_a_seed() {
    fn check<T: borsh::BorshDeserialize>(tag: u8, paths: &[&[u8]], seeds: &[Vec<u8>]) -> Vec<Vec<u8>> {
        let is_no_kind = |error: std::io::Error| error.to_string().contains("Unexpected variant tag");
        let kinds = paths.iter().flat_map(|path| (0..=u8::MAX).map(|kind| [*path, &[kind]].concat()));
        let kinds = kinds.filter(|kind| !borsh::from_slice::<T>(kind).err().is_some_and(is_no_kind));
        let starts = kinds.map(|kind| [&[tag], &kind[..]].concat());
        starts.filter(|start| !seeds.iter().any(|seed| seed.starts_with(start))).collect()
    }
    let seeds = crate::decoders::wire_seeds();
    let lacking = [
        check::<PeerMessage>(0, &[&[], &[0], &[2], &[3], &[4], &[5]], &seeds),
        check::<Request>(1, &[&[]], &seeds),
        check::<Reply>(2, &[&[]], &seeds),
        check::<Stored>(3, &[&[]], &seeds),
        check::<Entry>(8, &[&[]], &seeds),
        check::<StreamEntry>(9, &[&[], &[1], &[2], &[3], &[4]], &seeds),
    ];
    assert_eq!(lacking.concat(), Vec::<Vec<u8>>::new(), "no seed of `wire` begins with these bytes");
}
