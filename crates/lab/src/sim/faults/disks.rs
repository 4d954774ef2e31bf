//! Faults of disks. Those that take away synced data stay within the budget of R4.

use super::Taint;
use super::processes::{cut_power, restart_later};
use crate::sim::checks::Seen;
use crate::sim::machine::Role;
use crate::sim::mix::{ms, pick, span};
use crate::sim::network::{Effect, Obstacle, Parties};
use crate::sim::world::World;
use node::Bookmark;
use protocol::{FAULTS, QUORUM};
use std::collections::BTreeSet;
use std::time::Duration;
use store::{Disk, DiskFile, MemoryDisk, PAGE_BYTES, Page};
use validator::Input;

/// Stops the machine, and says whether its disk may be harmed.
pub fn take_out(world: &mut World, victim: usize, what: &str) -> bool {
    take_out_within(world, victim, what, FAULTS)
}

fn take_out_within(world: &mut World, victim: usize, what: &str, most: usize) -> bool {
    let may = world.has_room_for(victim, most);
    if may {
        world.tell_of(&[victim], format_args!("{what}"));
        let has_power = world.rng.bool();
        world.stop(victim, has_power);
        world.machines[victim].taint = Taint::Harmed;
        world.checks.observe(Seen::DiskHarmed(&world.machines[victim].who));
        restart_later(world, victim);
    }
    may
}

pub fn lose(world: &mut World, victim: usize) {
    if take_out(world, victim, "loses its disk") {
        let machine = &mut world.machines[victim];
        machine.disk = MemoryDisk::default();
        machine.has_opening &= world.rng.bool();
        if machine.is_whole_folder_hit() {
            machine.acquaintances = Default::default();
        }
    }
}

/// Keeps a copy now, and again from time to time.
pub fn back_up(world: &mut World, victim: usize) {
    if world.mix.faults.iter().any(|fault| fault.name == "roll_back") {
        world.machines[victim].back_up();
        let pause = span(&mut world.rng, world.mix.storm / 20, world.mix.storm);
        world.later_in_storm(pause, move |world| back_up(world, victim));
    }
}

/// Nobody tells the validator that its disk is a backup.
pub fn roll_back(world: &mut World, victim: usize) {
    if !world.mix.has_many_old_disks {
        return roll_back_within(world, victim, FAULTS);
    }
    // Two hear nothing for a while. Then some others forget that while, and the rest are cut off in their turn.
    let mut members = world.with_others(victim, usize::MAX);
    let unaware = members.split_off(members.len().saturating_sub(2).max(1));
    let aware = members.split_off(world.rng.usize(1..=members.len().min(QUORUM - 1)));
    let (first, second) = (world.a_while(), world.a_while() * 3);
    cut_off(world, unaware, first);
    members.iter().for_each(|&it| world.machines[it].back_up());
    world.later_in_storm(first, move |world| {
        members.into_iter().for_each(|victim| roll_back_within(world, victim, QUORUM - 1));
        let honest = aware.into_iter().filter(|&it| world.machines[it].who.role == Role::Honest).collect();
        cut_off(world, honest, second);
    });
}

fn cut_off(world: &mut World, victims: Vec<usize>, length: Duration) {
    world.tell_of(&victims, format_args!("cut off for {length:?}"));
    let (now, ours, effect) = (world.now(), Parties::machines(victims), Effect::Lose { percent: 100 });
    for (from, to) in [(ours, Parties::ALL), (Parties::ALL, ours)] {
        world.network.obstruct(Obstacle { from, to, class: None, effect, until: now + length }, now);
    }
}

fn roll_back_within(world: &mut World, victim: usize, most: usize) {
    if world.machines[victim].is_in_service() && take_out_within(world, victim, "gets an old disk", most) {
        let machine = &mut world.machines[victim];
        let (disk, acquaintances) = machine.backup.as_ref().expect("backups begin with the storm");
        machine.disk = disk.copy();
        if machine.is_whole_folder_hit() {
            machine.acquaintances = acquaintances.clone();
        }
        machine.disk.revive();
        world.checks.observe(Seen::DiskRolledBack(&machine.who));
    }
}

/// R10: it moves to another host, rejoins there, and falls back to the folder and the bookmark that it left.
pub fn fall_back(world: &mut World, victim: usize) {
    let is_active = world.machines[victim].validator().is_some_and(|it| it.replica().is_active());
    if !is_active || !world.mix.has_reboots || world.is_faulty(&world.machines[victim]) {
        return;
    }
    // A start shows what is on the disk.
    world.stop(victim, true);
    world.start(victim);
    let voting = world.machines[victim].validator().map(|it| it.replica().voting());
    if voting.is_none_or(|it| !it.is_cleared() || it.owes_rejoin()) {
        return;
    }
    world.tell_of(&[victim], format_args!("moves to another host"));
    world.stop(victim, true);
    let machine = &mut world.machines[victim];
    let left = (machine.disk.copy(), std::mem::take(&mut machine.bookmark));
    world.start(victim);
    fall_back_once_rejoined(world, victim, left);
}

