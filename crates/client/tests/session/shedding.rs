//! M4: what a gateway's session sends to an overloaded shard, and what it refuses itself.

use crate::forge::*;
use crate::load::fares_of;
use crate::stage::Stage;
use protocol::wire::Refusal;
use protocol::*;
use ridgeline_client::*;

const SHED: Done = Done::Pay(Payment::Unknown(Unknown::Shed(A)));

/// A gateway, and a leader that makes a block every 50 ms.
struct Shard<F> {
    stage: Stage,
    fares: F,
}

/// What became of the riders of one block.
#[derive(Debug, Default)]
struct Round {
    sent: usize,
    shed: Vec<SignedTransfer>,
}

/// It has served 20 riders a block for some seconds.
fn calm_shard() -> Shard<impl Iterator<Item = SignedTransfer>> {
    let options = Options { check_signatures: false, ..Options::of_gateway() };
    let mut shard = Shard { stage: Stage::with(options), fares: fares_of(1500) };
    (0..100).for_each(|_| _ = shard.round(20, 20));
    shard
}

impl<F: Iterator<Item = SignedTransfer>> Shard<F> {
    fn round(&mut self, offered: usize, room: usize) -> Round {
        let fares = Vec::from_iter(self.fares.by_ref().take(offered));
        let (mut ops, mut block, mut sent) = (Vec::new(), Vec::new(), 0);
        for fare in &fares {
            ops.push(self.stage.pay(fare));
            for (seat, fare) in self.stage.pays() {
                sent += 1;
                if seat == 0 && block.len() < room {
                    block.push(fare);
                } else {
                    self.stage.refuse_fare(seat, &fare, Refusal::Busy);
                }
            }
        }
        self.stage.wait_ms(50);
        if !block.is_empty() {
            self.stage.reply(A, 0, Settled::paying(&block).fast());
        }
        let shed = fares.into_iter().zip(ops).filter(|(_, op)| self.stage.done(*op) == Some(&SHED));
        Round { sent, shed: shed.map(|(fare, _)| fare).collect() }
    }

    fn overload(&mut self) -> Round {
        (0..4).map(|_| self.round(400, 40)).last().unwrap()
    }
}

#[test]
fn an_overloads_excess_is_refused_at_once_and_hardly_reaches_the_shard() {
    let mut shard = calm_shard();
    let Round { sent, shed } = shard.overload();
    assert!((40..=50).contains(&sent) && shed.len() == 360, "{sent} were sent, and {} shed", shed.len());

    let after = Vec::from_iter((0..3).map(|_| shard.round(20, 40)));
    assert!(after.iter().all(|round| round.sent == 20 && round.shed.is_empty()), "{after:?}");
}

#[test]
fn riders_go_ahead_of_a_batch_and_of_resends_until_the_overload_is_over() {
    let mut shard = calm_shard();
    let resend = shard.overload().shed.remove(0);
    let (rider, batch) = (shard.fares.next().unwrap(), Vec::from_iter(fares_of(1).skip(10_000).take(3)));

    let ops = [&resend, &batch[0], &batch[1], &rider].map(|fare| shard.stage.pay(fare));
    assert_eq!(ops.map(|op| shard.stage.done(op)), [Some(&SHED), None, Some(&SHED), None]);

    shard.stage.wait_ms(300);
    let ops = [&resend, &batch[2]].map(|fare| shard.stage.pay(fare));
    assert_eq!(ops.map(|op| shard.stage.done(op)), [None, None]);
}

#[test]
fn a_leader_that_turns_to_refusing_most_or_all_riders_has_none_shed() {
    for room in [0, 2, 6] {
        let mut shard = calm_shard();
        assert!((0..15).all(|_| shard.round(20, room).shed.is_empty()), "{room}");
        assert!(shard.stage.session.counters().hedges > 0);
    }
}

#[test]
fn a_retry_of_an_open_fare_is_not_sent_and_gets_the_same_receipt() {
    let mut stage = Stage::with(Options::of_gateway());
    let ops = [(); 3].map(|()| stage.pay(&fare(0)));
    assert_eq!(stage.paid_to(), [0]);
    stage.reply(A, 0, Settled::paying(&[fare(0)]).fast());
    assert_eq!(ops.map(|op| stage.payment(op).word()), ["paid"; 3]);
}

#[test]
fn forgeries_take_no_place_from_the_riders_that_come_with_them() {
    let mut shard = Shard { stage: Stage::with(Options::of_gateway()), fares: fares_of(1500) };
    shard.overload();
    let (forged, now) = (fare(0).signature, shard.stage.now());
    let forgeries = shard.fares.by_ref().take(100).map(|it| SignedTransfer { signature: forged, ..it });
    for forgery in forgeries {
        shard.stage.session.start(Operation::Pay(forgery), std::time::Duration::from_secs(1), now);
    }
    let rider = shard.fares.next().unwrap();
    shard.stage.pay(&rider);
    assert_eq!(shard.stage.pays(), [(0, rider)]);
}
