//! L1: receipts that a session puts together from the validators' own ballots.

use crate::forge::*;
use crate::stage::Stage;
use protocol::fixtures::validator_key;
use protocol::wire::Reply;
use protocol::*;
use ridgeline_client::*;

fn proposed(block: &Settled) -> Reply {
    Reply::Proposed { header: Box::new(block.header.clone()), settlements: block.settlements.clone() }
}

fn ballot(seat: usize, statement: Statement) -> SignedStatement {
    statement.sign(&committee_in(0).scope, &validator_key(A, Seat::new(seat)))
}

fn cast(stage: &mut Stage, statement: Statement, seats: impl IntoIterator<Item = usize>) {
    seats.into_iter().for_each(|seat| stage.reply(A, seat, Reply::Ballot(ballot(seat, statement))));
}

fn waiting() -> (Stage, OpId, Settled) {
    let mut stage = Stage::new();
    let op = stage.pay(&fare(0));
    (stage, op, Settled::paying(&[fare(0), fare(1)]))
}

#[test]
fn all_seven_learn_one_name_and_a_new_link_learns_it_again() {
    let (mut stage, ..) = waiting();
    stage.pay(&fare(1));
    stage.session.handle_link_up(validator_key(A, Seat::new(3)).public(), stage.now());
    stage.wait_ms(1);
    let (seats, names): (Vec<_>, Vec<_>) = stage.subscriptions.iter().copied().unzip();
    assert_eq!(seats, [0, 1, 2, 3, 4, 5, 6, 3]);
    assert!(names.iter().all(|&name| name == names[0]));

    let mut stage = Stage::with(Options { direct_ballots: false, ..Options::default() });
    stage.pay(&fare(0));
    assert_eq!(stage.subscriptions, []);
}

#[test]
fn seven_votes_or_five_commits_make_the_very_receipt_that_the_leader_would_send() {
    for (kind, needed, proofs_first) in [(Kind::Vote, 7, true), (Kind::Vote, 7, false), (Kind::Commit, 5, true)] {
        let (mut stage, op, block) = waiting();
        let mut replies: Vec<_> =
            (0..needed).map(|seat| (seat, Reply::Ballot(ballot(seat, statement(kind, 0, &block.header))))).collect();
        replies.insert(if proofs_first { 0 } else { needed }, (0, proposed(&block)));
        for (seat, reply) in replies {
            assert_eq!(stage.done(op), None);
            stage.reply(A, seat, reply);
        }

        let (mut other, whole, _) = waiting();
        other.reply(A, 0, block.signed(kind, 0, 0..needed));
        assert_eq!((stage.payment(op), stage.payment(op).word()), (other.payment(whole), "paid"));
        assert_eq!(stage.session.counters().certificates_verified, 1);
    }
}

#[test]
fn ballots_that_are_no_final_certificate_together_make_no_receipt() {
    let (mut stage, op, block) = waiting();
    stage.reply(A, 0, proposed(&block));
    cast(&mut stage, statement(Kind::Vote, 0, &block.header), 0..6);
    cast(&mut stage, statement(Kind::Vote, 1, &block.header), [6]);
    cast(&mut stage, statement(Kind::Commit, 0, &block.header), 0..4);
    cast(&mut stage, statement(Kind::Commit, 1, &block.header), 4..7);
    cast(&mut stage, statement(Kind::Open, 0, &block.header), 0..7);
    cast(&mut stage, statement(Kind::Propose, 0, &block.header), 0..7);
    // A seat can pass on no other's ballot.
    stage.reply(A, 5, Reply::Ballot(ballot(6, statement(Kind::Vote, 0, &block.header))));
    assert_eq!(stage.done(op), None);
}

#[test]
fn a_false_signature_silences_its_own_seat_and_not_the_sender_of_the_proofs() {
    let mut stage = Stage::new();
    for number in 0..30 {
        let op = stage.pay(&fare(number));
        let block = Settled::new(header(A, 5 + number), &[fare(number)], |_| Outcome::Declined);
        let commit = statement(Kind::Commit, 0, &block.header);
        stage.reply(A, 0, proposed(&block));
        stage.reply(A, 6, Reply::Ballot(ballot(5, commit)));
        cast(&mut stage, commit, 0..4);
        assert_eq!(stage.done(op), None);
        cast(&mut stage, commit, [4]);
        assert_eq!(stage.payment(op).word(), "declined");
    }
    assert!((1..20).contains(&stage.session.counters().bad_replies), "{:?}", stage.session.counters());
}

