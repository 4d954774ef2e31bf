//! Coverage: the rare things that a seed reached, as seen from outside. A campaign that reaches none proves little.

use super::checks::{Item, Seen, Truth};
use super::machine::{Role, Who};
use super::riders::{Errand, Wish};
use crate::check::keys::number_of;
use clap::ValueEnum;
use client::{Done, Payment, Unknown};
use consensus::{Note, Reason};
use governance::{Act, Cause};
use protocol::wire::{CatchUp, ConsensusMessage, PeerMessage, Refusal, ValidatorState};
use protocol::{AccountAction, Backing, Denial, OperationReceipt, Outcome, Rules};
use protocol::{AlreadyChecked, BlockId, Entry, Epoch, Height, Kind, QUORUM, Report, ShardId, View};
use std::collections::{BTreeMap, BTreeSet};
use validator::{Event, Input, Output, Validator};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Mark {
    /// A shard changed its view
    ViewChange,
    /// ...while it was brisk
    BriskViewChange,
    /// A new view started above the highest lock, on the strength of three tails
    StartFromTails,
    /// ...and that kept a block which was already final
    FinalBlockOnlyInTails,
    /// A view began in which a report listed a block that ends the epoch
    ViewChangeAtEpochEnd,
    /// A recovering validator asked to rejoin while its view was still opening
    RejoinDuringViewChange,
    /// A recovering validator took part again
    Rejoined,
    /// A harmed disk that nobody exposed was in doubt, until a muster or a rejoin cleared it
    OldDiskCleared,
    /// An operator had to vouch for the disk of a validator in doubt
    DiskTrusted,
    /// A short muster ended without a silent peer
    PeerLeftOut,
    /// The roll call exposed a disk that looked whole
    OldDiskDetected,
    /// A validator went on from a harmed disk that nobody exposed (R4)
    OldDiskUndetected,
    /// A process died while it removed old snapshots, and left one behind
    CrashedWhilePruning,
    /// An honest validator took a lock against its own votes, and stopped voting in that view
    StoppedVoter,
    /// Honest validators voted for two blocks at one height of one view
    HonestVotesSplit,
    /// Honest validators opened one view on two different starts
    HonestOpensSplit,
    /// A leader was proven to have proposed a forged signature
    ForgerCaught,
    /// A leader was proven to have equivocated
    EquivocatorCaught,
    /// A leader was suspected of leaving an entry out
    CensorSuspected,
    /// An honest validator voted with its window full
    FullWindow,
    /// A validator installed a peer's snapshot
    SnapshotInstalled,
    /// A validator refused a peer's snapshot
    BadSnapshotRefused,
    /// A validator served blocks from its log on disk
    BlocksServedFromDisk,
    /// A validator fetched a block that it had not been proposed
    BranchFetched,
    /// A client held a receipt before any honest validator knew that its block was final
    ReceiptAheadOfHonest,
    /// A receipt was proven through a later block's certificate
    ReceiptThroughHistory,
    /// A transfer executed as expired
    Expired,
    /// A transfer was refused as past its grace
    PastGrace,
    /// Block time went back
    TimeWentBack,
    /// A shard forgot a transfer
    TransferForgotten,
    /// A block attested a transfer anew that had run under clocks that were ahead
    SettlementRenewed,
    /// A final slice repeated credits that had already landed
    SliceOverlapped,
    /// A final slice introduced its sender's new committee
    SliceBroughtCommittee,
    /// An account came back to an earlier owner
    MovedBack,
    /// An account had three different owners
    ThreeOwners,
    /// An old owner sent a credit on
    CreditForwarded,
    /// ...and a second one sent it on again
    CreditForwardedTwice,
    /// A resend was answered by a new owner
    ResendAnsweredByNewOwner,
    /// A read was answered by an account's new owner
    ReadAtNewOwner,
    /// A fault struck while parcels were on their way
    StruckWithParcelsOut,
    /// A counterfeit or outrun command was answered, and had changed nothing
    CommandRejected,
    /// A standby took a seat in a ledger shard
    SeatReplaced,
    /// A standby took a seat in governance
    GovernorReplaced,
    /// The policy set out to replace a dead validator
    DeadReplaced,
    /// The policy set out to replace a proven equivocator
    LiarReplaced,
    /// The policy dismissed a standby that had not caught up
    StandbyGivenUp,
    /// A shard was marked stalled
    MarkedStalled,
    /// The policy drained a slow shard
    SlowDrained,
    /// The policy drained a shard that stayed stalled, or kept stalling
    StalledDrained,
    /// The policy moved buckets off an overloaded shard
    OverloadRelieved,
    /// A shard was added
    ShardAdded,
    /// A shard that had held buckets was retired
    ShardRetired,
    /// A shard that had lost three or four validators for good was rescued
    Rescued,
    /// ...and kept a fare whose fast certificate only its client had seen
    RescueKeptUnseenFare,
    /// A debit paid several legs. From here on, only seeds with operations reach them
    SplitPaid,
    /// A debit was denied, since another had changed the total
    SecondCaptureDenied,
    /// A debit was denied, since its authorization was closed or another key's
    ThiefDenied,
    /// An account or a card had no room for another record
    TooManyRecords,
    /// A resent operation was answered by a new owner
    OperationAnsweredByNewOwner,
    /// A debit was paid under an authorization that was made before a move
    PaidUnderMovedRecord,
    /// An operation ran on a network that had opened with rules 4
    OperatedAfterUpgrade,
    /// A key was repeated, and its first payment named. From here on, only seeds with keys reach them
    KeyRepeated,
    /// ...by a new owner of its account
    RepeatedAfterMove,
    /// ...in a shard that had been rescued
    RepeatedAfterRescue,
    /// ...where the first was of the network before a recovery
    RepeatedAfterRecovery,
    /// A key was denied as reused
    KeyReused,
    /// A keyed payment was denied, since the same was paid under rules 7
    RepeatedAfterUpgrade,
    /// A refund was denied, since its fare had had others
    RefundExceededFare,
    /// A refund was paid beside those of rules 7
    RefundedAfterUpgrade,
    /// An old till's return was denied under rules 8, since its fare had had a refund
    OldReturnRepeated,
    /// A refund was denied as too old
    RefundTooOld,
    /// A payment was denied, since a recovery may have lost its key
    GapDenied,
    /// A row was swept
    RowSwept,
    /// ...and its key paid again
    LapsedKeyPaidAgain,
    /// ...and its deposit released
    DepositReleased,
    /// An account moved with rows that had deposits
    DepositsMoved,
    /// A crowded bucket moved as copies, and was claimed
    CopiesClaimed,
    /// A payment was denied, since its account was frozen
    FrozenDenied,
    /// A transfer was declined, since its key had been replaced
    OldKeyDeclined,
    /// A key that is not the account's address paid as its owner
    NewKeyPaid,
    /// An owner was denied what only its controller may do
    OwnerOverruled,
    /// What was owed was paid under a key that had another party's row
    PaidBeside,
}

