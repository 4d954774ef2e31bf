//! N3: what a follower does when no validator has its next block.

use super::{Follower, RETRY_PAUSE};
use crate::follow::Shared;
use crate::record::{self, Entry, Tip};
use crate::{Error, Indexer, calendar};
use chain::Chain;
use client::Unknown;
use protocol::wire::Refusal;
use protocol::{Directory, Height, SEATS, Seat, ShardId, WEAK_QUORUM, Zip215};
use std::collections::BTreeSet;
use std::time::Duration;

/// To execute past a snapshot puts blocks in the gap. So one that is dated no further ahead is always waited for.
const MAX_WAIT_FOR_DATE: Duration = Duration::from_secs(3600);

impl Follower<'_> {
    /// Those that the operator has not given up.
    pub(super) fn awaited(&self) -> Vec<Seat> {
        Seat::all().filter(|&seat| !self.shared.settings.without.contains(&(self.shard, seat))).collect()
    }

    /// Whether all of those say that they lack the block after this one.
    pub(super) fn is_gone_after(&mut self, height: Height) -> bool {
        self.salvage.holders = self.salvage.may_hold(height.next(), &self.awaited());
        self.salvage.holders.is_empty()
    }

    /// For the end of a complaint.
    pub(super) fn advice_on_holders(&self) -> String {
        let holders = self.awaited().into_iter().filter(|seat| self.salvage.holders.contains(seat));
        let names = Vec::from_iter(holders.map(|seat| format!("{}/{seat}", self.shard))).join(",");
        if names.is_empty() || !self.shared.settings.accept_gaps {
            return String::new();
        }
        format!(
            ". No gap is accepted while {names} may hold its blocks. Start them, or give up what they hold with --without {names}"
        )
    }

    /// N3: before it gives blocks up, it goes on from the oldest snapshot that the validators keep. Says whether it did, or
    /// will try again.
    pub(super) fn salvages(&mut self) -> Result<bool, Error> {
        // G2: a state after the last block in its notice has nothing to be checked against.
        let end = self.end();
        match self.salvage.oldest_state(self.height(), &self.awaited(), || self.source.committees()) {
            Ok(Some(chain)) if end.is_some_and(|end| chain.tip().id().height >= end.height) => return Ok(false),
            Ok(Some(chain)) if end.is_some_and(|end| !self.is_state_in_notice(&chain, end)) => {
                self.complain(&"no blocks lead from a snapshot to the history in its retirement notice");
            }
            Ok(Some(chain)) if Indexer::is_in_future(&chain, calendar::now()) => self.wait_or_pass(chain)?,
            Ok(Some(chain)) if Indexer::is_mid_move(&chain) => self.pass(chain, Indexer::is_mid_move)?,
            // The disk's failure must cost no seat a try.
            Ok(Some(chain)) => self.skip_to(chain.clone()).inspect_err(|_| self.salvage.keep(chain))?,
            Ok(None) => return Ok(false),
            Err(why) => {
                self.complain(&why);
                self.stop.sleep(RETRY_PAUSE);
            }
        }
        Ok(true)
    }

    /// This state is dated in the future. The wrong clock may be ours, unless a later state shows that the shard's went back.
    fn wait_or_pass(&mut self, chain: Chain) -> Result<(), Error> {
        let is_far = |state: &Chain| Indexer::is_in_future(state, calendar::now() + MAX_WAIT_FOR_DATE);
        if is_far(&chain) && self.state_after(&chain).is_some_and(|it| !Indexer::is_in_future(&it, calendar::now())) {
            return self.pass(chain, is_far);
        }
        self.salvage.keep(chain);
        self.complain(&"the snapshot to go on from is dated in the future. Check this machine's clock");
        self.source.failed();
        self.stop.sleep(RETRY_PAUSE);
        Ok(())
    }

    /// A present state that was made after this one. A retired shard has none, so governance's stands in.
    fn state_after(&mut self, chain: &Chain) -> Option<Chain> {
        let genesis = &self.shared.genesis;
        if !self.is_retired {
            return self.source.state(genesis).ok().filter(|it| it.tip().id().height > chain.tip().id().height);
        }
        let state = self.governance.state(genesis).ok().filter(|it| it.directory().is_retired(self.shard));
        // Another seat is asked next time.
        self.governance.failed();
        state
    }

    /// No gap can end at this state, and a saved snapshot is the same at every try. So this executes the blocks after it,
    /// and writes none, until one can or no seat gives the next.
    fn pass(&mut self, mut chain: Chain, is_unfit: impl Fn(&Chain) -> bool) -> Result<(), Error> {
        let (height, mut misses, mut said_gone) = (chain.tip().id().height, 0, BTreeSet::new());
        while is_unfit(&chain) && misses < 3 * SEATS && !self.stop.is_asked() {
            let tip = Tip::of(&chain);
            match self
                .source
                .blocks(tip.id.height.next(), false)
                .map(|run| (self.check(&tip, &run, Duration::MAX), run))
            {
                Ok((Ok(warrants), run)) => {
                    record::execute(&mut chain, warrants, run, &Zip215, |_, _, _, _| ())?;
                    (misses, said_gone) = (0, BTreeSet::new());
                }
                missed => {
                    if matches!(missed, Err(Unknown::Refused(Refusal::Gone))) {
                        said_gone.insert(self.source.seat());
                    }
                    self.source.failed();
                    misses += 1;
                }
            }
        }
        // Unless an honest validator says that the blocks are gone, they may be given later.
        let is_lost = is_unfit(&chain)
            && (said_gone.len() >= WEAK_QUORUM || (self.is_retired && !self.source.is_busy()))
            && self.is_gone_after(chain.tip().id().height);
        if is_unfit(&chain) {
            self.complain(&"no validator gives the blocks after the snapshot to go on from");
            self.stop.sleep(RETRY_PAUSE);
        }
        self.salvage.pass_over(height, (!is_lost).then_some(chain));
        Ok(())
    }

    pub(super) fn skip(&mut self) -> Result<(), Error> {
        match self.source.state(&self.shared.genesis) {
            // Only now, or an outage of the shard would use up the tries.
            Ok(_) if self.salvages()? => {}
            Ok(chain) if chain.tip().id().height > self.height() => self.skip_to(chain)?,
            Ok(_) => self.miss(&"a validator's state is older than the archive's"),
            Err(why) => self.miss(&why),
        }
        Ok(())
    }

    fn skip_to(&mut self, chain: Chain) -> Result<(), Error> {
        let Some(chain) = self.renew_warrants(chain) else { return Ok(()) };
        if Indexer::is_in_future(&chain, calendar::now()) || Indexer::is_mid_move(&chain) {
            self.miss(&"a validator's state is in the middle of a move, or dated in the future");
            return Ok(());
        }
        self.writer.record().keep_snapshot(&chain)?;
        self.writer.append(self.shard, &Entry::Gap(Tip::of(&chain)));
        self.source.succeeded();
        tracing::warn!("shard {} has a gap: the archive goes on from height {}", self.shard, self.height());
        Ok(())
    }

    /// M5: a stranger's state, with new warrants from governance. A state that waits for those is kept.
    pub(super) fn renew_warrants(&mut self, offered: Chain) -> Option<Chain> {
        let none = Chain::stateless(self.shared.genesis.clone(), ShardId::GOVERNANCE);
        let renewed = offered.clone().with_warrants(&none, |shown| self.warrants(|it| *it == shown.charter).pop());
        if renewed.is_none() {
            let Shared { client, runtime, .. } = self.shared;
            let are_listed = |known: &Directory| {
                offered.lineage().warrants().all(|shown| known.notices.charters.contains(&shown.charter))
            };
            if runtime.block_on(client.governances_directory()).is_ok_and(|known| are_listed(&known)) {
                self.salvage.keep(offered);
            }
            self.miss(&"no validator of governance has shown a warrant of the state to go on from");
            self.stop.sleep(RETRY_PAUSE);
        }
        renewed
    }
}
