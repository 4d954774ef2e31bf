//! R3, G4: who is replaced for rejoining, and who is not.

use crate::network::{A, Disk, GOV, Network, Setting, millis, secs};
use chain::{MAX_OPTIONAL_REJOINS, TOO_MANY_REJOINS};
use governance::Cause;
use protocol::wire::{CatchUp, ConsensusMessage, PeerMessage};
use protocol::{Action, Entry, Height, PublicKey, Rejoin, Seat, ShardId, Statement, fixtures};
use std::cell::RefCell;
use std::rc::Rc;
use validator::Input;

const SEAT: Seat = Seat::new(5);

impl Network {
    /// A liar that is running asks its shard for a rejoin that it does not need.
    pub fn rejoin_needlessly(&mut self, shard: ShardId, liar: PublicKey) {
        let (leader, rejoin) = (self.leader(shard), self.needless_rejoin(shard, liar));
        self.give(leader, Input::Message(liar, PeerMessage::Forward(vec![Entry::Rejoin(rejoin)])), millis(1));
    }

    /// R10: with any other nonce, its process would take it for another's, and ask for one more.
    pub fn needless_rejoin(&self, shard: ShardId, liar: PublicKey) -> Rejoin {
        let committee = self.committee(shard);
        let seat = committee.seat_of(&liar).expect("the liar sits");
        let nonce = self.validator(liar).and_then(|it| it.replica().rejoin()).map_or([0; 16], |it| it.nonce);
        Rejoin::sign(&committee, seat, nonce, &self.machines[&liar].key)
    }

    pub fn lose_disk(&mut self, key: PublicKey) {
        self.kill([key]);
        self.machine(key).disk = Disk::default();
        self.boot([key]);
        self.until("it has rejoined", |network| network.is_active(key));
    }
}

fn unforgiven(network: &Network) -> u32 {
    let tip = network.foremost(A).chain().tip();
    tip.last_rejoin(SEAT).map_or(0, |last| last.unforgiven(tip.time()))
}

#[test]
fn a_validator_that_keeps_rejoining_is_replaced_in_a_ledger_shard_or_in_governance() {
    for shard in [A, GOV] {
        let mut network = Network::start(Setting::unpaused(1, 1));
        let validator = network.committee(shard).key(SEAT);
        for _ in 0..TOO_MANY_REJOINS {
            assert_eq!(network.state().totals().decisions, 0);
            network.rejoin_needlessly(shard, validator);
            network.wait(millis(2100));
        }
        network.until("it has erased its key", |network| network.machines[&validator].retired);
        let causes: Vec<_> = network.state().decisions().map(|decision| &decision.cause).collect();
        assert_eq!(causes, [&Cause::KeepsRejoining { validator, rejoins: TOO_MANY_REJOINS }]);
    }
}

/// Each costs every seat a rejoin (R6). Two liars that then go on rejoining do not shelter each other.
#[test]
fn power_cuts_get_nobody_replaced_and_shelter_no_liar() {
    let mut network = Network::start(Setting::unpaused(1, 2));
    network.is_quiet = true;
    let keys = network.committee(A).keys();
    for _ in 0..TOO_MANY_REJOINS + 2 {
        network.wait(secs(5));
        network.crash(keys, true);
        network.boot(keys);
    }
    network.wait(secs(10));
    assert_eq!(network.state().totals().decisions, 0, "a sound validator is replaced");
    assert!(unforgiven(&network) > TOO_MANY_REJOINS);

    let liars = [keys[5], keys[6]];
    for _ in 0..TOO_MANY_REJOINS {
        assert_eq!(network.state().totals().decisions, 0);
        for liar in liars {
            network.rejoin_needlessly(A, liar);
            network.wait(millis(4100));
        }
    }
    network.until("both have erased their keys", |network| liars.iter().all(|it| network.machines[it].retired));
    assert_eq!(network.state().totals().decisions, 2);
}

fn cut_power(network: &mut Network) {
    let keys = network.committee(A).keys();
    network.crash(keys, true);
    network.boot(keys);
    network.wait(secs(5));
}

/// A newcomer's count starts afresh, so the last two seats that saw the power cuts have nobody to share them with.
#[test]
fn power_cuts_get_nobody_replaced_after_five_seats_have_changed_hands() {
    let mut network = Network::start(Setting::unpaused(1, 7));
    network.is_quiet = true;
    network.wait(secs(5));
    (0..TOO_MANY_REJOINS + 2).for_each(|_| cut_power(&mut network));
    for &validator in &network.committee(A).keys()[..5] {
        network.carry_out(Action::Replace { validator, standby: None });
        network.wait(secs(2));
    }
    assert_eq!(network.state().totals().decisions, 5);
    cut_power(&mut network);
    network.wait(secs(25));
    assert_eq!(network.state().totals().decisions, 5, "a sound validator is replaced");
}

