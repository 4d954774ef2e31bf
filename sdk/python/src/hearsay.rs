//! Q2: what a list adds to the read token is its gateway's word. If that is false, no true answer ever covers the token.
//!
//! So when a call fails, or the token is handed on, that word is held against headers from well after it was given. If one refutes it, it is taken back.

use client::{Client, Options, ReadToken, Subject};
use protocol::Time;
use std::time::{Duration, SystemTime};
use tokio::task::JoinSet;

const PATIENCE: Duration = Duration::from_secs(2);
const READ_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// All that a client has seen final.
#[derive(Default)]
pub struct Seen {
    pub token: ReadToken,
    /// What the token would be without any gateway's word.
    pub proven: ReadToken,
    word: ReadToken,
    /// Some of the word came in another client's token. The gateway repeats that, and is not to blame for it.
    is_inherited: bool,
    is_in_doubt: bool,
    has_lied: bool,
    retractions: u64,
}

/// What a call has taken of the token, to add to it.
pub struct Loan {
    token: ReadToken,
    retractions: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Confirmed,
    /// A shard could not be read.
    Open,
    Refuted,
}

impl Seen {
    /// For what is proven.
    pub fn learn(&mut self, add: impl Fn(&mut ReadToken)) {
        add(&mut self.token);
        add(&mut self.proven);
    }

    /// For another client's token.
    pub fn inherit(&mut self, proven: &ReadToken, all: &ReadToken) {
        self.learn(|token| token.merge(proven));
        if all != proven {
            self.is_inherited = true;
            self.add_word(all);
        }
    }

    /// Says whether the gateway is still believed.
    pub fn hear(&mut self, word: &ReadToken) -> bool {
        if !self.has_lied {
            self.add_word(word);
        }
        !self.has_lied
    }

    fn add_word(&mut self, word: &ReadToken) {
        let word = word.refutable();
        self.word.merge(&word);
        self.token.merge(&word);
    }

    pub fn word(&self) -> Option<Loan> {
        (self.word != ReadToken::default()).then(|| self.lend(self.word.clone()))
    }

    /// The word to check, unless there is none, or that is under way.
    pub fn begin_doubt(&mut self) -> Option<Loan> {
        self.word().filter(|_| !std::mem::replace(&mut self.is_in_doubt, true))
    }

    pub fn end_doubt(&mut self) {
        self.is_in_doubt = false;
    }

    pub fn judge(&mut self, word: &Loan, verdict: Verdict) {
        match verdict {
            _ if word.retractions != self.retractions => return,
            Verdict::Open => return,
            Verdict::Confirmed => {
                self.proven.merge(&word.token);
                if self.word != word.token {
                    return;
                }
            }
            Verdict::Refuted => {
                self.token = self.proven.clone();
                self.has_lied |= !self.is_inherited;
                self.retractions += 1;
            }
        }
        (self.word, self.is_inherited) = (ReadToken::default(), false);
    }

    pub fn lend(&self, token: ReadToken) -> Loan {
        Loan { token, retractions: self.retractions }
    }

    /// What the call has added is proven. The rest may be a word that has been taken back meanwhile.
    pub fn take_in(&mut self, loan: &Loan, grown: &ReadToken) {
        let added = if loan.token == ReadToken::default() { grown.clone() } else { grown.beyond(&loan.token) };
        self.learn(|token| token.merge(&added));
        if loan.retractions == self.retractions {
            self.token.merge(grown);
        }
    }
}

/// It takes one read of each shard if the word is true, and else over ten seconds, since a validator may lag.
pub async fn check(word: &Loan, client: &Client) -> Verdict {
    let after = Time::from(SystemTime::now()) + Options::default().max_header_age;
    let Ok(directory) = client.directory().await else { return Verdict::Open };
    let check = |shard| {
        let (client, word) = (client.clone(), word.token.clone());
        async move {
            while let Ok(read) = client.read(Subject::Counts(shard), &mut ReadToken::default(), PATIENCE).await {
                if !word.is_refuted_by(&read.reading) {
                    return Verdict::Confirmed;
                }
                if read.reading.at.header.time > after {
                    return Verdict::Refuted;
                }
                tokio::time::sleep(READ_AGAIN_AFTER).await;
            }
            Verdict::Open
        }
    };
    let verdicts = JoinSet::from_iter(directory.shards().map(check)).join_all().await;
    verdicts.into_iter().max().unwrap_or(Verdict::Open)
}
