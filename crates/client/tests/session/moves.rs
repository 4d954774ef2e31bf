//! G2 and Q3 against liars: hints that mislead, and answers from before a retired shard's credits had landed.

use crate::forge::*;
use crate::stage::Stage;
use protocol::wire::{Refusal, Reply, Request};
use protocol::*;
use ridgeline_client::{Checkpoint, Operation, Payment, Question, ReadToken};

fn pays_to(stage: &mut Stage, shard: ShardId) -> Vec<usize> {
    let pays = stage.sent().into_iter().filter(|sent| sent.shard == shard && matches!(sent.request, Request::Pay(_)));
    pays.map(|sent| sent.seat).collect()
}

#[test]
fn a_copy_follows_the_hint_and_the_fare_stays_where_the_directory_puts_it() {
    let mut stage = Stage::new();
    stage.connect(C);
    let op = stage.pay(&fare(0));
    stage.sent();
    stage.refuse_fare(0, &fare(0), Refusal::Moved(C));
    let mut asked: Vec<_> = stage.sent().into_iter().filter(|it| matches!(it.request, Request::Pay(_))).collect();
    assert_eq!(asked.extract_if(.., |sent| sent.shard == C).count(), 1);
    assert_eq!(asked.len(), 6, "the followers hold a lying leader to it");

    stage.reply(C, 0, Reply::NotTaken { id: fare(0).transfer.id(), why: Refusal::Moved(A) });
    stage.wait_ms(10);
    assert_eq!(pays_to(&mut stage, C), [0], "the bucket may have arrived by now");
    stage.reply(A, 3, Settled::paying(&[fare(0)]).fast());
    assert!(matches!(stage.payment(op), Payment::Paid(_)));
    stage.wait_ms(5_000);
    assert_eq!(pays_to(&mut stage, C), [0; 0]);
}

#[test]
fn a_read_follows_a_hint_only_from_three() {
    let (mut stage, account) = (Stage::new(), account_in(B));
    stage.connect(C);
    let op = stage.read(account, &ReadToken::default());
    for seat in 0..WEAK_QUORUM {
        let read = stage.sent().into_iter().find(|sent| matches!(sent.request, Request::Read { .. })).unwrap();
        assert_eq!((read.shard, read.seat), (B, seat));
        stage.reply(B, seat, Reply::Refused { ticket: read.ticket(), why: Refusal::Moved(C) });
    }
    stage.answer(&State::of(C, 9).settled(account, 7, 2));
    assert_eq!(stage.result(op).balance(), Amount(7));
}

#[test]
fn an_answer_that_still_lists_a_retired_owner_is_refused() {
    let (mut stage, account, mut token) = (Stage::new(), account_in(B), ReadToken::default());
    let moved = directory_moving(account, C, 2);
    let mut retired = moved.clone();
    retired.apply(&Change::Retire(B, HistoryRoot::default()));

    let paid = stage.pay(&fare(0));
    stage.sent();
    let mut settled = Settled::paying(&[fare(0)]);
    settled.header.directory_version = moved.version;
    stage.reply(A, 0, settled.fast());
    token.observe_receipt(stage.payment(paid).receipt().unwrap());
    stage.show_directory(&retired, &retired);

    let op = stage.read(account, &token);
    stage.answer(&State::of(C, 9).knowing(&moved).inheriting(account, 0, &[B, C]));
    assert_eq!(stage.done(op), None, "the credit was still on its way through B");
    stage.answer(&State::of(C, 20).knowing(&retired).settled(account, 250, 2));
    assert_eq!(stage.result(op).balance(), Amount(250));
}

#[test]
fn the_keys_of_a_shard_that_is_known_to_have_retired_prove_no_fare_and_no_directory() {
    let mut stage = Stage::new();
    let mut directory = genesis().directory;
    directory.apply(&Change::Retire(C, HistoryRoot { height: Height(70), root: Hash([7; 32]) }));
    let op = stage.pay(&fare(0));
    stage.refuse_fare(0, &fare(0), Refusal::Moved(B));
    stage.show_directory(&directory, &directory);

    // A question, such as an archive asks, opens the links to the retired shard again.
    stage.start(Operation::Ask(C, Seat::new(0), Question::Status));
    let route = CreditRoute { shard: B, position: Some(0), generation: Generation(1) };
    stage.reply(C, 0, Settled::new(header(C, 5), &[fare(0)], |_| Outcome::Paid(route)).fast());
    assert_eq!((stage.done(op), stage.session.counters().bad_replies), (None, 1));
    let revived = Directory { version: 99, ..genesis().directory };
    let proof = State::of(C, 5).knowing(&revived).reading();
    let checkpoint = Checkpoint { introductions: Vec::new(), directory: Some((revived, proof)), copy: None };
    assert_eq!(stage.session.restore(checkpoint, stage.now().moment), Err(Invalid::RetiredKeys(C)));
    stage.reply(A, 0, Settled::paying(&[fare(0)]).fast());
    assert!(matches!(stage.payment(op), Payment::Paid(_)));
}
