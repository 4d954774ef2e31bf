//! D5: the credits without debits that only history files show. They have no place, and so are known by payee and amount.

use crate::streams::count_with;
use archive::FiledCredit;
use fleet::StreamPlace;
use protocol::{Address, Amount, Credit, ShardId};
use std::collections::{BTreeMap, BTreeSet};

/// What one archive shows.
#[derive(Default)]
pub(crate) struct Filed {
    pub credits: Vec<FiledCredit>,
    /// The shards of which it has a gap.
    pub gaps: BTreeSet<ShardId>,
    /// Its cursors, by receiver.
    pub received: Vec<Vec<u64>>,
}

impl Filed {
    pub fn placed(&self) -> impl Iterator<Item = (StreamPlace, Credit)> {
        let place = |it: &FiledCredit, (receiver, position)| StreamPlace { sender: it.sender, receiver, position };
        self.credits.iter().filter_map(move |it| Some((place(it, it.sent_to?), it.credit)))
    }

    fn may_lack_place_of(&self, last: StreamPlace) -> bool {
        let cursors = self.received.get(usize::from(last.receiver.0));
        self.gaps.contains(&last.sender) && cursors.is_some_and(|it| last.position < count_with(it, last.sender))
    }
}

/// Those that no source has `placed`. Of equal ones, it takes those of the archive that has most. `last` follows forwards.
pub(crate) fn unplaced<'a>(
    archives: &'a [Filed],
    placed: &[(StreamPlace, Credit)],
    last: impl Fn(StreamPlace) -> StreamPlace,
) -> Vec<&'a FiledCredit> {
    let mut most = BTreeMap::<(Address, Amount), Vec<_>>::new();
    for archive in archives {
        let mut equals = BTreeMap::<_, Vec<_>>::new();
        for it in archive.credits.iter().filter(|it| it.sent_to.is_none()) {
            equals.entry((it.credit.payee, it.credit.amount)).or_default().push(it);
        }
        let own = BTreeSet::from_iter(archive.placed().map(|(place, _)| last(place)));
        for &(first, credit) in placed {
            let landed = last(first);
            let has_lost_it = archive.may_lack_place_of(landed) || first != landed && archive.may_lack_place_of(first);
            if has_lost_it && !own.contains(&landed) {
                equals.get_mut(&(credit.payee, credit.amount)).and_then(Vec::pop);
            }
        }
        for (key, credits) in equals {
            let kept = most.entry(key).or_default();
            if credits.len() > kept.len() {
                *kept = credits;
            }
        }
    }
    most.into_values().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CREDIT: Credit = Credit { payee: Address(protocol::PublicKey([7; 32])), amount: Amount(700) };

    /// Five credits have landed in shard 2 from shard 0, and it lays them to this one.
    fn archive(likeliest: u16) -> Filed {
        let credit =
            |_| FiledCredit { sender: ShardId(likeliest), sent_to: None, landed_in: ShardId(2), credit: CREDIT };
        let received = vec![vec![], vec![], vec![0, 5, 0, 0]];
        Filed { credits: (0..5).map(credit).collect(), gaps: [0, 1].map(ShardId).into(), received }
    }

    #[test]
    fn two_archives_show_the_same_credits_whichever_gaps_they_lay_them_to() {
        assert_eq!(unplaced(&[archive(0), archive(1)], &[], |it| it).len(), 5);
    }

    #[test]
    fn a_credit_with_a_place_stands_for_one_without_only_if_the_archive_has_seen_it_land() {
        for (positions, left) in [(0..5, 0), (5..8, 5), (3..8, 3)] {
            let place = |position| (StreamPlace { sender: ShardId(0), receiver: ShardId(2), position }, CREDIT);
            assert_eq!(unplaced(&[archive(1)], &Vec::from_iter(positions.map(place)), |it| it).len(), left);
        }
    }
}
