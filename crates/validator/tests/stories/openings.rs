//! L2: a new leader proposes behind its `NewView`, before the view has a lock.

use crate::stage::{Shard, own_transfer};
use protocol::wire::{ConsensusMessage, PeerMessage};
use protocol::{BlockId, Kind, View};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

/// The blocks that seat 1 has proposed in view 1, and those that anyone has voted for there.
#[derive(Default)]
struct Seen {
    proposed: BTreeSet<BlockId>,
    voted: BTreeSet<BlockId>,
    lets_opens_through: bool,
}

fn shard_with_an_early_proposal() -> (Shard, Rc<RefCell<Seen>>) {
    let (mut shard, seen) = (Shard::honest(), Rc::new(RefCell::new(Seen::default())));
    let record = seen.clone();
    shard.tamper(move |_, _, message| {
        let mut seen = record.borrow_mut();
        let statement = match message {
            PeerMessage::Consensus(ConsensusMessage::Proposal(it)) => it.ballot.statement,
            PeerMessage::Consensus(ConsensusMessage::SignedStatement(it)) => it.statement,
            _ => return Some(Duration::ZERO),
        };
        match statement.kind {
            Kind::Propose if statement.view == View(1) => _ = seen.proposed.insert(statement.block),
            Kind::Vote if statement.view == View(1) => _ = seen.voted.insert(statement.block),
            _ => {}
        }
        (statement.kind != Kind::Open || seen.lets_opens_through).then_some(Duration::ZERO)
    });
    shard.kill(0);
    shard.submit(&own_transfer(0), [1]);
    shard.wait_until("seat 1 has proposed", |_| !seen.borrow().proposed.is_empty());
    (shard, seen)
}

#[test]
fn an_early_proposal_gets_its_votes_only_with_the_lock() {
    let (mut shard, seen) = shard_with_an_early_proposal();
    shard.wait(Duration::from_millis(20));
    let early = seen.borrow().proposed.clone();
    assert!(seen.borrow().voted.is_empty());

    seen.borrow_mut().lets_opens_through = true;
    shard.wait_until("the fare is paid", |shard| shard.settlements.len() == 1);
    assert!(seen.borrow().voted.is_superset(&early));
    assert_eq!(shard.status(2).view_changes, 1);
}

/// R2.
#[test]
fn a_leader_that_restarts_after_an_early_proposal_makes_no_rival() {
    let (mut shard, seen) = shard_with_an_early_proposal();
    let early = seen.borrow().proposed.clone();
    shard.restart(1, shard.disk(1));
    seen.borrow_mut().lets_opens_through = true;
    shard.wait(Duration::from_secs(2));
    assert_eq!(seen.borrow().proposed, early);
    assert_eq!(shard.status(2).leadership.view, View(2));
    shard.assert_one_history();
}

/// L3: two seats are dead, so the leader needs the two that are slow.
#[test]
fn no_leader_is_blamed_for_waiting_for_slow_followers() {
    let mut shard = Shard::honest();
    shard.tamper(|_, to, _| Some(Duration::from_millis(if matches!(to, 3 | 4) { 100 } else { 1 })));
    for number in 0..400 {
        if number == 300 {
            [5, 6].into_iter().for_each(|seat| shard.kill(seat));
        }
        shard.submit(&own_transfer(number), [0]);
        shard.wait(Duration::from_millis(20));
    }
    shard.wait(Duration::from_secs(1));
    assert_eq!((shard.settlements.len(), shard.status(1).view_changes), (400, 0));
}
