//! R7: all disks of a shard are put back under load, which is beyond any seed's budget. Every invariant holds even so.

use super::story::{fair_weather, play};
use crate::sim::checks::Seen;
use crate::sim::mix::{Mix, ms};
use crate::sim::world::World;
use crate::workload::Lie;
use protocol::{QUORUM, SEATS, ShardId};

/// The power fails, and each machine comes back on its copy. The disk that it had becomes the copy.
fn swap_disks(world: &mut World) {
    let seats = Vec::from_iter((0..SEATS).map(|seat| world.seat(seat)));
    world.checks.observe(Seen::Struck(ShardId(0)));
    world.checks.observe(Seen::ShardRestored(ShardId(0)));
    for &index in &seats {
        world.stop(index, false);
        let machine = &mut world.machines[index];
        let (disk, acquaintances) = machine.backup.take().unwrap();
        machine.back_up();
        (machine.disk, machine.acquaintances) = (disk, acquaintances);
        machine.disk.revive();
        world.checks.observe(Seen::DiskHarmed(&machine.who));
    }
    seats.into_iter().for_each(|index| world.start(index));
}

fn restore_and_undo(world: &mut World) {
    world.agenda.after(ms(1000), |world| {
        for index in Vec::from_iter((0..SEATS).map(|seat| world.seat(seat))) {
            world.machines[index].back_up();
        }
    });
    world.agenda.after(ms(3000), swap_disks);
    world.agenda.after(ms(16_000), |world| {
        let says_so =
            |&seat: &usize| world.machines[world.seat(seat)].validator().unwrap().status().floor.is_rolled_back;
        assert!((0..SEATS).filter(says_so).count() >= QUORUM);
        swap_disks(world);
    });
}

#[test]
fn a_restored_shard_forks_nothing_and_goes_on_with_its_newest_disks() {
    let honest = fair_weather(2, ms(18_000));
    let beside = |lie| Mix::with_liars(honest.clone(), 1, &[2, 3], lie);
    for mix in [beside(Lie::StaleRead), beside(Lie::Slander), honest.clone()] {
        play(&mix, 2, restore_and_undo).for_each(|run| assert_eq!(run.violation, None));
    }
}
