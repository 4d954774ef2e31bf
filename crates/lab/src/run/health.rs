//! What has been done to each validator of a shard, and so whom `follower` and `faulted` mean.

use crate::workload::{Action, Disk, Lie, Targets};
use anyhow::{Context, Result};
use protocol::{SEATS, Seat};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Health {
    pub dead: bool,
    /// Dead, and beyond any remedy.
    pub destroyed: bool,
    pub paused: bool,
    /// Isolated, split or gagged.
    pub cut: bool,
    pub delayed: bool,
    pub has_wrong_clock: bool,
    pub has_slow_disk: bool,
    pub throttled: bool,
    pub lie: Option<Lie>,
    /// Its disk was saved, and it has not been restarted since.
    pub saved: bool,
}

impl Health {
    pub fn is_faulted(&self) -> bool {
        self.dead || REMEDIES.iter().any(|&remedy| self.is_restored_by(remedy) == Some(true))
    }

    pub fn note(&mut self, action: Action) {
        match action {
            Action::Kill => (self.dead, self.paused) = (true, false),
            Action::Destroy => *self = Self { dead: true, destroyed: true, ..Self::default() },
            Action::Restart(_) => (self.dead, self.paused, self.saved) = (false, false, false),
            Action::SaveDisk => self.saved = true,
            Action::Pause => self.paused = true,
            Action::Resume => self.paused = false,
            Action::Isolate | Action::Split | Action::Gag => self.cut = true,
            Action::Heal => self.cut = false,
            Action::Delay { ms } => self.delayed = ms > 0,
            Action::Clock { ms } => self.has_wrong_clock = ms != 0,
            Action::SlowDisk { ms } => self.has_slow_disk = ms > 0,
            Action::Throttle { kbit_per_s } => self.throttled = kbit_per_s > 0,
            Action::Lie(lie) => self.lie = lie,
            _ => {}
        }
    }

    /// Whether `action` ends a fault that it has. None for an action that ends none.
    pub fn is_restored_by(&self, action: Action) -> Option<bool> {
        match action {
            Action::Restart(_) => Some(self.dead && !self.destroyed),
            Action::Resume => Some(self.paused),
            Action::Heal => Some(self.cut),
            Action::Delay { ms: 0 } => Some(self.delayed),
            Action::Clock { ms: 0 } => Some(self.has_wrong_clock),
            Action::SlowDisk { ms: 0 } => Some(self.has_slow_disk),
            Action::Throttle { kbit_per_s: 0 } => Some(self.throttled),
            Action::Lie(None) => Some(self.lie.is_some()),
            _ => None,
        }
    }
}

/// Between them they end every fault.
pub const REMEDIES: [Action; 8] = [
    Action::Lie(None),
    Action::Heal,
    Action::Delay { ms: 0 },
    Action::Clock { ms: 0 },
    Action::SlowDisk { ms: 0 },
    Action::Throttle { kbit_per_s: 0 },
    Action::Resume,
    Action::Restart(Disk::Intact),
];

/// One shard at one moment.
pub struct Lineup {
    pub health: [Health; SEATS],
    pub leader: Seat,
    /// By their own accounts: not catching up or recovering.
    pub active: [bool; SEATS],
}

impl Lineup {
    /// Whether the row is to stop a leader that is down already.
    pub fn awaits_leader(&self, targets: &Targets, action: Action) -> bool {
        let Health { dead, paused, .. } = self.health[self.leader.index()];
        *targets == Targets::Leader && (action == Action::Kill && dead || action == Action::Pause && (dead || paused))
    }

    /// `first` is where the search for a follower begins.
    pub fn choose(&self, targets: &Targets, action: Action, first: Seat) -> Result<Vec<Seat>> {
        match targets {
            Targets::Seats(seats) => Ok(seats.clone()),
            Targets::Leader => Ok(vec![self.leader]),
            Targets::Follower => Ok(vec![self.follower(action, first).context("it has no healthy follower left")?]),
            Targets::Faulted => Ok(self.faulted(action)),
        }
    }

    /// One whose disk was saved comes first, so that `save-disk`, `kill` and `old-disk` can all mean the same one.
    fn follower(&self, action: Action, first: Seat) -> Option<Seat> {
        let seats = first.round();
        let healthy = seats.filter(|&seat| seat != self.leader && !self.health[seat.index()].is_faulted());
        healthy.min_by_key(|seat| {
            (!self.active[seat.index()], self.health[seat.index()].saved == (action == Action::SaveDisk))
        })
    }

    /// A remedy goes to those that it can restore. If nobody is faulted, those whose disks were saved count as hit.
    fn faulted(&self, action: Action) -> Vec<Seat> {
        let having = |test: &dyn Fn(&Health) -> bool| -> Vec<Seat> {
            Seat::all().filter(|seat| test(&self.health[seat.index()])).collect()
        };
        let restored = having(&|health| health.is_restored_by(action) == Some(true));
        let is_remedy = Health::default().is_restored_by(action).is_some();
        // A restart also applies to a validator that is still running.
        if !restored.is_empty() || (is_remedy && !matches!(action, Action::Restart(_))) {
            return restored;
        }
        let faulted = having(&|health| {
            health.is_faulted()
                && !(health.dead && action == Action::Kill)
                && !(health.destroyed && action != Action::Replace)
        });
        if faulted.is_empty() { having(&|health| health.saved && !health.dead) } else { faulted }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Applies each row, and returns the seats that the last one hit.
    fn last_hit(rows: &[(Action, Targets)]) -> Vec<usize> {
        let mut lineup = Lineup { health: Default::default(), leader: Seat::new(2), active: [true; SEATS] };
        let mut seats = Vec::new();
        for ((action, targets), turn) in rows.iter().zip(0..) {
            seats = lineup.choose(targets, *action, Seat::new(2).after(3 * turn)).unwrap();
            seats.iter().for_each(|seat| lineup.health[seat.index()].note(*action));
        }
        seats.into_iter().map(Seat::index).collect()
    }

    #[test]
    fn followers_are_never_the_leader_or_already_faulted() {
        let mut rows = vec![(Action::Pause, Targets::Follower); 6];
        rows.push((Action::Resume, Targets::Faulted));

        assert_eq!(last_hit(&rows), [0, 1, 3, 4, 5, 6]);
    }

    #[test]
    fn a_restart_of_the_faulted_spares_a_liar_when_another_is_dead() {
        let lie = (Action::Lie(Some(Lie::Censor)), Targets::Leader);
        let restart = (Action::Restart(Disk::Empty), Targets::Faulted);

        assert_eq!(last_hit(&[lie.clone(), (Action::Kill, Targets::Follower), restart.clone()]), [5]);
        assert_eq!(last_hit(&[lie, restart]), [2]);
    }

    #[test]
    fn the_follower_whose_disk_was_saved_is_the_one_killed() {
        let save = (Action::SaveDisk, Targets::Follower);

        assert_eq!(last_hit(&[save.clone(), (Action::Kill, Targets::Follower)]), [3]);
        assert_eq!(last_hit(&[save, (Action::Kill, Targets::Faulted)]), [3]);
    }
}