/// Two liars are one rejoin short of the report when an honest seat changes hands. Then the first liar's seat does.
#[test]
fn a_replacement_forgives_the_power_cuts_and_none_of_a_liars_own_rejoins() {
    let mut network = Network::start(Setting::unpaused(1, 3));
    network.is_quiet = true;
    network.wait(secs(5));
    (0..3).for_each(|_| cut_power(&mut network));
    let keys = network.committee(A).keys();
    let liars = [keys[6], keys[SEAT.index()]];
    for _ in 1..TOO_MANY_REJOINS {
        for liar in liars {
            network.rejoin_needlessly(A, liar);
            network.wait(millis(4100));
        }
    }
    assert_eq!((unforgiven(&network), network.state().totals().decisions), (TOO_MANY_REJOINS + 2, 0));

    network.carry_out(Action::Replace { validator: keys[0], standby: None });
    for liar in liars {
        network.wait(secs(5));
        assert_eq!(unforgiven(&network), TOO_MANY_REJOINS - 1);
        network.rejoin_needlessly(A, liar);
        network.until("it has erased its key", |network| network.machines[&liar].retired);
    }
    assert_eq!(network.state().totals().decisions, 3);
}

/// Three power cuts are shared, and two of the four survivors have rejoins of their own. A request that was final
/// before the rescue stays spent, and so does the record of each survivor's last rejoin.
#[test]
fn a_rescue_forgives_the_power_cuts_and_nothing_else() {
    let mut network = Network::start(Setting::paused(1, 3));
    network.is_quiet = true;
    network.wait(secs(5));
    (0..3).for_each(|_| cut_power(&mut network));
    let (first, mut spent) = (network.committee(A).keys(), None);
    for seat in [6, 6, 6, 6, 6, 5, 5] {
        spent = Some(network.needless_rejoin(A, first[seat]));
        network.rejoin_needlessly(A, first[seat]);
        network.wait(millis(2100));
    }
    let records = |network: &Network, key| {
        let tip = network.validator(key).unwrap().chain().tip();
        let last = |seat| tip.last_rejoin(Seat::new(seat)).unwrap();
        let survivors = [3, 4, 5, 6].map(last);
        (survivors.map(|it| it.unforgiven(tip.time())), survivors.map(|it| (it.epoch, it.nonce, it.time)))
    };
    let (counts, lasts) = records(&network, first[3]);
    assert_eq!(counts, [3, 3, 5, 8]);

    network.kill(first[..3].to_vec());
    network.until("it is marked", |network| network.state().directory().is_stalled(A));
    network.carry_out(Action::Rescue { shard: A, survivors: first[3..].to_vec() });
    network.wait(secs(5));
    let replay = PeerMessage::Forward(vec![Entry::Rejoin(spent.unwrap())]);
    network.give(network.leader(A), Input::Message(first[5], replay), millis(1));
    network.wait(secs(5));
    for key in network.committee(A).keys() {
        assert!(network.is_active(key));
        assert_eq!(records(&network, key), ([0, 0, 2, 5], lasts));
    }
}

/// Once in each epoch the leader shows its victim another block than the rest, so that the victim stops voting (S2).
/// The network hides the proof of that, as no liar could.
#[test]
fn a_lying_leader_and_a_few_lost_disks_get_no_honest_validator_replaced() {
    let mut network = Network::start(Setting::unpaused(1, 1));
    let (liar, victim) = (fixtures::validator_key(A, Seat::new(0)), network.committee(A).key(SEAT));
    let (scope, mut fooled_in) = (network.genesis.scope(A), None);
    let chain = Rc::new(RefCell::new(network.foremost(A).chain().clone()));
    let liars_copy = chain.clone();
    network.meddle(move |_, to, message| {
        match message {
            PeerMessage::Consensus(ConsensusMessage::Heartbeat(heartbeat)) => heartbeat.proposal = None,
            PeerMessage::Consensus(ConsensusMessage::Proposal(proposal)) if to == victim => {
                let (header, statement, chain) =
                    (&proposal.block.header, proposal.ballot.statement, liars_copy.borrow());
                if let Some(parent) = chain.get(&header.parent)
                    && fooled_in.replace(statement.epoch) != Some(statement.epoch)
                {
                    let rival = chain.draft(parent, header.time + millis(1), Seat::new(0)).finish();
                    proposal.ballot = Statement { block: rival.id(), ..statement }.sign(&scope, &liar);
                    proposal.block = rival.block().unwrap().clone();
                }
            }
            _ => {}
        }
        true
    });
    for _ in 0..300 {
        network.wait(millis(500));
        chain.replace(network.foremost(A).chain().clone());
    }
    assert_eq!((unforgiven(&network), network.state().totals().decisions), (MAX_OPTIONAL_REJOINS, 0));

    (0..5).for_each(|_| network.lose_disk(victim));
    network.wait(secs(10));
    assert_eq!((unforgiven(&network), network.state().totals().decisions), (MAX_OPTIONAL_REJOINS + 5, 0));
    network.open_gates();
    network.audit();
}

