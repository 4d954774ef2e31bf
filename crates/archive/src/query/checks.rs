//! A list is checked as it is read, so that a row which was changed or lost gives an error, and not a wrong list.
//!
//! Each movement agrees with its transfer, and its balance follows from the one before. The oldest follows from the opening
//! balance, and the newest is held against one that the validators prove. If that has moved on, the writer's state bears it out.

use super::account::{Account, Walk, does_not_add_up};
use super::statement_pieces::Span;
use super::{Archive, Cursor, Direction, Movement};
use crate::{Error, balances, busy, calendar};
use client::{Client, ReadToken};
use ledger::opening;
use protocol::{Address, Amount, Height, Outcome, ShardId};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

/// The longest that a list waits for the validators' proof, and then again for the archive to get as far.
pub const PROOF_PATIENCE: Duration = Duration::from_secs(2);

/// The last movement that the archive has of an account, which an answer takes for the last that there was. If it has
/// none, this is the opening balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Newest {
    account: Address,
    pub cursor: Cursor,
    balance: Amount,
    /// How far the archive had the account's shard.
    written: (ShardId, Height),
    /// The answer takes some movement for the first, or finds none, and no opening balance bears that out.
    lacks_opening: bool,
}

/// An account's balance after a final block.
#[derive(Clone, Copy, Debug)]
pub struct ProvenBalance {
    pub shard: ShardId,
    pub height: Height,
    pub balance: Amount,
}

impl Newest {
    /// If so, [`Archive::check_newest`] has nothing to look for.
    pub fn agrees_with(&self, proven: &ProvenBalance) -> bool {
        proven.balance == self.balance
    }

    /// Whether no movement can be lost before the answer's oldest. An account without movements or money needs no opening.
    pub fn is_start_checked(&self, proven: &ProvenBalance) -> bool {
        !self.lacks_opening || (self.cursor == Cursor::START && self.agrees_with(proven))
    }

    /// Of an answer whose `earlier` part goes on with a `later` one.
    pub(super) fn of_both(earlier: Option<Self>, later: Option<Self>) -> Option<Self> {
        let unopened = earlier.filter(|it| it.lacks_opening);
        later.map(|it| Self { lacks_opening: it.lacks_opening || unopened.is_some(), ..it }).or(unopened)
    }

    /// The balance after a block that is no older than the answer. None if the validators do not give one in time.
    pub async fn ask_validators(&self, client: &Client, patience: Duration) -> Option<ProvenBalance> {
        let mut floor = ReadToken::default();
        floor.observe_credits(self.written.0, self.written.1, &[]);
        let read = client.balance(self.account, &mut floor, patience).await.ok()?;
        let header = &read.reading.at.header;
        Some(ProvenBalance { shard: header.shard, height: header.height, balance: read.balance() })
    }
}

impl Archive {
    /// Fails as damaged if a movement after the newest is lost, and as behind until the archive can tell.
    pub fn check_newest(&self, newest: &Newest, proven: &ProvenBalance) -> Result<(), Error> {
        if newest.agrees_with(proven) || (newest.lacks_opening && newest.cursor == Cursor::START) {
            return Ok(());
        }
        self.account(newest.account, |account| {
            // A later one is checked against it as it is read.
            if !account.movements(Walk::After(newest.cursor), 1)?.is_empty() {
                return Ok(());
            }
            let owner = account.owner();
            if [owner.shard, newest.written.0] != [proven.shard; 2] || owner.height < proven.height {
                // The next movement would begin with this balance, so there is no need to wait for it.
                if busy::balance_since(account.view, newest.account, newest.written)? == Some(newest.balance) {
                    return Ok(());
                }
                return Err(Error::Behind { shard: owner.shard, time: owner.time });
            }
            let rests_on_file = newest.cursor == Cursor::START && account.first_balance()?.is_none();
            let rests_on_false_file = || rests_on_file && !account.is_opening_file_true();
            if account.may_lack_blocks(newest.cursor, None) || rests_on_false_file() {
                return Ok(());
            }
            Err(Error::Damaged(format!(
                "it has lost the newest movements of {}, whose balance is not the one that the validators prove",
                newest.account
            )))
        })
    }
}

