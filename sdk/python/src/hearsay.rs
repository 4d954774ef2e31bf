//! Q2: what a list adds to the read token is its gateway's word. If that is false, no true answer ever covers the token.
//!
//! So when a call fails, that word is held against headers from well after it was given. If one refutes it, it is taken back.

use client::{Client, Options, ReadToken, Subject};
use protocol::Time;
use std::time::{Duration, SystemTime};
use tokio::task::JoinSet;

const PATIENCE: Duration = Duration::from_secs(2);

/// All that a client has seen final.
#[derive(Default)]
pub struct Seen {
    pub token: ReadToken,
    /// What the token would be without the gateway's word.
    firm: ReadToken,
    word: ReadToken,
    is_in_doubt: bool,
    has_lied: bool,
}

impl Seen {
    /// For what is proven, or comes from the caller.
    pub fn learn(&mut self, add: impl Fn(&mut ReadToken)) {
        add(&mut self.token);
        add(&mut self.firm);
    }

    /// Says whether the gateway is still believed.
    pub fn hear(&mut self, word: ReadToken) -> bool {
        if !self.has_lied {
            self.word.merge(&word);
            self.token.merge(&word);
        }
        !self.has_lied
    }

    /// The word to check, unless there is none, or that is under way.
    pub fn begin_doubt(&mut self) -> Option<ReadToken> {
        let begins = self.word != ReadToken::default() && !std::mem::replace(&mut self.is_in_doubt, true);
        begins.then(|| self.word.clone())
    }

    pub fn end_doubt(&mut self, is_refuted: bool) {
        self.is_in_doubt = false;
        if is_refuted {
            (self.token, self.word, self.has_lied) = (self.firm.clone(), ReadToken::default(), true);
        }
    }

    /// For a copy of the token that a call has added to. It may be from before the word was taken back.
    pub fn merge_copy(&mut self, copy: &ReadToken, had_lied: bool) {
        if had_lied == self.has_lied {
            self.token.merge(copy);
        }
    }

    pub fn has_lied(&self) -> bool {
        self.has_lied
    }
}

/// A shard that cannot be read refutes nothing.
pub async fn is_refuted(word: &ReadToken, client: &Client) -> bool {
    let leeway = Options::default().max_header_age;
    let after = Time::from(SystemTime::now()) + leeway;
    tokio::time::sleep(leeway * 3 / 2).await;
    let Ok(directory) = client.directory().await else { return false };
    let read = |shard| {
        let client = client.clone();
        async move { client.read(Subject::Counts(shard), &mut ReadToken::default(), PATIENCE).await }
    };
    let reads = JoinSet::from_iter(directory.shards().map(read)).join_all().await;
    reads.iter().flatten().any(|it| it.reading.at.header.time > after && word.is_refuted_by(&it.reading))
}
