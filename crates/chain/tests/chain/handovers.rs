//! G2, block by block.

use crate::network::*;
use protocol::fixtures::{self, START};
use protocol::*;
use ridgeline_chain::{Chain, Rejected};
use std::time::Duration;

pub const RIDER: Wallet = (A, 0);

pub struct Parties {
    pub governance: Chain,
    pub a: Chain,
    pub b: Chain,
}

/// Three of each shard say that it is well, unless it is the `stalled` one.
pub fn news(stalled: Option<ShardId>, time: Time) -> impl Iterator<Item = Entry> {
    let report = move |shard, seat| {
        let (key, mut observed) = (fixtures::validator_key(shard, Seat::new(seat)), fixtures::all_well(shard));
        observed.stalled_ms = (stalled == Some(shard)).then_some(10_000);
        let health = Health {
            validator: key.public(),
            process: fixtures::PROCESS,
            time,
            directory_version: fixtures::LATEST_VERSION,
            condition: Condition::Seated(observed),
            testimony: None,
            rejoin: None,
        };
        Entry::Health(Box::new(health.sign(fixtures::NETWORK, &key)))
    };
    [A, B].into_iter().flat_map(move |shard| (0..WEAK_QUORUM).map(move |seat| report(shard, seat)))
}

pub fn deliver(from: &Chain, to: &mut Chain, time: Time) -> Vec<Settlement> {
    let slice = from.slice_for(to);
    to.commit_at(time, [entry(&slice)])
}

impl Parties {
    pub fn new() -> Self {
        Self { governance: open(ShardId::GOVERNANCE), a: open(A), b: open(B) }
    }

    /// Orders the rider's bucket to a shard.
    pub fn order(&mut self, to: ShardId, time: Time) {
        self.command(Action::MoveRun { run: Run::of(address(RIDER).bucket()), to }, time);
    }

    pub fn command(&mut self, action: Action, time: Time) {
        self.governance.commit_at(time, news(None, time));
        let command = self.governance.governance().unwrap().draft(action, time);
        self.governance.commit_at(time, [Entry::Command(Box::new(fixtures::endorse(command)))]);
    }

    /// Once all that the first shard has sent has landed, it hears so, and sends more.
    pub fn acknowledge_batches(&mut self) {
        if self.b.tip().counts(A).received == self.a.tip().counts(B).sent {
            deliver(&self.b, &mut self.a, START);
        }
    }

    pub fn money(&self) -> u128 {
        let in_flight =
            |from: &Chain, to: &Chain| from.stream_value(to.shard(), to.tip().counts(from.shard()).received);
        let held = self.a.ledger().unwrap().total() + self.b.ledger().unwrap().total();
        held + in_flight(&self.a, &self.b).unwrap() + in_flight(&self.b, &self.a).unwrap()
    }
}

#[test]
fn the_directory_names_the_new_owner_only_after_it_has_confirmed_and_credits_follow_the_bucket() {
    let mut all = Parties::new();
    all.order(B, START);
    deliver(&all.governance, &mut all.a, START);
    assert_eq!(all.a.rejection(pay(RIDER, (A, 1), 1, 0)), Rejected::Refused(wire::Refusal::Moved(B)));
    assert_eq!(all.b.rejection(pay(RIDER, (A, 1), 1, 0)), Rejected::Refused(wire::Refusal::Moved(A)));
    all.a.commit([pay((A, 1), RIDER, 5, 1)]);
    all.b.commit([pay((B, 0), RIDER, 7, 2)]);
    assert_eq!(all.money(), u128::from(genesis().supply().0));

    deliver(&all.b, &mut all.a, START);
    deliver(&all.a, &mut all.b, START);
    assert_eq!(all.b.holds(RIDER), OPENING + 12);
    assert_eq!(all.b.read(Some(&address(RIDER))).unwrap().account.unwrap().owners.shards, [A, B]);
    assert_eq!(all.governance.directory().shard_of(&address(RIDER)), A);
    deliver(&all.b, &mut all.governance, START);
    let route = all.governance.directory().placement.route(address(RIDER).bucket());
    assert_eq!(route, Route { shard: B, generation: Generation(2) });
}