#[derive(Default)]
pub struct Marks {
    pub reached: BTreeSet<Mark>,
    machines: BTreeMap<usize, Watched>,
    honest_height: BTreeMap<ShardId, Height>,
    ballots: BTreeMap<(ShardId, Epoch, View, Kind, Height), BlockId>,
    decisions: u64,
}

#[derive(Default)]
struct Watched {
    standing: Option<ValidatorState>,
    is_open: bool,
    is_harmed: bool,
    origin: Option<BlockId>,
}

impl Marks {
    pub fn mark(&mut self, mark: Mark, reached: bool) {
        if reached {
            self.reached.insert(mark);
        }
    }

    pub fn observe(&mut self, seen: Seen, truth: &Truth) {
        match seen {
            Seen::Started(who, _) => self.machines.entry(who.machine).or_default().standing = None,
            Seen::DiskRolledBack(who) => self.machines.entry(who.machine).or_default().is_harmed = true,
            Seen::Polled { who, validator, .. } if who.role == Role::Honest => self.polled(who, validator, truth),
            Seen::Input(_, Input::LogRead(_, records)) => self.mark(Mark::BlocksServedFromDisk, !records.is_empty()),
            Seen::Output(who, Output::Event(event)) if who.role == Role::Honest => self.event(who, event),
            Seen::Output(who, Output::Send(_, message)) if who.role == Role::Honest => self.sent(who, message, truth),
            Seen::Answered(_, Errand { wish: Wish::Pay(_), .. }, Done::Pay(payment)) => self.paid(payment),
            Seen::Answered(_, _, Done::Submit(it)) if let Some(receipt) = it.receipt() => self.operated(receipt, truth),
            Seen::Answered(_, _, Done::Read(Ok(read))) => {
                self.mark(Mark::ReadAtNewOwner, read.reading.account.as_ref().is_some_and(|it| it.generation().0 > 1));
            }
            Seen::Governed(signed, governed) => {
                self.mark(Mark::CommandRejected, governed.state.decision_on(&signed.command).is_none());
            }
            _ => {}
        }
        for decision in truth.decisions_after(&mut self.decisions) {
            let mark = match (&decision.cause, decision.outcome.as_deref()) {
                (Cause::Dead { .. }, _) => Mark::DeadReplaced,
                (Cause::Lied(_), _) => Mark::LiarReplaced,
                (Cause::NeverCaughtUp { .. }, _) => Mark::StandbyGivenUp,
                (Cause::Stalled { .. }, _) => Mark::MarkedStalled,
                (Cause::Slow { .. }, _) => Mark::SlowDrained,
                (Cause::StaysStalled { .. } | Cause::KeepsStalling { .. }, _) => Mark::StalledDrained,
                (Cause::Overloaded { .. }, _) => Mark::OverloadRelieved,
                (Cause::Settled { .. }, _) => Mark::ShardRetired,
                (_, Ok([Act::Found(..)])) => Mark::ShardAdded,
                _ => continue,
            };
            self.mark(mark, true);
        }
    }

