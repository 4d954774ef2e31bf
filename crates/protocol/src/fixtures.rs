//! Keys, committees, certificates and transfers for tests, all derived from public labels.

use crate::*;
use std::time::Duration;

pub const NETWORK: NetworkId = NetworkId(*b"a fixture's net.");
/// The first of January 2027.
pub const START: Time = Time(1_798_761_600_000_000);

/// Of the directory, for a health report that is made just now.
pub const LATEST_VERSION: u64 = u64::MAX;
pub const PROCESS: Process = Process { build: BuildId([0xb1; 8]), id: ProcessId([0x1d; 8]) };

pub fn validator_key(shard: ShardId, seat: Seat) -> SecretKey {
    SecretKey::derived("validator", (shard.slot() * SEATS + seat.index()) as u64)
}

pub fn access_key() -> SecretKey {
    SecretKey::derived("access", 0)
}

/// Any two of the first three can command a fixture's network.
pub fn operator_key(number: u64) -> SecretKey {
    SecretKey::derived("operator", number)
}

/// Under the signatures of two operators.
pub fn endorse(command: Command) -> SignedCommand {
    let mut signed = SignedCommand::unsigned(command);
    (0..2).for_each(|number| signed.sign(&operator_key(number)));
    signed
}

pub fn wallet(number: u64) -> SecretKey {
    SecretKey::derived("wallet", number)
}

pub fn address(number: u64) -> Address {
    Address(wallet(number).public())
}

pub fn committee(shard: ShardId) -> Committee {
    let member = |index| Member {
        key: validator_key(shard, Seat::new(index)).public(),
        endpoint: format!("shard-{shard}-seat-{index}.invalid:7000"),
    };
    let scope = Scope { network: NETWORK, shard };
    Committee {
        scope,
        epoch: Epoch(0),
        members: std::array::from_fn(member),
        first_leader: Seat::new(0),
        seated_by: None,
    }
}

/// A network with one ledger shard for each opening, placed evenly.
pub fn genesis(openings: Vec<Opening>) -> Genesis {
    let directory = Directory {
        version: 0,
        placement: Placement::even(openings.len()),
        committees: (0..=openings.len()).map(|slot| committee(ShardId::from_slot(slot))).collect(),
        standbys: Vec::new(),
        access_keys: vec![access_key().public()],
        archives: Vec::new(),
        notices: Notices::default(),
    };
    let operators = Operators { keys: (0..3).map(|number| operator_key(number).public()).collect(), threshold: 2 };
    let policy = crate::Policy { capacity_per_s: crate::Policy::FORMAT_4_CAPACITY_PER_S, ..Default::default() };
    let constitution = Constitution { operators, policy, ..Constitution::default() };
    Genesis {
        version: Rules::NEWEST.0,
        network: NETWORK,
        derived_keys: true,
        time: START,
        openings,
        directory,
        constitution,
        roles: Vec::new(),
        continues: Vec::new(),
    }
}

/// `statement` under the signatures of `seats`, in the order given.
pub fn certify(shard: ShardId, statement: Statement, seats: impl IntoIterator<Item = usize>) -> Certificate {
    let digest = statement.digest(&Scope { network: NETWORK, shard });
    let sign = |seat| (seat, validator_key(shard, seat).sign(&digest));
    Certificate { statement, signatures: seats.into_iter().map(Seat::new).map(sign).collect() }
}

/// A fast certificate of view 0.
pub fn finalize(header: &Header) -> FinalHeader {
    let statement = Statement { kind: Kind::Vote, epoch: header.epoch, view: View(0), block: header.id() };
    FinalHeader { header: header.clone(), certificate: certify(header.shard, statement, 0..SEATS) }
}

/// Under the signatures of the first five seats, in view 0.
pub fn attest(header: &Header) -> AttestedHeader {
    let mut attested = AttestedHeader { header: header.clone(), view: View(0), signatures: Vec::new(), standby: None };
    let digest = attested.attestation().digest(&Scope { network: NETWORK, shard: header.shard });
    let sign = |seat| (seat, validator_key(header.shard, seat).sign(&digest));
    attested.signatures = Seat::all().take(QUORUM).map(sign).collect();
    attested
}

/// A slice of a chain, as its validators would send it.
pub fn attested(slice: Slice) -> Slice {
    Slice { source: attest(&slice.source.header), ..slice }
}

/// The shortest page that counts. The first keys change seats three times, and end as `last`, in epoch 3 or later.
pub fn page_to(last: &Committee, model: &Header) -> SuccessionPage {
    let (shard, mut sitting) = (last.shard(), last.clone());
    let first = committee(shard);
    let succession = |before_last: u64| {
        let mut next = Committee { epoch: Epoch(last.epoch.0 - before_last), ..sitting.clone() };
        next.members[..3].rotate_left(1);
        let (epoch, signers, successor) = (Epoch(next.epoch.0 - 1), sitting.signers(), Some(next.hash()));
        let header = Header { shard, epoch, signers, successor, ..model.clone() };
        let mut end = finalize(&header);
        let signed = end.certificate.signatures.clone();
        for (seat, signature) in &mut end.certificate.signatures {
            *signature = signed[first.seat_of(&sitting.key(*seat)).expect("the keys are the first").index()].1;
        }
        sitting = next.clone();
        Succession { end, next }
    };
    SuccessionPage { sender: shard, successions: [2, 1, 0].map(succession).into() }
}

