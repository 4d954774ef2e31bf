//! G5: a shard loses three or four validators for good. Traitors and harmed disks are among them, since the operators
//! vouch for the survivors.

use crate::sim::checks::Seen;
use crate::sim::machine::{Fate, Machine};
use crate::sim::mix::{ms, pick};
use crate::sim::network::{Class, Effect, Obstacle, Parties};
use crate::sim::world::World;
use protocol::{Anchor, Height, PublicKey, ShardId, Strength, WEAK_QUORUM};

/// For how long it waits for a receipt that only its client has seen.
const SUSPENSE: std::time::Duration = ms(300);

pub struct Disaster {
    pub shard: ShardId,
    has_struck: bool,
    /// Whether a client held a fast certificate of which no survivor knew.
    pub hid_a_fare: bool,
}

impl World {
    /// From now on only the leader and its clients learn what becomes final, and the first receipt is the signal.
    pub fn foreshadow_disaster(&mut self, shard: ShardId) {
        self.storm.disaster = Some(Disaster { shard, has_struck: false, hid_a_fare: false });
        self.checks.observe(Seen::Struck(shard));
        let (now, from) = (self.now(), Parties::machines(self.members(shard).map(|machine| machine.who.machine)));
        for class in [Class::Lock, Class::Finality, Class::CatchUp, Class::Relay].map(Some) {
            let effect = Effect::Lose { percent: 100 };
            self.network.obstruct(Obstacle { from, to: Parties::ALL, class, effect, until: now + SUSPENSE }, now);
        }
        (0..4).for_each(|_| self.tap());
        self.agenda.after(SUSPENSE, |world| world.destroy_shard(None));
    }

    pub fn spring_disaster(&mut self, anchor: &Anchor) {
        let certified = &anchor.certified;
        if self.storm.disaster.as_ref().is_some_and(|disaster| disaster.shard == certified.header.shard) {
            let is_fast = certified.certificate.strength() == Some(Strength::Fast);
            self.destroy_shard(is_fast.then_some(anchor.header().height));
        }
    }

    pub fn destroy(&mut self, victim: usize) {
        self.stop(victim, false);
        self.machines[victim].fate = Fate::Destroyed;
    }

    fn destroy_shard(&mut self, fast_receipt: Option<Height>) {
        let Some(Disaster { shard, .. }) = self.storm.disaster.take_if(|disaster| !disaster.has_struck) else { return };
        let state = self.checks.truth.governance.clone();
        let committee = &state.directory().committees[shard.slot()];
        let height = |machine: &Machine| machine.validator().map(|it| it.chain().tip().id().height);
        let may_survive = |machine: &&Machine| {
            let is_changing = |seat| state.seatings().iter().any(|it| (it.shard, it.seat) == (shard, seat));
            !self.is_faulty(machine) && committee.seat_of(&machine.who.key).is_some_and(|seat| !is_changing(seat))
        };
        let mut survivors: Vec<_> = self.members(shard).filter(may_survive).collect();
        let mut rng = self.rng.clone().fork();
        rng.shuffle(&mut survivors);
        // Those who know most go first.
        survivors.sort_by_key(|machine| height(machine));
        survivors.truncate(pick(&mut rng, &[3, 4]));
        if survivors.len() < WEAK_QUORUM {
            return;
        }
        let hid_a_fare = survivors.iter().all(|machine| height(machine).is_some() && height(machine) < fast_receipt);
        let survivors = survivors.iter().map(|machine| machine.who.key).collect();
        self.destroy_all_but(shard, survivors, hid_a_fare);
    }

    /// The operators then set about the rescue.
    pub fn destroy_all_but(&mut self, shard: ShardId, survivors: Vec<PublicKey>, hid_a_fare: bool) {
        let state = self.checks.truth.governance.clone();
        let committee = &state.directory().committees[shard.slot()];
        let belongs = |Machine { who, .. }: &&Machine| {
            who.shard == shard
                || committee.seat_of(&who.key).is_some()
                || state.directory().assignment(&who.key) == Some(shard)
        };
        let victims = self.machines.iter().filter(belongs).filter(|machine| !survivors.contains(&machine.who.key));
        let victims: Vec<_> = victims.map(|machine| machine.who.machine).collect();
        self.tell_of(&victims, format_args!("destroyed"));
        victims.into_iter().for_each(|victim| self.destroy(victim));
        self.storm.faults += 1;
        self.storm.disaster = Some(Disaster { shard, has_struck: true, hid_a_fare });
        self.keep_repairing(shard, survivors);
    }
}