#[test]
fn false_proofs_under_true_ballots_end_nothing_and_keep_no_true_ones_out() {
    let (mut stage, op, block) = waiting();
    let mut forged = block.clone();
    forged.settlements[0].0.outcome = Outcome::Declined;
    stage.reply(A, 1, proposed(&forged));
    cast(&mut stage, statement(Kind::Vote, 0, &block.header), 0..7);
    assert_eq!((stage.done(op), stage.session.counters().bad_replies), (None, 1));
    stage.reply(A, 0, proposed(&block));
    assert_eq!(stage.payment(op).word(), "paid");
}

#[test]
fn a_flood_of_ballots_crowds_out_only_those_of_its_own_seat() {
    let (mut stage, op, block) = waiting();
    let commit = statement(Kind::Commit, 0, &block.header);
    stage.reply(A, 0, proposed(&block));
    cast(&mut stage, commit, [0, 1, 2, 6]);
    (1..=BallotBox::MAX_PER_SEAT as u64)
        .for_each(|view| cast(&mut stage, Statement { view: View(view), ..commit }, [6]));
    cast(&mut stage, commit, [3]);
    assert_eq!(stage.done(op), None);
    cast(&mut stage, commit, [4]);
    assert_eq!(stage.payment(op).word(), "paid");
}

#[test]
fn a_seat_is_granted_a_megabyte_of_proofs_and_headers_in_all() {
    let bloats: [fn(&mut Settled); 2] = [
        |block| block.header.dependencies = vec![(A, Height(1)); 70_000],
        |block| {
            let copies = 700_000 / codec::encoded_len(&block.settlements[0]);
            block.settlements = vec![block.settlements[0].clone(); copies];
        },
    ];
    for bloat in bloats {
        let (mut stage, older, _) = waiting();
        let newer = stage.pay(&fare(1));
        let mut blocks = [0, 1].map(|it| Settled::new(header(A, 5 + it), &[fare(it)], |_| Outcome::Declined));
        blocks.iter_mut().for_each(bloat);
        blocks.iter().for_each(|block| stage.reply(A, 0, proposed(block)));
        blocks.iter().for_each(|block| cast(&mut stage, statement(Kind::Vote, 0, &block.header), 0..7));
        assert_eq!((stage.done(older).is_some(), stage.done(newer).is_some()), (false, true));
    }
}

/// Each ballot for that block would otherwise cost a search through all of them.
#[test]
fn proofs_that_nobody_awaits_are_looked_through_once() {
    let (mut stage, _, _) = waiting();
    let block = Settled::paying(&[fare(1)]);
    stage.reply(A, 0, proposed(&block));
    let late = stage.pay(&fare(1));
    cast(&mut stage, statement(Kind::Vote, 0, &block.header), 0..7);
    assert_eq!(stage.done(late), None, "they were kept");
}

#[test]
fn a_gateway_with_few_of_a_shards_fares_subscribes_only_while_receipts_are_slow() {
    let (mut stage, mut number) = (Stage::with(Options::of_gateway()), 0);
    let mut is_subscribed = [false; SEATS];
    let names_after = [30, 100, 30].map(|wait_ms| {
        for _ in 0..30 {
            number += 1;
            stage.pay(&fare(number));
            stage.wait_ms(wait_ms);
            stage.reply(A, 0, Settled::new(header(A, 10 * number), &[fare(number)], |_| Outcome::Declined).fast());
        }
        // A subscriber also tells its wait when that has changed.
        let told = stage.subscriptions.drain(..).map(|(seat, name)| (seat, name != wire::NO_NAME));
        let news = told.filter(|&(seat, is_on)| !(std::mem::replace(&mut is_subscribed[seat], is_on) && is_on));
        Vec::from_iter(news.map(|(_, is_on)| is_on))
    });
    assert_eq!(names_after, [vec![], vec![true; SEATS], vec![false; SEATS]]);
}

#[test]
fn a_subscriber_tells_a_new_wait_at_most_once_a_second_and_stays_the_same_one() {
    let mut stage = Stage::new();
    for number in 1..=100 {
        stage.pay(&fare(number));
        stage.wait_ms(50);
        stage.reply(A, 0, Settled::new(header(A, 10 * number), &[fare(number)], |_| Outcome::Declined).fast());
    }
    let of_first_seat = stage.subscriptions.iter().filter(|(seat, _)| *seat == 0);
    let told = Vec::from_iter(of_first_seat.map(|&(_, name)| wire::Subscriber { access_key: 0, name }));
    assert!(told.len() <= 3 && told.iter().all(|it| it.identity() == told[0].identity()), "{told:?}");
    assert!((46..=50).contains(&told.last().unwrap().wait().as_millis()), "{told:?}");
}
