use super::*;
use futures_util::FutureExt;

fn connect(places: &Arc<Places>, count: usize, holder: impl Fn(usize) -> Option<String>) -> Vec<Arc<Place>> {
    let connect = |number| {
        let place = places.take();
        place.show_life(holder(number).map(Holder::from));
        place
    };
    (0..count).map(connect).collect()
}

fn kept(places: &[Arc<Place>]) -> usize {
    places.iter().filter(|place| place.lost().now_or_never().is_none()).count()
}

#[test]
fn strangers_turn_out_no_gate_even_if_all_gates_share_a_token() {
    let places = Places::new(20_000);
    let gates = connect(&places, 17_000, |_| Some("gates".into()));
    let strangers = connect(&places, 40_000, |_| None);
    assert_eq!((kept(&gates), kept(&strangers)), (17_000, 3_000));
}

#[test]
fn a_stolen_token_turns_out_only_itself() {
    // 20,000 for tokens.
    let places = Places::new(22_500);
    let early = connect(&places, 5_000, |gate| Some(format!("early {gate}")));
    let stolen = connect(&places, 40_000, |_| Some("stolen".into()));
    let late = connect(&places, 5_000, |gate| Some(format!("late {gate}")));
    assert_eq!((kept(&early), kept(&stolen), kept(&late)), (5_000, 10_000, 5_000));
}

#[test]
fn few_strangers_are_heavy_and_all_places_are_given_back() {
    let places = Places::new(1 << 15);
    let (merchant, strangers) = (connect(&places, 1, |_| Some("merchant".into())), connect(&places, 5_000, |_| None));
    merchant.iter().chain(&strangers).for_each(|place| place.weigh(90_000));
    assert_eq!((kept(&merchant), kept(&strangers)), (1, MAX_HEAVY - 1));

    drop((merchant, strangers));
    assert!(lock(&places.rooms).iter().all(|room| room.taken == 0 && room.ranking.is_empty()));
}

#[test]
fn newcomers_to_a_full_gateway_replace_the_gates_that_have_been_idle_longest() {
    let places = Places::new(9_000);
    let gates = connect(&places, 8_000, |gate| Some(format!("gate {gate}")));
    gates[..100].iter().for_each(|gate| gate.show_life(None));
    let newcomers = connect(&places, 1_000, |_| None);
    newcomers.iter().enumerate().for_each(|(gate, place)| place.show_life(Some(format!("new {gate}").into())));
    let parts = [&newcomers, &gates[..100], &gates[100..1_100], &gates[1_100..]];
    assert_eq!(parts.map(kept), [1_000, 100, 0, 6_900]);
}

#[test]
fn strangers_turn_out_no_gate_of_a_full_gateway() {
    let places = Places::new(9_000);
    let gates = connect(&places, 8_000, |gate| Some(format!("gate {gate}")));
    let strangers = connect(&places, 40_000, |_| None);
    assert_eq!((kept(&gates), kept(&strangers)), (8_000, 1_000));
}

#[test]
fn a_fare_under_way_keeps_its_place_and_none_begins_on_a_lost_one() {
    for holder in [|_| None, |_| Some("gates".into()), |gate| Some(format!("gate {gate}"))] {
        let places = Places::new(900);
        let gates = connect(&places, 5_000, |_| None);
        assert!(gates[0].begin_fare(None).now_or_never().is_none());
        drop(gates);

        let riders = connect(&places, 40, holder);
        let fares = Vec::from_iter(riders.iter().map(|it| it.begin_fare(None).now_or_never().unwrap()));
        let _others = connect(&places, 5_000, |gate| holder(gate + 40));
        assert_eq!(kept(&riders), 40);
        drop(fares);
        let _more = connect(&places, 5_000, |gate| holder(gate + 5_040));
        assert_eq!(kept(&riders), 0);
    }
}

#[test]
fn fares_that_never_end_lock_no_gate_out() {
    let places = Places::new(900);
    let (early, mut held) = (connect(&places, 100, |gate| Some(format!("early {gate}"))), Vec::new());
    for holder in [Some("stolen"), None].repeat(5_000) {
        held.push(places.take());
        std::mem::forget(held.last().unwrap().begin_fare(holder.map(Holder::from)).now_or_never());
    }
    let late = connect(&places, 200, |gate| Some(format!("late {gate}")));
    assert_eq!((kept(&early), kept(&late)), (100, 200));
}
