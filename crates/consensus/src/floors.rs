//! R7: the floors that outsiders have given a validator in doubt, and whether a chain meets them. It sees no clock.

use protocol::wire::{FloorCheck, Outsider};
use protocol::{Floor, Height, PublicKey, QUORUM, SEATS, Seat, ShardId, StreamCounts, WEAK_QUORUM};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// R10: a whole shard that restarts beside its bookmarks waits this long for another's floors.
pub const FLOOR_PATIENCE_AT_START: Duration = Duration::from_secs(2);

#[derive(Clone, Default)]
pub struct Floors {
    /// The keys of every other shard. There is always one, so this is empty only until they are asked.
    shards: Vec<(ShardId, [PublicKey; SEATS])>,
    archives: Vec<PublicKey>,
    /// The most that each of those keys has said. A witness may lose its own disk later.
    heard: BTreeMap<PublicKey, (Height, StreamCounts)>,
    /// Those that have spoken to this very process.
    answered: BTreeSet<PublicKey>,
    /// They have had their time. From now on half of the shards are enough, and no archive is waited for.
    pub is_overdue: bool,
    /// Those that were silent for all of their time, in this muster or in an earlier one of the same doubt.
    given_up: Vec<Outsider>,
    /// They have had a shorter turn in this muster, and so are overdue.
    pub has_recalled: bool,
}

impl Floors {
    /// Whom we have asked, and wait for.
    pub fn expect(&mut self, shards: Vec<(ShardId, [PublicKey; SEATS])>, archives: Vec<PublicKey>) {
        (self.shards, self.archives) = (shards, archives);
    }

    /// Notes who is silent, now that all have had their time.
    pub fn give_up(&mut self) {
        let shards = self.shards.iter().filter(|(_, keys)| !self.has_five_of(keys));
        let archives = self.archives.iter().filter(|key| !self.answered.contains(key));
        let shards = shards.map(|&(shard, _)| Outsider::Shard(shard));
        for outsider in Vec::from_iter(shards.chain(archives.map(|&key| Outsider::Archive(key)))) {
            if !self.given_up.contains(&outsider) {
                self.given_up.push(outsider);
            }
        }
        self.is_overdue = true;
    }

    /// Everybody is asked afresh, and all that is kept is whom we have given up.
    pub(crate) fn for_next_muster(self) -> Self {
        Self { given_up: self.given_up, ..Self::default() }
    }

    /// For a doubt with a new cause, of which anybody may be the only witness.
    pub(crate) fn give_all_their_time(&mut self) {
        self.given_up.clear();
    }

    /// An archive has no counts.
    pub fn hear(&mut self, from: PublicKey, height: Height, counts: StreamCounts) {
        self.answered.insert(from);
        self.raise(from, height, counts);
    }

    /// For a word of any age. It can show that a chain lacks blocks, but not that it lacks none.
    pub fn raise(&mut self, from: PublicKey, height: Height, counts: StreamCounts) {
        let (highest, most) = self.heard.entry(from).or_default();
        *highest = height.max(*highest);
        (most.sent, most.received) = (counts.sent.max(most.sent), counts.received.max(most.received));
    }

    /// Whether a word of that height would add nothing.
    pub fn has_heard(&self, key: &PublicKey, height: Height) -> bool {
        self.answered.contains(key) && self.heard[key].0 >= height
    }

    /// The validators that have not answered.
    pub fn silent(&self) -> impl Iterator<Item = PublicKey> {
        self.shards.iter().flat_map(|&(_, keys)| keys).filter(|key| !self.answered.contains(key))
    }

    pub fn has_five_of_each(&self) -> bool {
        self.shards.iter().all(|(_, keys)| self.has_five_of(keys))
    }

    fn has_five_of(&self, keys: &[PublicKey; SEATS]) -> bool {
        keys.iter().filter(|key| self.answered.contains(key)).count() >= QUORUM
    }

    /// The greatest height that three of one shard have seen.
    pub(crate) fn height(&self) -> Height {
        let of_shard = |(_, keys): &(ShardId, [PublicKey; SEATS])| {
            let mut heights = keys.map(|key| self.heard.get(&key).map_or(Height(0), |&(height, _)| height));
            heights.sort_unstable();
            heights[SEATS - WEAK_QUORUM]
        };
        self.shards.iter().map(of_shard).max().unwrap_or_default()
    }

