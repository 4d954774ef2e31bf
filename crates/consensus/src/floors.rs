//! R7: the floors that outsiders have given a validator in doubt, and whether a chain meets them. It sees no clock.

use protocol::wire::{FloorCheck, Outsider};
use protocol::{Floor, Height, PublicKey, QUORUM, SEATS, Seat, ShardId, StreamCounts, WEAK_QUORUM};
use std::collections::{BTreeMap, BTreeSet};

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
}

impl Floors {
    /// Whom we have asked, and wait for.
    pub fn expect(&mut self, shards: Vec<(ShardId, [PublicKey; SEATS])>, archives: Vec<PublicKey>) {
        (self.shards, self.archives) = (shards, archives);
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
        self.shards.iter().all(|(_, keys)| keys.iter().filter(|key| self.answered.contains(key)).count() >= QUORUM)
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
        let (mut check, mut agreeing) = (FloorCheck::default(), 0);
        for &(shard, keys) in &self.shards {
            let count = |met| keys.iter().filter(|key| is_met(key, Some(shard)) == Some(met)).count();
            if count(false) >= WEAK_QUORUM {
                check.seen_more.push(Outsider::Shard(shard));
            } else if count(true) >= QUORUM {
                agreeing += 1;
            } else {
                check.awaited.push(Outsider::Shard(shard));
            }
        }
        if self.is_overdue && agreeing >= self.shards.len() / 2 {
            check.awaited.clear();
        }
        for &archive in &self.archives {
            match is_met(&archive, None) {
                Some(false) => check.seen_more.push(Outsider::Archive(archive)),
                _ if !self.is_overdue && !self.answered.contains(&archive) => {
                    check.awaited.push(Outsider::Archive(archive))
                }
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
}
