//! L4, G2: moves and credits over links that are slow, and lose nothing.

use super::story::fair_weather;
use crate::sim::cast::Cast;
use crate::sim::mix::{Mix, ms};
use crate::sim::network::{Effect, Obstacle, Parties};
use crate::sim::riders::Wish;
use crate::sim::world::World;
use crate::sim::{Detail, Mark};
use protocol::{Action, Amount, DEFAULT_LIFETIME, Moment, ShardId, Transfer, fixtures};
use std::rc::Rc;
use std::time::Duration;

const OLD: ShardId = ShardId(0);
const NEW: ShardId = ShardId(1);

impl World {
    fn machines_of(&self, shard: ShardId) -> Vec<usize> {
        self.members(shard).map(|it| it.who.machine).collect()
    }

    fn narrow_to_new_owner(&mut self, from: Vec<usize>, kbit_per_s: u64) {
        let (from, to) = (Parties::machines(from), Parties::machines(self.machines_of(NEW)));
        let effect = Effect::Narrow(Duration::from_nanos(8_000_000 / kbit_per_s));
        self.network.obstruct(Obstacle { from, to, class: None, effect, until: Moment::NEVER }, self.now());
    }
}

/// It has three steps of 100 KB. No leader may be deposed.
fn assert_move_ends_within(limit: Duration, arrange: fn(&mut World)) {
    let mix = Mix { between_taps: ms(2_000), ..fair_weather(2, limit * 2) };
    let accounts = (0..40_000).map(|number| (fixtures::wallet(number), Amount(10_000))).collect();
    let cast = Rc::new(Cast::with_accounts(2, &mix.government, accounts, false));
    let (mut world, start) = (World::with_cast(mix, cast, Detail::Silent), ms(6_000));
    world.agenda.after(start, move |world| {
        world.checks.marks.reached.clear();
        arrange(world);
        world.command(Action::Move { from: OLD, to: Some(NEW), buckets: 3 * 1024 });
    });
    (0..world.machines.len()).for_each(|machine| world.start(machine));
    while world.now() < Moment(0) + start + limit {
        let event = world.agenda.next().unwrap();
        world.step(event);
    }
    let is_deposed = world.checks.marks.reached.contains(&Mark::ViewChange);
    assert_eq!(
        (world.directory().placement.count_of(OLD), is_deposed, world.checks.violation),
        (5 * 1024, false, None)
    );
}

#[test]
fn a_move_over_a_slow_link_between_two_shards_ends() {
    assert_move_ends_within(ms(90_000), |world| world.narrow_to_new_owner(world.machines_of(OLD), 400));
}

#[test]
fn so_does_one_whose_every_step_takes_that_link_four_seconds() {
    assert_move_ends_within(ms(90_000), |world| world.narrow_to_new_owner(world.machines_of(OLD), 200));
}

/// Six seconds bring 6,000 credits, whose bytes take that link 22 s.
#[test]
fn a_backlog_of_credits_crosses_a_slow_link() {
    let mix = Mix { between_taps: ms(10_000), ..fair_weather(2, ms(200_000)) };
    let accounts = (0..10_000).map(|number| (fixtures::wallet(number), Amount(1_000_000))).collect();
    let cast = Rc::new(Cast::with_accounts(2, &mix.government, accounts, false));
    let mut world = World::with_cast(mix, cast, Detail::Silent);
    world.narrow_to_new_owner(world.machines_of(OLD), 200);
    let cast = world.cast.clone();
    let [payers, payees] = [OLD, NEW].map(|shard| {
        Vec::from_iter((0..10_000).filter(|&it| cast.genesis.directory.shard_of(&cast.address(it)) == shard))
    });
    for (number, &payer) in (0..6_000).zip(payers.iter().cycle()) {
        let (cast, payee) = (cast.clone(), cast.address(payees[0]));
        world.agenda.after(ms(2_000 + number), move |world| {
            let (network, expiry) = (cast.genesis.network, world.time() + DEFAULT_LIFETIME);
            let model = fixtures::transfer(0, 0, 1, number).transfer;
            let transfer = Transfer { network, payer: cast.address(payer), payee, expiry, ..model };
            world.begin_errand(payer, Wish::Pay(Box::new(transfer.sign(&cast.accounts[payer].0))));
        });
    }
    (0..world.machines.len()).for_each(|machine| world.start(machine));
    let backlogs = [9_000, 70_000].map(|until| {
        while world.now() < Moment(0) + ms(until) {
            let event = world.agenda.next().unwrap();
            world.step(event);
        }
        world.members(OLD).next().unwrap().validator().unwrap().chain().unacknowledged(NEW).count()
    });
    assert_eq!(world.checks.violation, None);
    assert!(backlogs[0] > 2_000, "{backlogs:?}");
    assert!(backlogs[1] < 10, "{} credits are still unacknowledged", backlogs[1]);
}

fn narrow_each_uplink(world: &mut World, kbit_per_s: u64) {
    world.machines_of(NEW).into_iter().for_each(|machine| world.narrow_to_new_owner(vec![machine], kbit_per_s));
}

#[test]
fn a_move_into_a_shard_with_slow_links_deposes_no_leader() {
    assert_move_ends_within(ms(12_000), |world| narrow_each_uplink(world, 20_000));
}

#[test]
fn nor_does_it_if_six_copies_of_one_parcel_use_up_the_leaders_margin() {
    assert_move_ends_within(ms(12_000), |world| narrow_each_uplink(world, 8_000));
}