    /// Whether a chain of this height, with these counts by slot, may go on.
    pub(crate) fn are_met(&self, height: Height, table: &[StreamCounts]) -> bool {
        !self.shards.is_empty() && self.check(height, table) == FloorCheck::default()
    }

    /// R8: a short muster waits for every shard, and heeds every single answer.
    pub(crate) fn check_strictly(&self, height: Height, table: &[StreamCounts]) -> FloorCheck {
        let mut check = self.check(height, table);
        check.awaited.retain(|outsider| matches!(outsider, Outsider::Archive(_)));
        for &(shard, keys) in &self.shards {
            let answers = keys.map(|key| self.is_met(&key, Some(shard), height, table));
            let dissenters = Seat::all().filter(|seat| answers[seat.index()] == Some(false));
            check.seen_more.extend(dissenters.map(|seat| Outsider::Validator(shard, seat)));
            check.awaited.extend((answers.iter().flatten().count() < QUORUM).then_some(Outsider::Shard(shard)));
        }
        check
    }

    /// None if that key has given no floor.
    fn is_met(&self, key: &PublicKey, shard: Option<ShardId>, height: Height, table: &[StreamCounts]) -> Option<bool> {
        let &(least, counts) = self.heard.get(key)?;
        Some(Floor { height: least, counts: Vec::from_iter(shard.zip(Some(counts))) }.is_met(height, table))
    }

