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
    /// What the token would be without the gateway's word.
    firm: ReadToken,
    word: ReadToken,
    /// The word as it was when it was last checked.
    confirmed: ReadToken,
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

    /// The word is none if there is nothing new to check.
    pub fn token_and_unconfirmed_word(&self) -> (ReadToken, Option<ReadToken>) {
        let is_new = self.word != ReadToken::default() && self.word != self.confirmed;
        (self.token.clone(), is_new.then(|| self.word.clone()))
    }

    pub fn judge(&mut self, word: ReadToken, is_refuted: bool) {
        if is_refuted { self.take_back() } else { self.confirmed = word }
    }

    /// The word to check, unless there is none, or that is under way.
    pub fn begin_doubt(&mut self) -> Option<ReadToken> {
        let begins = self.word != ReadToken::default() && !std::mem::replace(&mut self.is_in_doubt, true);
        begins.then(|| self.word.clone())
    }

    pub fn end_doubt(&mut self, is_refuted: bool) {
        self.is_in_doubt = false;
        if is_refuted {
            self.take_back();
        }
    }

    fn take_back(&mut self) {
        (self.token, self.word, self.has_lied) = (self.firm.clone(), ReadToken::default(), true);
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

/// A shard that cannot be read refutes nothing. It takes one read of each shard if the word is true, and else over ten
/// seconds, since a validator may lag.
pub async fn is_refuted(word: &ReadToken, client: &Client) -> bool {
    let after = Time::from(SystemTime::now()) + Options::default().max_header_age;
    let Ok(directory) = client.directory().await else { return false };
    let check = |shard| {
        let (client, word) = (client.clone(), word.clone());
        async move {
            while let Ok(read) = client.read(Subject::Counts(shard), &mut ReadToken::default(), PATIENCE).await
                && word.is_refuted_by(&read.reading)
            {
                if read.reading.at.header.time > after {
                    return true;
                }
                tokio::time::sleep(READ_AGAIN_AFTER).await;
            }
            false
        }
    };
    JoinSet::from_iter(directory.shards().map(check)).join_all().await.contains(&true)
}