    /// At the end of a run.
    pub fn read_books(&mut self, Truth { books, genesis, governance, .. }: &Truth) {
        for owners in books.accounts().map(|account| books.owners(account)) {
            let distinct = owners.iter().collect::<BTreeSet<_>>().len();
            self.mark(Mark::MovedBack, distinct < owners.len());
            self.mark(Mark::ThreeOwners, distinct >= 3);
        }
        for table in books.tables() {
            self.mark(Mark::RowSwept, table.tally.0 > 0);
            self.mark(
                Mark::PaidBeside,
                table.rows().any(|it| matches!(it.subject, protocol::RowSubject::Beside { .. })),
            );
            self.mark(Mark::DepositReleased, table.tally.1 > 0);
        }
        self.mark(Mark::LapsedKeyPaidAgain, books.promises.lapsed > 0);
        let is_deposited =
            |item: &Item| matches!(item, Item::Rows(rows, _) if rows.iter().any(|it| it.backing == Backing::Deposit));
        self.mark(Mark::DepositsMoved, books.items().any(is_deposited));
        self.mark(Mark::CopiesClaimed, books.items().any(|it| matches!(it, Item::Claim(..))));
        for memory in books.memories() {
            self.mark(Mark::TimeWentBack, memory.tally.setbacks > 0);
            self.mark(Mark::TransferForgotten, memory.tally.forgotten > 0);
            self.mark(Mark::SettlementRenewed, memory.tally.renewed > 0);
        }
        let forwardings = books.fates().map(|fate| fate.forwardings).max().unwrap_or_default();
        self.mark(Mark::CreditForwarded, forwardings >= 1);
        self.mark(Mark::CreditForwardedTwice, forwardings >= 2);
        for (first, last) in genesis.directory.committees.iter().zip(&governance.directory().committees) {
            let mark = if first.shard() == ShardId::GOVERNANCE { Mark::GovernorReplaced } else { Mark::SeatReplaced };
            let was_rescued =
                governance.directory().notices.charters.iter().any(|it| it.committee.scope == first.scope);
            self.mark(mark, first.keys() != last.keys() && !was_rescued);
        }
    }

    fn polled(&mut self, who: &Who, validator: &Validator, truth: &Truth) {
        let (voting, tip) = (validator.replica().voting(), validator.chain().tip());
        let watched = self.machines.entry(who.machine).or_default();
        (watched.is_open, watched.origin) = (voting.is_open(), Some(validator.chain().origin()));
        self.mark(Mark::BriskViewChange, !voting.is_open() && validator.replica().detector().is_busy());
        self.mark(Mark::StoppedVoter, voting.has_stopped());
        self.mark(Mark::FullWindow, voting.is_open() && !voting.has_stopped() && voting.next_parent().is_none());
        let height = self.honest_height.entry(who.shard).or_default();
        if tip.id().height > *height {
            *height = tip.id().height;
            for entry in tip.block().iter().flat_map(|block| &block.body.entries) {
                let Entry::Slice(slice) = entry else { continue };
                let landed = truth.books.stream(slice.sender(), who.shard).landed.get(slice.span().start as usize);
                self.mark(Mark::SliceOverlapped, !slice.entries.is_empty() && landed < Some(&tip.id().height));
                self.mark(Mark::SliceBroughtCommittee, !slice.successions.is_empty());
            }
        }
    }