#[test]
fn a_transfer_paid_before_a_move_is_remembered_through_it_and_back() {
    let (mut all, fare) = (Parties::new(), transfer(RIDER, (B, 1), 10, 0));
    let paid = all.a.commit([signed(&fare)]);
    all.order(B, START);
    deliver(&all.governance, &mut all.a, START);
    assert_eq!(deliver(&all.a, &mut all.b, START), paid);
    assert_eq!((all.b.rejection(signed(&fare)), all.b.receipt(&fare)), (Rejected::Duplicate, Some(paid[0])));

    deliver(&all.b, &mut all.governance, START);
    for (time, to) in [(seconds(1), A), (seconds(2), B)] {
        all.order(to, time);
        let (old, new) = if to == A { (&mut all.b, &mut all.a) } else { (&mut all.a, &mut all.b) };
        deliver(&all.governance, old, time);
        assert_eq!(deliver(old, new, time), paid, "once, however often it has been attested");
        deliver(new, &mut all.governance, time);
    }
    assert_eq!(all.b.holds(RIDER), OPENING - 10);
}

#[test]
fn a_transfer_in_the_very_block_of_the_handover_goes_with_it() {
    let (mut all, fare) = (Parties::new(), transfer(RIDER, (B, 1), 10, 0));
    all.order(B, START);
    let unfinal = all.a.child(all.a.tip(), START, [pay(RIDER, (B, 1), 1, 1)]);
    let unfinal = all.a.insert(unfinal);
    let handover = all.a.child(&unfinal, START, [signed(&fare), entry(&all.governance.slice_for(&all.a))]);
    all.a.adopt(handover);

    let slice = entry(&all.a.slice_for(&all.b));
    let mut draft = all.b.draft(all.b.tip(), START, Seat::new(0));
    draft.add(slice, &Zip215).unwrap();
    assert_eq!(draft.add(signed(&fare), &Zip215), Err(Rejected::Duplicate));
    assert_eq!(draft.finish().settlements().count(), 2);
}

/// The old owner has forgotten the transfer, and to a shard whose clock is behind it is still live.
#[test]
fn the_new_owner_refuses_what_the_old_one_has_forgotten_whatever_its_own_time() {
    let (mut all, fare) = (Parties::new(), transfer(RIDER, (B, 1), 10, 0));
    all.a.commit([signed(&fare)]);
    let forgotten = fare.expiry + GRACE + TICK;
    all.a.run_until(forgotten);
    all.order(B, forgotten);
    deliver(&all.governance, &mut all.a, forgotten);

    assert_eq!(deliver(&all.a, &mut all.b, START), []);
    assert_eq!(all.b.rejection(signed(&fare)), Rejected::Refused(wire::Refusal::PastGrace));
}

/// The first block of an added shard comes long after the genesis, and only a title can vouch for its time.
#[test]
fn the_new_owner_follows_the_old_ones_steady_clock_as_far_as_its_own_time() {
    for (own_time, steady_time) in [(seconds(3600), seconds(600)), (seconds(300), seconds(300))] {
        let mut all = Parties::new();
        all.order(B, START);
        all.a.run_until(seconds(600));
        deliver(&all.governance, &mut all.a, seconds(600));
        all.b.commit_at(own_time, []);
        resume(&mut all.b, &mut all.governance);
        deliver(&all.a, &mut all.b, own_time);
        assert_eq!(all.b.tip().steady_time(), steady_time);
    }
}

#[test]
fn a_handover_under_clocks_that_are_a_year_ahead_is_served_at_once_and_forgets_nothing() {
    let (mut all, fare, ahead) = (Parties::new(), transfer(RIDER, (B, 1), 10, 0), seconds(365 * 86_400));
    let mut paid = all.a.commit([signed(&fare)]);
    paid.extend(all.a.commit_at(ahead, [signed(&Transfer { expiry: ahead, ..fare })]));
    all.order(B, START);
    deliver(&all.governance, &mut all.a, ahead);

    assert_eq!(deliver(&all.a, &mut all.b, START), paid);
    assert_eq!(all.b.commit([pay(RIDER, (B, 1), 1, 1)])[0].outcome.word(), "paid");
}

