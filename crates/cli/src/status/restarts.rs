//! Why a shard does not go on after reboots or with old disks (R3, R6 to R8), and the way out. Any two validators may lie, so
//! no cause is stated on the word of fewer than three.

use super::health::Health;
use super::survey::Shard;
use protocol::wire::{Outsider, Status, ValidatorState};
use protocol::{FAULTS, QUORUM, Seat, WEAK_QUORUM};
use std::collections::BTreeSet;

/// Of the outsiders in one sentence. `--json` has all.
const MAX_NAMED: usize = 4;
const NEWEST_DISKS: &str = "put the newest disks back, or see \"A shard is rolled back\" in docs/runbooks.md";

impl Shard {
    pub(super) fn is_rolled_back(&self) -> bool {
        self.named_by_three(rolled_back_by).is_some()
    }

    /// While five are ready, a rejoin will end any wait.
    pub(super) fn restart_trouble(&self) -> Option<String> {
        if let Some(who) = self.named_by_three(rolled_back_by) {
            return Some(format!("its disks lack blocks that were seen by {who}, so it signs nothing: {NEWEST_DISKS}"));
        }
        (self.health == Health::NoQuorum).then(|| self.lost_disks().or_else(|| self.muster())).flatten()
    }

    fn lost_disks(&self) -> Option<String> {
        let lost = || self.validators.iter().flatten().filter(|it| it.standing == ValidatorState::Recovering);
        // One that musters has had its operator's word. While three have not, the others cannot leave their view.
        match (lost().count(), lost().filter(|it| !it.is_mustering()).count()) {
            (all @ QUORUM.., _) => {
                Some(format!("{all} disks are lost or old, too many for a muster or a rescue: {NEWEST_DISKS}"))
            }
            (_, unspoken @ WEAK_QUORUM..) => {
                Some(format!("{unspoken} disks are lost, too many to rejoin: see `ridgeline muster --help`"))
            }
            _ => None,
        }
    }

    fn muster(&self) -> Option<String> {
        let waits = || Seat::all().zip(&self.validators).filter_map(|(seat, it)| Some((seat, &it.as_ref()?.waits_for)));
        let is_awaited =
            |seat: &Seat| waits().filter(|(by, it)| by != seat && it.contains(seat)).count() >= WEAK_QUORUM;
        let awaited: Vec<_> = Seat::all().filter(is_awaited).map(|seat| seat.to_string()).collect();
        let waiting: Vec<_> = waits().filter(|(_, it)| !it.is_empty()).map(|(seat, _)| seat.to_string()).collect();
        // `trust-disk` skips R7, so it is not named where R7 may have something to say.
        let seen_more = self.named_by_three(|it| only_if(it.standing == ValidatorState::InDoubt, &it.floor.seen_more));
        let or_else = match seen_more {
            Some(who) => format!("and vouch for no disk: some lack blocks that were seen by {who}"),
            None => self.short_muster().unwrap_or("or see `ridgeline trust-disk --help`".into()),
        };
        if !awaited.is_empty() {
            Some(format!("a muster waits for seat {}: bring that back, {or_else}", awaited.join(", ")))
        } else if let Some(who) = self.named_by_three(|it| only_if(it.waits_for.is_empty(), &it.floor.awaited)) {
            Some(format!("it waits to hear what {who} saw of it before the reboot: start those, or mend the network"))
        } else {
            let seats = Some(waiting.join(", ")).filter(|seats| !seats.is_empty())?;
            Some(format!(
                "a muster waits, by the word of seat {seats} alone: bring back the seats that are not ready, {or_else}"
            ))
        }
    }

    /// R8: the command, or what holds it up once it is given. None where it cannot help.
    fn short_muster(&self) -> Option<String> {
        let count = |holds: fn(&Status) -> bool| self.validators.iter().flatten().filter(|it| holds(it)).count();
        let silent = self.validators.iter().filter(|it| it.is_none()).count();
        if silent + count(|it| it.standing == ValidatorState::Recovering) > FAULTS {
            None
        } else if count(|it| it.takes_part() || it.may_leave_out_peers) < QUORUM {
            Some("or if no disk was put back from a copy, go on without it: `ridgeline admin short-muster`".into())
        } else if let Some(who) = self.named_by_any(|it| &it.floor.seen_more) {
            Some(format!("since the short muster lacks blocks that were seen by {who}"))
        } else if let Some(who) = self.named_by_any(|it| &it.floor.awaited) {
            Some(format!("or start {who}, which the short muster must hear from"))
        } else {
            Some("or stop it if it runs: the short muster leaves it out after 10 s of silence".into())
        }
    }

    /// A single validator may be all that musters, so the sentence says on whose word it rests.
    fn named_by_any(&self, named: impl Fn(&Status) -> &[Outsider]) -> Option<String> {
        Seat::all().zip(&self.validators).find_map(|(seat, status)| {
            let first = named(status.as_ref().filter(|it| it.may_leave_out_peers)?).first()?;
            Some(format!("{first} (says seat {seat})"))
        })
    }

    /// None unless three validators that take no part name somebody. If three name the same ones, only those are listed.
    fn named_by_three(&self, named: impl Fn(&Status) -> &[Outsider]) -> Option<String> {
        let lists = self.validators.iter().flatten().filter(|it| !it.takes_part()).map(named);
        let lists: Vec<_> = lists.filter(|list| !list.is_empty()).collect();
        let all = BTreeSet::from_iter(lists.iter().copied().flatten());
        let is_backed = |it: &&Outsider| lists.iter().filter(|list| list.contains(it)).count() >= WEAK_QUORUM;
        let is_any_backed = all.iter().any(is_backed);
        let mut names =
            Vec::from_iter(all.into_iter().filter(|it| is_backed(it) || !is_any_backed).map(|it| it.to_string()));
        if names.len() > MAX_NAMED {
            let more = names.drain(MAX_NAMED..).count();
            names.push(format!("and {more} more"));
        }
        (lists.len() >= WEAK_QUORUM).then(|| names.join(", "))
    }
}

fn rolled_back_by(status: &Status) -> &[Outsider] {
    only_if(status.floor.is_rolled_back, &status.floor.seen_more)
}

fn only_if(holds: bool, outsiders: &[Outsider]) -> &[Outsider] {
    if holds { outsiders } else { &[] }
}