impl Account<'_> {
    /// What is left to check at the two ends of a statement.
    pub fn newest_of(&mut self, span: Span) -> Result<Option<Newest>, Error> {
        let unopened = self.page(Walk::After(span.after), 1)?.1.filter(|it| it.lacks_opening);
        let newest = self.page(Walk::After(span.last), 1)?.1;
        Ok(newest.map(|it| Newest { lacks_opening: unopened.is_some(), ..it }).or(unopened))
    }

    pub fn newest(&self, cursor: Cursor, balance: Amount, lacks_opening: bool) -> Newest {
        let owner = self.owner();
        Newest { account: self.address, cursor, balance, written: (owner.shard, owner.height), lacks_opening }
    }

    /// Where the archive's history begins, if the index has that.
    pub fn first_balance(&self) -> Result<Option<Amount>, Error> {
        balances::read(self.view, self.coverage.horizon().time, self.address)
    }

    /// Returns the balance before it, if the index has that, or else the file of opening balances is at hand.
    pub fn check_oldest(&self, oldest: Option<&Movement>) -> Result<Option<Amount>, Error> {
        if let Some(first) = self.first_balance()? {
            let has_gap = self.coverage.lacks_blocks_after(0..u64::MAX, |shard| self.was_in(shard));
            let stray = oldest.filter(|it| it.balance_before() != first && !has_gap);
            return stray.map_or(Ok(Some(first)), |it| Err(does_not_add_up(self.address, it.time())));
        }
        let opening = self.opening_file().and_then(|(_, path)| {
            let file = File::open(path).ok()?;
            opening::search(self.address, file.metadata().ok()?.len(), |entry, at| file.read_exact_at(entry, at)).ok()
        });
        match oldest.filter(|oldest| opening.is_some_and(|balance| balance != oldest.balance_before())) {
            Some(oldest) if !self.may_lack_blocks(Cursor::START, None) && self.is_opening_file_true() => {
                Err(does_not_add_up(self.address, oldest.time()))
            }
            _ => Ok(opening),
        }
    }

    fn opening_file(&self) -> Option<(ShardId, &Path)> {
        let shard = self.archive.genesis.directory.placement.route(self.address.bucket()).shard;
        Some((shard, self.archive.openings.get(usize::from(shard.0))?))
    }

    /// This reads all of it, so it is asked only before the index is blamed.
    fn is_opening_file_true(&self) -> bool {
        let (genesis, Some((shard, path))) = (&self.archive.genesis, self.opening_file()) else { return false };
        let (placement, summary) = (&genesis.directory.placement, &genesis.openings[usize::from(shard.0)]);
        fs::read(path).is_ok_and(|file| opening::read(placement, shard, &file, summary, || ()).is_ok())
    }

    /// Of neighbours, oldest first.
    pub fn check_balances<'a>(&self, movements: impl Iterator<Item = &'a Movement> + Clone) -> Result<(), Error> {
        for (earlier, later) in movements.clone().zip(movements.skip(1)) {
            let follows = earlier.cursor.position() < later.cursor.position()
                && (earlier.balance == later.balance_before()
                    || self.may_lack_blocks(earlier.cursor, Some(later.cursor)));
            if !follows {
                return Err(does_not_add_up(self.address, later.time()));
            }
        }
        Ok(())
    }

    /// Whether a gap, or blocks in doubt, may hide movements between these two. Without a second, up to the present.
    fn may_lack_blocks(&self, earlier: Cursor, later: Option<Cursor>) -> bool {
        let [generation, height, _] = earlier.position();
        let [later_generation, later_height, _] =
            later.map_or([self.generation().0.into(), u64::MAX, 0], |it| it.position());
        // The heights of two owners cannot be compared.
        let heights = if generation == later_generation { height..later_height } else { 0..u64::MAX };
        earlier.position() < self.first_position()
            || self.coverage.lacks_blocks_after(heights, |shard| self.was_in(shard))
    }
}

/// `place` is where the movement's row says that its transfer is, if that is in the same block.
pub(super) fn check_transfer(
    account: Address,
    movement: &Movement,
    place: Option<(ShardId, u64)>,
) -> Result<(), Error> {
    let Some(archived) = movement.transfer() else { return Ok(()) };
    let (transfer, settlement) = (&archived.transfer, &archived.settlement);
    let at = settlement.position;
    let is_in_place =
        |(shard, entry)| (at.shard, at.height.0, archived.entry()) == (shard, movement.cursor.position()[1], entry);
    // V1: one that is sealed is held only against its neighbours.
    let shows = |balance| settlement.balance.plain().is_none_or(|plain| plain == balance);
    let is_its_side = match movement.direction {
        // The settlement of a transfer to oneself shows the balance after both halves.
        Direction::Debit if transfer.payee == transfer.payer => {
            transfer.payer == account && shows(movement.balance_before())
        }
        Direction::Debit => transfer.payer == account && shows(movement.balance),
        Direction::Credit => transfer.payee == account,
    };
    let is_paid = matches!(settlement.outcome, Outcome::Paid(_));
    if is_paid && is_its_side && transfer.amount == movement.amount && place.is_none_or(is_in_place) {
        return Ok(());
    }
    let time = calendar::show(movement.time());
    Err(Error::Damaged(format!("the movement of {account} at {time} differs from its transfer")))
}