#[test]
fn a_shard_that_stood_still_takes_credits_only_once_it_has_all_that_governance_had_sent_when_it_heard() {
    let (mut all, later) = (Parties::new(), seconds(21));
    all.b.commit([pay((B, 0), (A, 4), 7, 0)]);
    let credit = entry(&all.b.slice_for(&all.a));
    assert_eq!(all.a.rejection_on(all.a.tip(), later, credit.clone()), Rejected::AwaitsGovernance);
    all.a.commit_at(later, []);

    // A slice from before governance has heard shows nothing, however it is dated.
    all.order(B, later);
    let early = all.governance.slice_for(&all.a);
    all.governance.commit([entry(&all.a.slice_for(&all.governance))]);
    let mut misled = all.a.clone();
    misled.commit([entry(&early)]);
    assert_eq!(misled.rejection(credit.clone()), Rejected::AwaitsGovernance);

    // Nor does the acknowledgement alone, without the entries before it.
    let heard = all.governance.slice_for(&all.a);
    let log: merkle::Log = heard.entries.iter().map(StreamEntry::hash).collect();
    let entries_proof = log.prove(0..0, heard.link.counts.sent);
    all.a.commit([entry(&Slice { entries: Vec::new(), entries_proof, ..heard })]);
    all.a = restore(A, &parts(&all.a)).unwrap();
    assert_eq!(all.a.rejection(credit.clone()), Rejected::AwaitsGovernance);

    all.a.commit([entry(&early)]);
    all.a.commit([credit]);
    assert_eq!(all.a.holds((A, 4)), 7);
}

#[test]
fn a_large_handover_goes_in_bounded_slices_and_may_be_restored_from_a_snapshot_half_way() {
    let mut all = Parties::new();
    for block in 0..3 {
        all.a.commit_unsigned((0..4000).map(|nonce| transfer(RIDER, (A, 1), OPENING + 1, block * 4000 + nonce)));
    }
    all.order(B, START);
    deliver(&all.governance, &mut all.a, START);
    all.a = restore(A, &parts(&all.a)).unwrap();

    let (mut slices, mut remembered) = (0, 0);
    while all.b.balance(&address(RIDER)).is_none() {
        all.acknowledge_batches();
        all.a = restore(A, &parts(&all.a)).unwrap();
        assert!(codec::encoded_len(&all.a.slice_for(&all.b)) < 2 * MAX_SLICE_BYTES);
        assert!(slices == 0 || all.b.read(Some(&address(RIDER))).is_err(), "it is not served before its title");
        remembered += deliver(&all.a, &mut all.b, START + Duration::from_millis(slices)).len();
        all.b = restore(B, &parts(&all.b)).unwrap();
        assert_eq!(all.money(), u128::from(genesis().supply().0));
        slices += 1;
    }
    assert_eq!(all.a.read(Some(&address(RIDER))), Err(wire::Refusal::Moved(B)));
    assert!(slices > 2);
    assert_eq!((remembered, all.b.holds(RIDER)), (12_000, OPENING));
}

#[test]
fn a_ledger_shard_takes_no_command_and_no_report() {
    let all = Parties::new();
    let command = fixtures::endorse(all.governance.governance().unwrap().draft(Action::Pause, START));
    for stray in news(None, START).take(1).chain([Entry::Command(Box::new(command))]) {
        assert_eq!(all.a.rejection(stray), Rejected::Invalid(Invalid::WrongSubject));
    }
}

#[test]
fn a_branch_that_has_not_taken_the_title_takes_no_word_that_follows_from_it() {
    let mut all = Parties::new();
    all.order(B, START);
    deliver(&all.governance, &mut all.a, START);
    // Another branch of governance has ordered nothing.
    let (unordered, mut behind) = (open(ShardId::GOVERNANCE), all.b.clone());
    deliver(&all.a, &mut all.b, START);
    assert_eq!(unordered.rejection(entry(&all.b.slice_for(&unordered))), Rejected::Gap);

    // Another branch of the new owner has confirmed as much, and of another bucket.
    let mut other = Parties::new();
    other.governance.commit_at(START, news(None, START));
    let action = Action::MoveRun { run: Run::of(address((A, 1)).bucket()), to: B };
    let command = other.governance.governance().unwrap().draft(action, START);
    other.governance.commit_at(START, [Entry::Command(Box::new(fixtures::endorse(command)))]);
    deliver(&other.governance, &mut other.a, START);
    deliver(&other.a, &mut behind, START);
    deliver(&all.b, &mut all.governance, START);
    assert_eq!(behind.rejection(entry(&all.governance.slice_for(&behind))), Rejected::Gap);
}