    /// Three of a shard that have seen more include an honest one. Five that have not include one of the three honest
    /// validators who hold any block that is final there. Until either is so, the shard is awaited.
    pub(crate) fn check(&self, height: Height, table: &[StreamCounts]) -> FloorCheck {
        let is_met = |key: &PublicKey, shard| self.is_met(key, shard, height, table);
        let was_given_up = |outsider| self.has_recalled && self.given_up.contains(&outsider);
        let (mut check, mut agreeing, mut overdue) = (FloorCheck::default(), 0, Vec::new());
        for &(shard, keys) in &self.shards {
            let count = |met| keys.iter().filter(|key| is_met(key, Some(shard)) == Some(met)).count();
            if count(false) >= WEAK_QUORUM {
                check.seen_more.push(Outsider::Shard(shard));
            } else if count(true) >= QUORUM {
                agreeing += 1;
            } else {
                check.awaited.push(Outsider::Shard(shard));
                // One that has seen more may be the first of a shard that is coming back.
                if self.is_overdue || was_given_up(Outsider::Shard(shard)) && count(false) == 0 {
                    overdue.push(Outsider::Shard(shard));
                }
            }
        }
        if agreeing >= self.shards.len() / 2 {
            check.awaited.retain(|shard| !overdue.contains(shard));
        }
        for &archive in &self.archives {
            let is_overdue = self.is_overdue || was_given_up(Outsider::Archive(archive));
            match is_met(&archive, None) {
                Some(false) => check.seen_more.push(Outsider::Archive(archive)),
                _ if !is_overdue && !self.answered.contains(&archive) => check.awaited.push(Outsider::Archive(archive)),
                _ => {}
            }
        }
        check
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEIGHT: Height = Height(9);
    const COUNTS: StreamCounts = StreamCounts { sent: 5, received: 3 };
    const ARCHIVE: PublicKey = PublicKey([255; 32]);

    fn keys(shard: u16) -> [PublicKey; SEATS] {
        std::array::from_fn(|seat| PublicKey([shard as u8 * SEATS as u8 + seat as u8; 32]))
    }

    fn expecting(shards: u16, archives: &[PublicKey]) -> Floors {
        let mut floors = Floors::default();
        floors.expect((0..shards).map(|shard| (ShardId(shard), keys(shard))).collect(), archives.to_vec());
        floors
    }

    fn agree(floors: &mut Floors, keys: &[PublicKey]) {
        keys.iter().for_each(|&key| floors.hear(key, HEIGHT, COUNTS));
    }

    fn is_met(floors: &Floors) -> bool {
        floors.are_met(HEIGHT, &[COUNTS; 8])
    }

    fn seen_more(floors: &Floors) -> Vec<Outsider> {
        floors.check(HEIGHT, &[COUNTS; 8]).seen_more
    }

    #[test]
    fn nothing_is_met_before_anybody_is_asked() {
        assert!(!is_met(&Floors { is_overdue: true, ..Floors::default() }));
    }

    #[test]
    fn the_height_and_either_count_can_show_a_rollback_on_the_word_of_three() {
        let higher = [
            (HEIGHT.next(), COUNTS),
            (HEIGHT, StreamCounts { sent: 6, ..COUNTS }),
            (HEIGHT, StreamCounts { received: 4, ..COUNTS }),
        ];
        for (height, counts) in higher {
            let mut floors = expecting(1, &[]);
            agree(&mut floors, &keys(0));
            keys(0)[..2].iter().for_each(|&key| floors.hear(key, height, counts));
            assert!(is_met(&floors), "two may lie");
            floors.hear(keys(0)[2], height, counts);
            agree(&mut floors, &keys(0));
            floors.is_overdue = true;
            assert!(!is_met(&floors), "what was said is not taken back");
            assert_eq!(seen_more(&floors), [Outsider::Shard(ShardId(0))]);
        }
    }

    #[test]
    fn two_liars_and_two_that_lag_do_not_outvote_one_that_has_seen_more() {
        let mut floors = expecting(1, &[]);
        agree(&mut floors, &keys(0)[..4]);
        floors.hear(keys(0)[4], HEIGHT.next(), COUNTS);
        assert!(!is_met(&floors) && seen_more(&floors).is_empty());
    }

    #[test]
    fn once_they_are_overdue_half_of_the_shards_are_enough() {
        for (shards, needed) in [(1, 0), (2, 1), (3, 1), (4, 2)] {
            let mut floors = expecting(shards, &[ARCHIVE]);
            for answered in 0..shards {
                assert!(!is_met(&floors));
                assert_eq!(is_met(&Floors { is_overdue: true, ..floors.clone() }), answered >= needed);
                agree(&mut floors, &keys(answered)[2..]);
            }
            assert_eq!(floors.check(HEIGHT, &[COUNTS; 8]).awaited, [Outsider::Archive(ARCHIVE)]);
            floors.hear(ARCHIVE, HEIGHT, StreamCounts::default());
            assert!(is_met(&floors));
            floors.hear(ARCHIVE, HEIGHT.next(), StreamCounts::default());
            assert_eq!(seen_more(&floors), [Outsider::Archive(ARCHIVE)]);
        }
    }

    /// Shard 0 agreed in the first muster, and shard 1 and the archive were silent. Now each has had its short turn.
    fn second_muster() -> Floors {
        let mut first = expecting(2, &[ARCHIVE]);
        agree(&mut first, &keys(0));
        first.give_up();
        let mut floors = Floors { given_up: first.for_next_muster().given_up, ..expecting(2, &[ARCHIVE]) };
        floors.has_recalled = true;
        floors
    }

    #[test]
    fn a_second_muster_is_short_only_with_those_that_the_first_gave_up() {
        let mut floors = second_muster();
        assert!(!is_met(&floors), "half of the shards must agree afresh");
        agree(&mut floors, &keys(0));
        assert!(is_met(&floors));
        assert!(!is_met(&Floors { has_recalled: false, ..floors.clone() }), "the silent get a turn");
        floors.give_all_their_time();
        assert!(!is_met(&floors));

        let mut floors = second_muster();
        agree(&mut floors, &keys(1));
        assert_eq!(floors.check(HEIGHT, &[COUNTS; 8]).awaited, [Outsider::Shard(ShardId(0))]);
    }

    #[test]
    fn a_witness_that_was_given_up_is_heeded_when_it_is_back() {
        let mut floors = second_muster();
        agree(&mut floors, &keys(0));
        floors.hear(keys(1)[0], HEIGHT.next(), COUNTS);
        assert_eq!(floors.check(HEIGHT, &[COUNTS; 8]).awaited, [Outsider::Shard(ShardId(1))]);
        keys(1)[1..3].iter().for_each(|&key| floors.hear(key, HEIGHT.next(), COUNTS));
        floors.hear(ARCHIVE, HEIGHT.next(), StreamCounts::default());
        assert_eq!(seen_more(&floors), [Outsider::Shard(ShardId(1)), Outsider::Archive(ARCHIVE)]);
    }
}
