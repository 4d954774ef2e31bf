//! M7: how many fares each token has under way, so that a stolen gate cannot take the gateway from the others.

use crate::MAX_PENDING;
use crate::access::Holder;
use foldhash::HashMap;
use protocol::wire::CallerId;
use protocol::{ShardId, TransferId};
use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard};

/// Of one token. It is enough for 40,000 fares a second that take 100 ms each.
const MAX_FARES: usize = 4096;
/// Of one token for one shard, however many wait for the others. Those may be busy or dead.
const FARES_FOR_ANY_SHARD: usize = 64;
/// Of one token, once half of the gateway's places are taken. A gate needs a few.
const MAX_FARES_IN_A_CROWD: usize = 16;
/// Of one transfer, from one token. Each copy hears every answer to every other, so their cost is quadratic.
const MAX_COPIES: usize = 32;
pub(crate) const CROWD: usize = 32;

#[derive(Default)]
pub(crate) struct Fares(Mutex<UnderWay>);

#[derive(Default)]
struct UnderWay {
    count: usize,
    /// By the hashes of [`Turn::keys`], whose seed is secret. Two that collide would only share a limit.
    counts: HashMap<u64, Count>,
}

#[derive(Default)]
struct Count {
    fares: usize,
    was_named: bool,
}

/// The fare counts until this is dropped.
pub(crate) struct Turn {
    fares: Arc<Fares>,
    pub shard: ShardId,
    /// Of its token, of that and its shard, and of that and its id. Callers without a token have one share between them.
    keys: [u64; 3],
}

impl Fares {
    /// The log names a token that is refused, so that it can be removed.
    pub fn admit(self: &Arc<Self>, holder: &Option<Holder>, shard: ShardId, id: TransferId) -> Option<Turn> {
        let UnderWay { count, counts } = &mut *self.lock();
        let (most, for_any_shard) =
            if *count < MAX_PENDING / 2 { (MAX_FARES, FARES_FOR_ANY_SHARD) } else { (MAX_FARES_IN_A_CROWD, 1) };
        let (hasher, own) = (counts.hasher(), counts.hasher().hash_one(holder));
        let keys = [own, hasher.hash_one((own, shard)), hasher.hash_one((own, id))];
        let [all, of_shard, copies] = keys.map(|key| counts.get(&key).map_or(0, |it| it.fares));
        if all >= most && of_shard >= for_any_shard || copies >= MAX_COPIES {
            if counts.get_mut(&own).is_some_and(|it| !std::mem::replace(&mut it.was_named, true)) {
                let who =
                    holder.as_ref().map_or("callers without a token".into(), |name| format!("the token {name:?}"));
                tracing::warn!("refusing fares of {who}: {all} are under way, or too many copies of one");
            }
            return None;
        }
        keys.into_iter().for_each(|key| counts.entry(key).or_default().fares += 1);
        *count += 1;
        Some(Turn { fares: self.clone(), shard, keys })
    }

    /// Whether so many are under way that it pays to wait a moment, and handle several together.
    pub fn is_a_crowd(&self) -> bool {
        self.lock().count >= CROWD
    }

    fn lock(&self) -> MutexGuard<'_, UnderWay> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Turn {
    /// What validators know its token by. Two that collide only share their turns.
    pub fn caller(&self) -> CallerId {
        CallerId(self.keys[0] as u32)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let UnderWay { count, counts } = &mut *self.fares.lock();
        for key in self.keys {
            let Entry::Occupied(mut it) = counts.entry(key) else { unreachable!("a count lasts as long as its turns") };
            it.get_mut().fares -= 1;
            if it.get().fares == 0 {
                it.remove();
            }
        }
        *count -= 1;
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn offer(fares: &Arc<Fares>, holder: &str, count: usize) -> Vec<Turn> {
        let id = |number: usize| protocol::codec::decode(&[number.to_le_bytes(); 4].concat()).unwrap();
        (0..count).filter_map(|number| fares.admit(&Some(holder.into()), ShardId(0), id(number))).collect()
    }

    #[test]
    fn a_hundred_stolen_tokens_leave_room_for_thousands_of_gates() {
        let fares = Arc::default();
        let stolen: Vec<_> = (0..100).map(|thief| offer(&fares, &format!("thief {thief}"), 5000)).collect();
        assert_eq!((stolen[0].len(), stolen[99].len()), (MAX_FARES, MAX_FARES_IN_A_CROWD));
        let honest: Vec<_> = (0..5000).flat_map(|gate| offer(&fares, &format!("gate {gate}"), 3)).collect();
        assert_eq!(honest.len(), 15_000);
        assert!(fares.lock().count < MAX_PENDING);

        drop((stolen, honest));
        let left = fares.lock();
        assert_eq!((left.count, left.counts.len()), (0, 0));
    }
}
