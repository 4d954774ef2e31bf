use super::*;
use protocol::wire::CONNECTION_BITS;
use protocol::{AlreadyChecked, fixtures};

fn sole(client: ClientId) -> Origin {
    Origin { client, caller: Default::default() }
}

/// What a connection has sent stays when it closes, so the limit on a key's connections does not bound its queues.
#[test]
fn ever_new_connections_of_one_key_take_neither_all_places_nor_all_turns() {
    let (mut pool, mut fare) = (Mempool::new(5000, 10_000), fixtures::transfer(0, 0, 1, 0));
    let mut offer = |key: u64, connection: u64, number: u64| {
        fare.transfer.payer.0.0[..8].copy_from_slice(&number.to_le_bytes());
        let (client, id) = (ClientId(key << CONNECTION_BITS | connection), fare.transfer.id());
        pool.submit(sole(client), id, fare.clone().into(), true, Moment(1_000_000)).ok().map(|()| id)
    };
    let stolen = (0..70_000).filter_map(|number| offer(1, number / 2, number)).count();
    let honest: BTreeSet<_> = (70_000..70_500).filter_map(|number| offer(2, 35_000, number)).collect();
    assert!(stolen > CAPACITY / 2);
    assert_eq!(honest.len(), 500);

    let taken = pool.take(1000, &AlreadyChecked, Moment(1_000_000)).good;
    assert_eq!(taken.iter().filter(|(id, _)| honest.contains(id)).count(), 500);
}

/// Offers fares of one connection, each under an id of its own, and returns those that got in.
fn offer(pool: &mut Mempool, key: u64, connection: u64, payers: impl Iterator<Item = u64>, funded: bool) -> Ids {
    let (client, mut fare) = (ClientId(key << CONNECTION_BITS | connection), fixtures::transfer(0, 0, 1, 0));
    let offer = |payer: u64| {
        fare.transfer.payer.0.0[..8].copy_from_slice(&payer.to_le_bytes());
        fare.transfer.amount = protocol::Amount(pool.len() as u64 + 1);
        let id = fare.transfer.id();
        pool.submit(sole(client), id, fare.clone().into(), funded, Moment(1_000_000)).ok().map(|()| id)
    };
    payers.filter_map(offer).collect()
}

type Ids = BTreeSet<TransferId>;

fn taken_of(ids: &Ids, pool: &mut Mempool, most: usize) -> usize {
    pool.take(most, &AlreadyChecked, Moment(3_000_000)).good.iter().filter(|(id, _)| ids.contains(id)).count()
}

#[test]
fn busy_payers_and_those_who_cannot_pay_wait_for_no_riders_of_another_key() {
    for funded in [true, false] {
        let mut pool = Mempool::new(5000, 10_000);
        offer(&mut pool, 1, 0, 1..5000, true);
        let honest = offer(&mut pool, 2, 1, std::iter::repeat_n(0, 100), funded);
        assert_eq!(taken_of(&honest, &mut pool, 200), 100);
    }
}

#[test]
fn the_busy_payers_of_one_key_take_neither_all_places_nor_all_turns_of_anothers() {
    let mut pool = Mempool::new(5000, 10_000);
    let stolen = offer(&mut pool, 1, 0, (0..30_000).map(|number| 1 + number / 50), true);
    assert!(stolen.len() > CAPACITY / 3);
    let honest = offer(&mut pool, 2, 1, std::iter::repeat_n(0, 500), true);
    assert_eq!(honest.len(), 500);
    assert_eq!(taken_of(&honest, &mut pool, 1000), 500);
}

#[test]
fn a_busy_payer_goes_after_the_riders_of_its_own_key() {
    let mut pool = Mempool::new(5000, 10_000);
    let busy = offer(&mut pool, 1, 0, std::iter::repeat_n(0, 100), true);
    offer(&mut pool, 1, 1, 1..=100, true);
    assert_eq!(taken_of(&busy, &mut pool, 101), 1);
}

/// If they have expired they leave the hold open, so it can be done for ever.
#[test]
fn ever_new_keys_that_close_one_overdue_hold_take_one_riders_turn() {
    let (mut pool, close) = (Mempool::new(5000, 10_000), AccountAction::Close(TransferId([7; 32])));
    for stranger in 1..=200 {
        let operation = fixtures::operation(fixtures::address(0), fixtures::address(stranger).0, close.clone(), 0);
        let (id, signed) = (operation.id(), operation.sign(&fixtures::wallet(stranger)));
        pool.submit(sole(ClientId(0)), id, signed.into(), true, Moment(1_000_000)).unwrap();
    }
    let honest = offer(&mut pool, 0, 0, 0..100, true);
    assert_eq!(taken_of(&honest, &mut pool, 101), 100);
}

#[test]
fn one_caller_of_a_connection_takes_neither_all_places_nor_all_turns() {
    let (mut pool, mut fare) = (Mempool::new(5000, 10_000), fixtures::transfer(0, 0, 1, 0));
    pool.begin_view(true);
    let mut offer = |caller: u32, payer: u64| {
        fare.transfer.payer.0.0[..8].copy_from_slice(&payer.to_le_bytes());
        let (from, id) = (Origin { client: ClientId(0), caller: protocol::wire::CallerId(caller) }, fare.transfer.id());
        pool.submit(from, id, fare.clone().into(), true, Moment(1_000_000)).ok().map(|()| id)
    };
    assert_eq!((0..12_000).filter_map(|payer| offer(1, payer)).count(), 10_000);
    let ordinary: Ids = (12_000..12_100).filter_map(|payer| offer(2, payer)).collect();
    assert_eq!(taken_of(&ordinary, &mut pool, 200), 100);
}

/// For 5 s, one payer offers 6,000 a second over twelve connections. Returns how many of them the last second serves.
fn served_of_a_busy_payer(riders_per_s: u64, wait_for_a_processor: Duration) -> usize {
    let (mut pool, mut fare, mut served) = (Mempool::new(10_000, 30_000), fixtures::transfer(0, 0, 1, 0), 0);
    for millisecond in 0..5_000 {
        let now = Moment(1_000_000 + 1_000 * millisecond);
        let rider = (millisecond % (1_000 / riders_per_s) == 0).then_some(1 + millisecond);
        for (nth, payer) in (6 * millisecond..).zip([0; 6].into_iter().chain(rider)) {
            fare.transfer.payer.0.0[..8].copy_from_slice(&payer.to_le_bytes());
            fare.transfer.amount = protocol::Amount(1 + nth);
            let taken = pool.submit(sole(ClientId(nth % 12)), fare.transfer.id(), fare.clone().into(), true, now);
            assert!(taken.is_ok() || payer == 0);
        }
        if millisecond % 25 == 0 {
            pool.crowding.queued(wait_for_a_processor, now);
            for (id, signed) in pool.take(10_000, &AlreadyChecked, now).good {
                served += usize::from(millisecond >= 4_000 && signed.account().0.0[..8] == [0; 8]);
                pool.remove(&id);
            }
        }
    }
    served
}

#[test]
fn a_busy_payer_gets_the_least_rate_in_all_while_riders_wait_for_processors() {
    let (idle, full) = (Duration::from_micros(100), Duration::from_millis(1));
    assert!((600..=650).contains(&served_of_a_busy_payer(500, full)));
    assert_eq!([served_of_a_busy_payer(500, idle), served_of_a_busy_payer(20, full)], [6_000; 2]);
}
