//! G2: when a move settles. The bench confirms every handover at once, and a flush only when the test says.

use crate::bench::{A, B, Bench};
use protocol::*;

const C: ShardId = ShardId(2);

fn move_run(bench: &mut Bench, first: usize, len: u16, to: ShardId) {
    bench.command(Action::MoveRun { run: Run { first: Bucket::new(first), len }, to });
    bench.run(1, |_, _, _| ());
}

/// These shards confirm the latest round. Returns the buckets that settle because of it.
fn flush(bench: &mut Bench, shards: &[ShardId]) -> Vec<usize> {
    let round_of = |(_, order): &(ShardId, Order)| if let Order::Flush { round } = order { Some(*round) } else { None };
    let round = bench.orders.iter().filter_map(round_of).max().unwrap();
    for &shard in shards {
        bench
            .state
            .confirm(shard, &Confirmation::Flushed { round, height: Height(round), history: Default::default() });
    }
    bench.run(1, |_, _, _| ());
    std::mem::take(&mut bench.settled).into_iter().flat_map(Run::buckets).map(Bucket::index).collect()
}

#[test]
fn a_bucket_settles_after_two_whole_rounds_in_which_it_did_not_move() {
    let mut bench = Bench::new(3, |_| ());
    move_run(&mut bench, 0, 4, B);
    assert_eq!(flush(&mut bench, &[A, B, C]), [0; 0]);
    move_run(&mut bench, 1, 2, C);
    assert_eq!(flush(&mut bench, &[A, B]), [0; 0]);
    assert_eq!(flush(&mut bench, &[C]), [0, 3]);
    assert_eq!(flush(&mut bench, &[A, B, C]), [0; 0]);
    assert_eq!(flush(&mut bench, &[A, B, C]), [1, 2]);
    assert!(bench.state.has_settled() && bench.state.awaited_flushes().is_empty());
}

#[test]
fn an_empty_shard_is_awaited_until_its_buckets_have_settled_and_gets_none_while_it_has_missed_a_round() {
    let mut bench = Bench::new(3, |_| ());
    bench.command(Action::Drain { shard: C });
    bench.run(1, |_, _, _| ());
    flush(&mut bench, &[A, B]);
    assert_eq!((bench.share(C), bench.state.awaited_flushes()), (0, vec![C]));
    (0..3).for_each(|_| _ = flush(&mut bench, &[A, B, C]));

    move_run(&mut bench, 0, 1, B);
    assert_eq!([(); 2].map(|()| flush(&mut bench, &[A, B])), [vec![], vec![0]]);
    bench.command(Action::Refill { shard: C });
    bench.run(3, |_, _, _| ());
    assert_eq!(bench.share(C), 0, "its directory may still route bucket 0 to its old owner");
    flush(&mut bench, &[C]);
    assert!(bench.share(C) > 0);
}