#[derive(Clone, Copy, PartialEq)]
enum Meanwhile {
    Nothing,
    AnotherSeatChanges,
    /// As if from a folder that was put in its own one's place for a while. Only this costs it another rejoin.
    ItRejoinsFromElsewhere,
    /// S2.
    ItRejoinsUnawares,
    /// R6.
    ItRejoinsInDoubt,
    ItsEndpointChanges,
    Rescue,
}

/// Every seat has rejoined. One validator sleeps until only snapshots are left, and nobody lies (money-x38).
#[test]
fn a_validator_that_has_rejoined_takes_a_true_snapshot_whatever_it_slept_through() {
    use Meanwhile::*;
    let rejoins = [ItRejoinsFromElsewhere, ItRejoinsUnawares, ItRejoinsInDoubt];
    for meanwhile in [Nothing, AnotherSeatChanges, ItsEndpointChanges, Rescue].into_iter().chain(rejoins) {
        for is_newcomer in [false, true] {
            let mut network = Network::start(Setting::paused(2, 5));
            let first = network.committee(A).keys();
            first.into_iter().for_each(|key| network.lose_disk(key));
            let replace = |validator| Action::Replace { validator, standby: None };
            let mut sleeper = first[SEAT.index()];
            if is_newcomer {
                network.carry_out(replace(sleeper));
                network.wait(secs(1));
                sleeper = network.committee(A).key(SEAT);
            }
            let tip = network.validator(sleeper).unwrap().chain().tip().clone();
            assert_eq!(tip.last_rejoin(SEAT).is_none(), is_newcomer);
            network.wait(secs(3));
            if rejoins.contains(&meanwhile) {
                network.crash([sleeper], meanwhile == ItRejoinsInDoubt);
                network.boot([sleeper]);
            }
            let rejoin = network.validator(sleeper).unwrap().replica().rejoin().unwrap();
            network.kill([sleeper]);
            match meanwhile {
                Nothing => {}
                AnotherSeatChanges => _ = network.carry_out(replace(first[1])),
                ItRejoinsFromElsewhere => network.rejoin_needlessly(A, sleeper),
                ItRejoinsUnawares | ItRejoinsInDoubt => {
                    let (epoch, forward) = (rejoin.epoch, PeerMessage::Forward(vec![Entry::Rejoin(rejoin)]));
                    network.wait(secs(1));
                    network.give(network.leader(A), Input::Message(sleeper, forward), millis(1));
                    network.until("the epoch has ended", |network| network.committee(A).epoch > epoch);
                }
                ItsEndpointChanges => {
                    let endpoint = "elsewhere.invalid:7000".into();
                    network.carry_out(Action::SetEndpoint { validator: sleeper, endpoint });
                }
                Rescue => {
                    network.kill(first[..3].to_vec());
                    network.until("it is marked", |network| network.state().directory().is_stalled(A));
                    network.boot([sleeper]);
                    let survivors = vec![first[3], first[4], first[6], sleeper];
                    let decision = network.order(Action::Rescue { shard: A, survivors });
                    network.until("it is chartered", |network| network.state().rescues()[0].chartered);
                    network.kill([sleeper]);
                    network.see_through(decision);
                }
            }
            network.open_gates();
            let gone = Height(network.foremost(A).chain().tip().id().height.0 + 50);
            network.until("only snapshots are left", |network| {
                let peers = network.committee(A).keys().into_iter().filter(|&key| key != sleeper);
                peers
                    .map(|key| &network.machines[&key].disk)
                    .all(|it| it.oldest_snapshot() > Some(gone) && !it.holds(gone))
            });
            network.audit();
            network.meddle(move |_, to, message| {
                if let PeerMessage::CatchUp(answer) = message
                    && matches!(answer, CatchUp::Final(run) if run.blocks.first().is_some_and(|it| it.header.height <= gone))
                    && to == sleeper
                {
                    *answer = CatchUp::Gone;
                }
                true
            });
            network.boot([sleeper]);
            network.until("it has a snapshot", |it| it.machines[&sleeper].disk.newest_snapshot() > Some(gone));
            let is_recovering = network.validator(sleeper).unwrap().replica().voting().is_recovering();
            assert_eq!(is_recovering, meanwhile == ItRejoinsFromElsewhere && !is_newcomer);
            network.until("it signs", |network| network.is_active(sleeper));
        }
    }
}
