//! D4: which blocks above a shard's last certificate may have been final, by the votes in its backups.
//!
//! A receipt needs only the votes, and a validator logs the certificate later. So a shard that stopped under load has final
//! blocks that no disk calls final. They are found as a new leader finds them (S5).

use node::Votes;
use protocol::{BlockId, Hash, Height, QUORUM, SEATS};
use std::cmp::Reverse;
use std::collections::BTreeSet;

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Choice {
    /// The last of those blocks, if any of them has a transaction.
    pub last: Option<BlockId>,
    /// A further transaction may have been final, and too few backups are left to tell.
    pub is_in_doubt: bool,
}

/// `backups` have their final heights. No source has a certificate above `top`, where the history has this `root`.
pub(crate) fn choose(backups: &[(Height, &Votes)], top: Height, root: Option<Hash>) -> Choice {
    let holds_top = |(height, votes): &&(Height, &Votes)| {
        let follows = votes.at(top.next()).is_none_or(|next| root.is_none_or(|root| root == next.history));
        (*height == top || votes.at(top).is_some()) && follows
    };
    let mut holders = Vec::from_iter(backups.iter().filter(holds_top).map(|&(_, votes)| votes));
    // Of two backups of one validator, the later counts.
    holders.sort_by_key(|it| Reverse((it.lock, it.blocks.last().map(|it| it.id.height))));
    let mut keys = BTreeSet::new();
    holders.retain(|it| keys.insert(it.validator));
    // A witness can have voted for nothing more. No backup says when it was made, so a loss in any of a validator's counts.
    let with_losses = BTreeSet::from_iter(backups.iter().filter(|it| it.1.lacks_end).map(|it| it.1.validator));
    let witnesses_among =
        |holders: &[&Votes]| holders.iter().filter(|it| it.has_seat && !with_losses.contains(&it.validator)).count();
    let Some(&highest) = holders.first() else {
        return Choice { last: None, is_in_doubt: !with_losses.is_empty() };
    };
    let ((epoch, view, locked), mut height, mut choice) = (highest.lock, top, Choice::default());
    // Otherwise the rest were a quorum, and may have dropped these blocks and gone on.
    let has_stopped_here = SEATS - witnesses_among(&holders).min(SEATS) < QUORUM;
    loop {
        height = height.next();
        // What was final in an earlier view lies below this view's locks.
        let of_the_view = holders.iter().filter(|it| (it.lock.0, it.lock.1) == (epoch, view));
        let votes = Vec::from_iter(of_the_view.filter_map(|it| it.at(height)));
        let support = |block: &_| votes.iter().filter(|&it| it == block).count();
        let witnesses = witnesses_among(&holders);
        let next = match highest.at(height) {
            Some(block) if height <= locked => Some(block),
            _ => votes.iter().copied().max_by_key(support).filter(|it| 2 * support(it) >= witnesses),
        };
        let Some(next) = next.filter(|_| has_stopped_here) else {
            // Of five, one would have locked a block that was committed, and three would have voted for a fast one.
            let mut left = holders.iter().flat_map(|it| &it.blocks).filter(|it| it.id.height >= height);
            choice.is_in_doubt = witnesses == 0 || witnesses < QUORUM && left.any(|it| it.has_transactions);
            return choice;
        };
        if next.has_transactions || choice.last.is_some() {
            choice.last = Some(next.id);
        }
        holders.retain(|it| it.at(height) == Some(next));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use node::Voted;
    use protocol::{Epoch, SecretKey, View};

    const TOP: Height = Height(10);

    /// Each backup is `VIEW LOCKED BLOCKS`, with a letter for each block above the top. `_` has no transaction.
    /// One that begins with `?` is no witness, and one with `=` is of the first one's validator.
    fn chosen(backups: &[&str]) -> (Option<char>, bool) {
        let votes = |(text, number): (&&str, u64)| {
            let key = SecretKey::derived("voter", if text.starts_with('=') { 0 } else { number }).public();
            let [view, locked, blocks @ ..] = text.trim_start_matches(['?', '=']).as_bytes() else { panic!() };
            let voted = |(&name, height)| Voted {
                id: BlockId { height: Height(height), hash: Hash([name; 32]) },
                history: Hash([u8::from(name == b'!'); 32]),
                has_transactions: name != b'_',
            };
            Votes {
                lock: (Epoch(0), View((view - b'0').into()), Height(TOP.0 + u64::from(locked - b'0'))),
                blocks: blocks.iter().zip(TOP.0 + 1..).map(voted).collect(),
                validator: Some(key),
                has_seat: !text.starts_with('?'),
                lacks_end: false,
            }
        };
        let votes = Vec::from_iter(backups.iter().zip(0..).map(votes));
        let choice = choose(&Vec::from_iter(votes.iter().map(|it| (TOP, it))), TOP, Some(Hash::ZERO));
        (choice.last.map(|it| it.hash.0[0].into()), choice.is_in_doubt)
    }

    #[test]
    fn every_block_that_may_have_been_final_is_chosen_or_doubted() {
        for (case, backups, expected) in [
            ("all voted", &["00ab"; 7][..], (Some('b'), false)),
            ("three disks are left", &["00ab"; 3], (Some('b'), false)),
            ("one disk is left", &["00ab"], (None, true)),
            ("the other five may have gone on", &["00_b"; 2], (None, true)),
            ("only the leader had the last", &["00ab", "00a", "00a", "00a", "00a"], (Some('a'), false)),
            ("too few to tell", &["00ab", "00a", "00a"], (Some('a'), true)),
            ("two liars", &["00xy", "00xy", "00a", "00a", "00a"], (Some('a'), false)),
            ("one lock outweighs votes", &["01a", "00x", "00x", "00", "00"], (Some('a'), false)),
            ("a later view outweighs a lock", &["02xy", "02xy", "10a"], (None, true)),
            ("which all took part in", &["02xy", "10a", "10a"], (Some('a'), false)),
            ("emptied disks outvote nobody", &["00a", "00a", "00a", "?00", "?00", "?00", "?00"], (Some('a'), false)),
            ("nor do they end a doubt", &["00a", "00a", "?00", "?00", "?00", "?00", "?00"], (None, true)),
            ("one validator counts once", &["00a", "=00a", "=00a"], (None, true)),
            ("by its later backup", &["00", "=00a", "00a", "00a"], (Some('a'), false)),
            ("nothing was paid", &["00__"; 7], (None, false)),
            ("a branch that was dropped", &["00!b"], (None, false)),
        ] {
            assert_eq!(chosen(backups), expected, "{case}");
        }
    }

    #[test]
    fn a_log_that_has_lost_its_end_vouches_for_no_end() {
        let [whole, cut, older] = [(0, false), (1, true), (1, false)].map(|(number, lacks_end)| Votes {
            validator: Some(SecretKey::derived("voter", number).public()),
            has_seat: true,
            lacks_end,
            ..Votes::default()
        });
        assert!(choose(&[(TOP, &older), (Height(9), &cut)], TOP, None).is_in_doubt, "nor does an older backup of it");
        assert!(choose(&[(TOP, &cut)], TOP, None).is_in_doubt);
        assert!(choose(&[(TOP, &cut)], Height(20), None).is_in_doubt, "though an archive has more than is left of it");
        assert!(!choose(&[(TOP, &whole)], Height(20), None).is_in_doubt);
        assert!(!choose(&[(TOP, &cut), (TOP, &whole)], TOP, None).is_in_doubt);
    }
}