/// After a muster only its peers' memory would tell, and the storm erases that.
fn fall_back_once_rejoined(world: &mut World, victim: usize, left: (MemoryDisk, Bookmark)) {
    let voting = world.machines[victim].validator().map(|it| it.replica().voting());
    let Some(voting) = voting.filter(|it| !it.owes_rejoin()) else { return };
    if !voting.is_cleared() {
        return world.later_in_storm(ms(1), move |world| fall_back_once_rejoined(world, victim, left));
    }
    let stay = world.a_while();
    world.later_in_storm(stay, move |world| {
        if world.machines[victim].is_in_service() && take_out(world, victim, "falls back to its old host") {
            let machine = &mut world.machines[victim];
            (machine.disk, machine.bookmark) = left;
            machine.disk.revive();
        }
    });
}

/// Flips a bit of a page that is in use, or removes a whole file.
pub fn corrupt(world: &mut World, victim: usize) {
    if take_out(world, victim, "its disk is damaged") {
        damage(world, victim);
    }
}

/// The pages that have had a bit flipped, as that left them. They may outlast their disk's taint, which a rejoin ends.
#[derive(Default)]
pub struct Flipped(Vec<(String, u64, Option<[u8; PAGE_BYTES]>)>);

impl Flipped {
    fn note(&mut self, disk: &MemoryDisk, name: String, at: u64) {
        let page = page_of(disk, &name, at);
        self.0.push((name, at, page));
    }

    /// How many files of changes are still damaged so.
    pub fn changes_on(&self, disk: &MemoryDisk) -> usize {
        let still = self.0.iter().filter(|(name, at, page)| page_of(disk, name, *at) == *page);
        BTreeSet::from_iter(still.map(|(name, ..)| name).filter(|name| name.starts_with("changes-"))).len()
    }
}

fn page_of(disk: &MemoryDisk, name: &str, at: u64) -> Option<[u8; PAGE_BYTES]> {
    let mut page = [Page::ZERO];
    disk.open(name).and_then(|file| file.read(at, &mut page)).ok().map(|()| page[0].0)
}

pub fn damage(world: &mut World, victim: usize) {
    let disk = world.machines[victim].disk.clone();
    let Some(name) = world.rng.choice(disk.list().expect("listing never fails")) else { return };
    let file = disk.open(&name).expect("it was listed");
    let is_used = |&at: &u64| page_of(&disk, &name, at).is_some_and(|it| it != Page::ZERO.0);
    let used: Vec<_> = (0..file.pages().expect("it is open")).filter(is_used).collect();
    match world.rng.choice(used).filter(|_| world.rng.u8(..4) > 0) {
        Some(page) => {
            disk.flip_bit(&name, page * PAGE_BYTES as u64 * 8 + world.rng.u64(..2048));
            world.machines[victim].flipped.note(&disk, name, page);
        }
        None => drop(disk.remove(&name)),
    }
}

/// Every change fails from some point on, be it in a write, a chore, a snapshot or start-up. Then the power goes.
pub fn fail(world: &mut World, victim: usize) {
    let (changes, length) = (world.rng.u64(..12), world.a_while());
    world.tell_of(&[victim], format_args!("its disk fails after {changes} more changes, for {length:?}"));
    world.machines[victim].disk.fail_after(changes);
    world.later_in_storm(length, move |world| cut_power(world, victim));
}

pub fn slow_down(world: &mut World, victim: usize) {
    let (times, length) = (pick(&mut world.rng, &[10, 100]), world.a_while());
    slow_for(world, victim, times, length);
}

/// L3: syncs take about a second, on so many disks that every quorum has one.
pub fn crawl(world: &mut World, victim: usize) {
    let (more, length) = (pick(&mut world.rng, &[2, 2, usize::MAX]), world.a_while() + ms(4_000));
    let times = ms(1_200).div_duration_f64(world.mix.disk_sync) as u32;
    world.with_others(victim, more).into_iter().for_each(|victim| slow_for(world, victim, times, length));
}

fn slow_for(world: &mut World, victim: usize, times: u32, length: std::time::Duration) {
    world.tell_of(&[victim], format_args!("its disk is {times} times slower for {length:?}"));
    let set = move |world: &mut World, times| {
        world.machines[victim].process.iter_mut().for_each(|process| process.storage.slowness = times);
    };
    set(world, times);
    world.later_in_storm(length, move |world| set(world, 1));
}

/// N3: it refuses new transfers, and goes on voting.
pub fn fill_up(world: &mut World, victim: usize) {
    let length = world.a_while();
    world.drop_spare_changes(victim);
    world.give(victim, Input::DiskLow(true));
    world.later_in_storm(length, move |world| world.give(victim, Input::DiskLow(false)));
}