    fn event(&mut self, who: &Who, event: &Event) {
        let mark = match event {
            Event::Consensus(Note::EnteredView(_)) => Mark::ViewChange,
            Event::Consensus(Note::CaughtForging(..)) => Mark::ForgerCaught,
            Event::Consensus(Note::Caught(_)) => Mark::EquivocatorCaught,
            Event::Consensus(Note::Suspected(_, Reason::Censors)) => Mark::CensorSuspected,
            Event::Consensus(Note::LeftOut(_)) => Mark::PeerLeftOut,
            Event::InstalledSnapshot(_) => Mark::SnapshotInstalled,
            Event::BadSnapshot { .. } => Mark::BadSnapshotRefused,
            Event::Consensus(Note::ValidatorState(standing)) => {
                let watched = self.machines.entry(who.machine).or_default();
                let was_harmed = *standing == ValidatorState::Active && std::mem::take(&mut watched.is_harmed);
                match (watched.standing.replace(*standing), standing) {
                    (Some(ValidatorState::Asking | ValidatorState::InDoubt), ValidatorState::Recovering) => {
                        Mark::OldDiskDetected
                    }
                    (Some(ValidatorState::Recovering), ValidatorState::Active) => Mark::Rejoined,
                    (Some(ValidatorState::InDoubt), _) if was_harmed => Mark::OldDiskCleared,
                    _ if was_harmed => Mark::OldDiskUndetected,
                    _ => return,
                }
            }
            _ => return,
        };
        self.mark(mark, true);
    }

    fn sent(&mut self, who: &Who, message: &PeerMessage, truth: &Truth) {
        match message {
            PeerMessage::Consensus(ConsensusMessage::NewView(reports)) => drop(self.new_view(who, reports, truth)),
            PeerMessage::Consensus(ConsensusMessage::SignedStatement(ballot)) => {
                let it = ballot.statement;
                let height = if it.kind == Kind::Open { Height(0) } else { it.block.height };
                let first = *self.ballots.entry((who.shard, it.epoch, it.view, it.kind, height)).or_insert(it.block);
                let mark = if it.kind == Kind::Open { Mark::HonestOpensSplit } else { Mark::HonestVotesSplit };
                self.mark(mark, first != it.block);
            }
            PeerMessage::Forward(entries) if matches!(entries[..], [Entry::Rejoin(_)]) => {
                let watched = &self.machines[&who.machine];
                self.mark(
                    Mark::RejoinDuringViewChange,
                    watched.standing == Some(ValidatorState::Recovering) && !watched.is_open,
                );
            }
            PeerMessage::CatchUp(CatchUp::Branch(blocks)) => self.mark(Mark::BranchFetched, !blocks.is_empty()),
            _ => {}
        }
    }

    fn new_view(&mut self, who: &Who, reports: &[Report; QUORUM], truth: &Truth) -> Option<()> {
        let (committee, origin) =
            (truth.committee(who.shard, reports[0].claim.epoch)?, self.machines[&who.machine].origin?);
        let verify = |report: &Report| report.clone().verify(committee, origin, &AlreadyChecked).ok();
        let start = consensus::choose_start(reports.iter().map(verify).collect::<Option<Vec<_>>>()?.first_chunk()?);
        let claims = || reports.iter().map(|report| &report.claim);
        let lock = claims().max_by_key(|claim| (claim.lock_view, claim.lock.height))?.lock;
        self.mark(Mark::StartFromTails, start != lock);
        self.mark(Mark::FinalBlockOnlyInTails, start != lock && truth.height(who.shard) > lock.height);
        let mut listed = claims().flat_map(|claim| claim.tail.iter().chain([&claim.lock.hash]));
        let ends_epoch = |hash| {
            truth.block(hash).is_some_and(|it| it.header.epoch == committee.epoch && it.header.successor.is_some())
        };
        self.mark(Mark::ViewChangeAtEpochEnd, listed.any(ends_epoch));
        Some(())
    }

