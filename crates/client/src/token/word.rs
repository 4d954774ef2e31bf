//! Q2: what a list adds to a token is only its gateway's word, and must stay refutable wherever the token goes.
//!
//! A text therefore lists such a bound twice: first as far as it is proven, and then in full. A reader that does not
//! care takes the greater. A credit to anybody, with no time, has the proven version of the directory as its position.

use super::credits::{ANYBODY, Credit, Credits};
use super::{BadToken, Least, ReadToken};
use protocol::{ShardId, Time};

impl ReadToken {
    /// All that can be believed of a gateway's token for now. No header could refute that a credit has landed, or that
    /// it lies beyond the token's counts, and either would hide the stream's later credits.
    pub fn refutable(&self) -> Self {
        let mut credits = Credits::default();
        for credit in self.credits.with_overflow(usize::MAX) {
            match self.received.get((credit.to, credit.from)).checked_sub(1) {
                _ if credit.payee == ANYBODY => credits.add(credit),
                Some(last) => credits.add(Credit { position: credit.position.min(last), has_landed: false, ..credit }),
                None => {}
            }
        }
        Self { credits, ..self.clone() }
    }

    /// The bounds that are higher than in `earlier`.
    pub fn beyond(&self, earlier: &Self) -> Self {
        Self {
            heights: self.heights.beyond(&earlier.heights),
            sent: self.sent.beyond(&earlier.sent),
            received: self.received.beyond(&earlier.received),
            directory_version: if self.directory_version > earlier.directory_version {
                self.directory_version
            } else {
                0
            },
            credits: Credits::default(),
        }
    }

    /// Its text, which tells how much of it is `proven`.
    pub fn text_with_proven(&self, proven: &Self) -> String {
        let mut all = self.clone();
        all.merge(proven);
        let mut credits = all.credits.with_overflow(0);
        if proven.directory_version < all.directory_version {
            let (from, to, position) = (ShardId(0), ShardId(0), proven.directory_version);
            credits.push(Credit { payee: ANYBODY, from, to, position, time: Time(0), has_landed: false });
        }
        let bounds = Self {
            heights: all.heights.with_proven(&proven.heights),
            sent: all.sent.with_proven(&proven.sent),
            received: all.received.with_proven(&proven.received),
            ..all
        };
        bounds.text_with(&credits)
    }

    /// The part of a text that is proven, and the whole.
    pub fn parse_with_proven(text: &str) -> Result<(Self, Self), BadToken> {
        let (listed, all) = (Self::as_listed(text)?, text.parse::<Self>()?);
        let mark = listed.credits.with_overflow(0).into_iter().find(|it| it.payee == ANYBODY && it.time == Time(0));
        let mut proven = Self {
            heights: listed.heights.lowest(),
            sent: listed.sent.lowest(),
            received: listed.received.lowest(),
            directory_version: mark.map_or(u64::MAX, |it| it.position).min(all.directory_version),
            credits: all.credits.clone(),
        };
        if proven.received != all.received {
            proven = proven.refutable();
        }
        Ok((proven, all))
    }
}

impl<K: Copy + Ord, V: Copy + Ord + Default> Least<K, V> {
    fn beyond(&self, earlier: &Self) -> Self {
        Self(self.0.iter().copied().filter(|&(key, value)| value > earlier.get(key)).collect())
    }

    fn with_proven(&self, proven: &Self) -> Self {
        let mut both = Vec::from_iter(self.0.iter().flat_map(|&(key, value)| [(key, proven.get(key)), (key, value)]));
        both.dedup();
        Self(both)
    }

    fn lowest(mut self) -> Self {
        self.0.sort_unstable();
        self.0.dedup_by_key(|&mut (key, _)| key);
        self.0.retain(|&(_, value)| value != V::default());
        self
    }
}