/// What a validator sees of an empty, idle shard in which nothing is amiss.
pub fn all_well(shard: ShardId) -> Observations {
    Observations {
        shard,
        stalled_ms: None,
        delay_ms: 0,
        absent_ms: Vec::new(),
        caught: Vec::new(),
        forgers: Vec::new(),
        accounts: 0,
        transfers_per_s: 0,
        hot: Vec::new(),
        silent_ms: Vec::new(),
        ahead_s: Vec::new(),
        archived: Default::default(),
        holds_unarchived: true,
        set_aside: None,
        seated: None,
    }
}

/// A transfer between two numbered wallets that expires 30 s after [`START`].
pub fn transfer(payer: u64, payee: u64, amount: u64, nonce: u64) -> SignedTransfer {
    let transfer = Transfer {
        network: NETWORK,
        payer: address(payer),
        payee: address(payee),
        amount: Amount(amount),
        nonce: u128::from(nonce).to_le_bytes(),
        reference: Reference::default(),
        expiry: START + Duration::from_secs(30),
    };
    transfer.sign(&wallet(payer))
}

/// Plays the test of a bug that is still open, and is listed in `journal/bugs/open.md`. The test asserts the
/// right behaviour, so it must fail, with a message that contains `symptom`.
///
/// # Panics
/// If the test passes, or fails in another way.
#[track_caller]
pub fn expected_failure(bug: &str, symptom: &str, test: impl FnOnce()) {
    assert!(!symptom.is_empty(), "an expected failure must say how {bug} shows");
    let Err(panic) = std::panic::catch_unwind(std::panic::AssertUnwindSafe(test)) else {
        panic!("{bug} no longer shows: make this an ordinary test, and take it off journal/bugs/open.md");
    };
    let message = panic.downcast_ref::<String>().map(String::as_str).or_else(|| panic.downcast_ref::<&str>().copied());
    let message = message.unwrap_or_default();
    assert!(message.contains(symptom), "the test of {bug} should fail with `{symptom}`, and failed with: {message}");
}

/// M6: every way in which this processor can check signatures. A fleet may have them all, and they must agree.
pub fn verifiers() -> Vec<Box<dyn Verifier>> {
    let bare = lanes::Kind::available().flat_map(|kind| [false, true].map(|by_tables| BareLanes { kind, by_tables }));
    [Box::new(Zip215) as _, Box::new(Portable) as _].into_iter().chain(bare.map(|it| Box::new(it) as _)).collect()
}

/// With no second opinion on a refusal, and for batches of any size.
struct BareLanes {
    kind: lanes::Kind,
    by_tables: bool,
}

impl Verifier for BareLanes {
    fn all_valid(&self, checks: &[Check]) -> bool {
        let mut lanes = self.kind.verifier().expect("it is available");
        let Some(equations) = lanes.equations(&verifier::signed(checks)) else { return false };
        if self.by_tables {
            !lanes.each_holds_for_regulars(&equations, 1, usize::MAX).expect("it learns at once").contains(&false)
        } else {
            let mut hints = vec![Hint::default(); checks.len()];
            let verdict = lanes.all_hold(&equations, &mut hints);
            assert_eq!(lanes.all_hold(&equations, &mut hints), verdict, "with its own hints");
            hints.as_flattened_mut()[checks.len()..].reverse();
            assert_eq!(lanes.all_hold(&equations, &mut hints), verdict, "with the hints of other points");
            verdict
        }
    }
}

/// It expires 30 s after the start.
pub fn operation(
    account: Address,
    signer: PublicKey,
    action: impl Into<AccountAction>,
    nonce: u64,
) -> AccountOperation {
    let (nonce, expiry) = (u128::from(nonce).to_le_bytes(), START + DEFAULT_LIFETIME);
    AccountOperation { network: NETWORK, account, signer, nonce, expiry, action: action.into() }
}

/// The owner's terms for a card that never lapses, with a limit for its whole life.
pub fn card(key: PublicKey, limit: u64) -> Authorize {
    let (limit, reference) = (Amount(limit), Reference::default());
    Authorize { card: None, key, payees: Vec::new(), limit, period_s: 0, until: Time::NEVER, reserve: false, reference }
}

pub fn debit(authorization: Option<OperationId>, legs: &[(Address, u64)]) -> Debit {
    let leg = |&(payee, amount)| Leg { payee, amount: Amount(amount), reference: Reference::default() };
    Debit { authorization, expected: None, close: false, legs: legs.iter().map(leg).collect() }
}