    fn operated(&mut self, OperationReceipt { operation, settlements, anchor }: &OperationReceipt, truth: &Truth) {
        let (outcome, shard) = (settlements[0].0.outcome, settlements[0].0.position.shard);
        let is_debit = matches!(operation.action, AccountAction::Debit(_));
        let made = operation.authorization().and_then(|id| truth.books.fate(&id));
        let has_moved = made.is_some_and(|it| it.position.shard != shard);
        self.mark(Mark::SplitPaid, settlements.len() > 1);
        self.mark(Mark::SecondCaptureDenied, outcome == Outcome::Denied(Denial::UnexpectedTotal));
        self.mark(Mark::ThiefDenied, is_debit && outcome == Outcome::Denied(Denial::NotAuthorized));
        self.mark(Mark::TooManyRecords, outcome == Outcome::Denied(Denial::TooMany));
        self.mark(Mark::OperationAnsweredByNewOwner, anchor.header().shard != shard);
        self.mark(Mark::PaidUnderMovedRecord, is_debit && outcome.is_success() && has_moved);
        self.mark(Mark::OperatedAfterUpgrade, truth.genesis.rules() < Rules::V5);

        let (first, denied) = (settlements[0].0.first(), |why| outcome == Outcome::Denied(why));
        let paid_in = first.and_then(|it| truth.books.fate(&it)).map(|it| it.position);
        let mut rescues =
            truth.governance.directory().notices.charters.iter().filter(|it| it.committee.shard() == shard);
        let is_rescued =
            paid_in.is_some_and(|at| rescues.any(|it| it.start.is_some_and(|start| at.height <= start.height)));
        self.mark(Mark::KeyRepeated, first.is_some());
        self.mark(Mark::RepeatedAfterMove, paid_in.is_some_and(|it| it.shard != shard));
        self.mark(Mark::RepeatedAfterRescue, is_rescued);
        self.mark(Mark::RepeatedAfterRecovery, first.is_some_and(|it| it.0 == [it.0[0]; 32]));
        self.mark(Mark::KeyReused, denied(Denial::KeyReused));
        self.mark(Mark::RepeatedAfterUpgrade, denied(Denial::Repeated) && operation.action.idempotency().is_some());
        self.mark(Mark::RefundExceededFare, matches!(outcome, Outcome::Denied(Denial::ExceedsFare(sum)) if sum.0 > 0));
        let earlier = operation.action.refund().and_then(|it| it.earlier).filter(|it| it.count > 0);
        self.mark(
            Mark::RefundedAfterUpgrade,
            outcome.is_success() && earlier.is_some() && truth.genesis.rules() == Rules::V7,
        );
        let is_return = number_of(operation) == Some(0) && truth.genesis.rules() >= Rules::V8;
        self.mark(Mark::OldReturnRepeated, is_return && denied(Denial::Repeated));
        self.mark(Mark::RefundTooOld, denied(Denial::TooOld));
        self.mark(Mark::GapDenied, denied(Denial::Gap));
        self.mark(Mark::FrozenDenied, denied(Denial::Frozen));
        self.mark(Mark::OwnerOverruled, denied(Denial::NotController));
        let is_by_new_key = operation.signer != operation.account.0 && operation.authorization().is_none();
        self.mark(Mark::NewKeyPaid, is_by_new_key && matches!(outcome, Outcome::Paid(_)));
    }

    fn paid(&mut self, payment: &Payment) {
        self.mark(Mark::Expired, matches!(payment, Payment::Expired(_)));
        self.mark(Mark::PastGrace, matches!(payment, Payment::Unknown(Unknown::Refused(Refusal::PastGrace))));
        if let Some(receipt) = payment.receipt() {
            let position = receipt.settlement.position;
            self.mark(Mark::OldKeyDeclined, receipt.settlement.balance == crate::check::control::HIDDEN);
            self.mark(Mark::ResendAnsweredByNewOwner, receipt.anchor.header().shard != position.shard);
            self.mark(Mark::ReceiptThroughHistory, receipt.anchor.ancestor.is_some());
            self.mark(Mark::ReceiptAheadOfHonest, self.honest_height.get(&position.shard) < Some(&position.height));
        }
    }
}
