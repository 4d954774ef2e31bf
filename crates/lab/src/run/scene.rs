//! What the observer knows of one shard just now.

use crate::report::{Newcomer, Return, ShardFindings};
use protocol::wire::{Status, ValidatorState};
use protocol::{
    Bucket, Certificate, Committee, Height, Parcel, PublicKey, SEATS, Seat, ShardId, Slice, StreamEntry, Strength,
    Time, View,
};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug)]
pub struct Scene {
    pub committee: Committee,
    /// Of the latest final certificate, or 0 in an epoch that has none yet.
    pub view: View,
    /// How far its log is recorded.
    pub height: Height,
    /// Of the latest certificate with all seven votes of this committee.
    pub fast_height: Height,
    /// When its log last showed a transfer, an operation or a credit.
    pub last_payment: Time,
    /// None for a validator that did not answer last time.
    pub statuses: [Option<Status>; SEATS],
    /// How far each has told its hashes.
    pub told: [Height; SEATS],
    /// Set by the injector, so that the observer is not slowed by the very faults that it is to watch.
    pub faulted: BTreeSet<PublicKey>,
    /// G2: how many handovers it has made, and how many it has taken in.
    pub handed_over: u64,
    pub taken_over: u64,
    /// G2: how many credits came after their bucket had left.
    pub forwarded: u64,
    departed: BTreeSet<Bucket>,
    cursors: BTreeMap<ShardId, u64>,
    pub findings: ShardFindings,
}

impl Scene {
    pub fn new(first: &Committee) -> Self {
        Self {
            committee: first.clone(),
            view: View(0),
            height: Height(0),
            fast_height: Height(0),
            last_payment: Time(0),
            statuses: Default::default(),
            told: Default::default(),
            faulted: BTreeSet::new(),
            handed_over: 0,
            taken_over: 0,
            forwarded: 0,
            departed: BTreeSet::new(),
            cursors: BTreeMap::new(),
            findings: ShardFindings::default(),
        }
    }

    pub fn leader(&self) -> Seat {
        self.committee.leader(self.view)
    }

    pub fn is_active(&self, seat: Seat) -> bool {
        self.statuses[seat.index()].as_ref().is_some_and(|status| status.standing == ValidatorState::Active)
    }

    pub fn is_faulted(&self, seat: Seat) -> bool {
        self.faulted.contains(&self.committee.key(seat))
    }

    /// Whether it should come back, and has not yet. After the remedies, only the destroyed are faulted.
    pub fn is_awaited(&self, seat: Seat) -> bool {
        !self.is_active(seat) && !self.is_faulted(seat)
    }

    /// The most that its healthy validators have shown or said to be final.
    pub fn known_final(&self) -> Height {
        let healthy = Seat::all().filter(|&seat| !self.is_faulted(seat));
        healthy.flat_map(|seat| &self.statuses[seat.index()]).map(|it| it.final_height).fold(self.height, Height::max)
    }

    /// Whom to ask for blocks, from `seat` on. The leader has enough to do, and is asked only as a last resort.
    pub fn source(&self, seat: Seat, last_resort: bool) -> Seat {
        let suits =
            |&seat: &Seat| !self.is_faulted(seat) && (last_resort || (seat != self.leader() && self.is_active(seat)));
        seat.round().find(suits).unwrap_or(seat)
    }

    pub fn enter_epoch(&mut self, committee: Committee, seen: Time) {
        for seat in Seat::all().filter(|&seat| committee.key(seat) != self.committee.key(seat)) {
            self.findings.newcomers.push(Newcomer { seat, seated: seen, signing: None });
            (self.statuses[seat.index()], self.told[seat.index()], self.fast_height) = (None, Height(0), Height(0));
        }
        // The successions of epochs that changed no key may have been dropped before we asked for them (M5).
        self.findings.epochs += committee.epoch.0 - self.committee.epoch.0;
        (self.committee, self.view) = (committee, View(0));
    }

    /// A row is about to restart it. An earlier restart that has not led to a vote yet is cut short, and does not count.
    pub fn expect_return(&mut self, key: PublicKey) {
        self.findings.returns.retain(|it| it.key != key || it.voting.is_some());
        self.findings.returns.push(Return { key, started: None, voting: None });
    }

    pub fn note_start(&mut self, key: PublicKey, now: Time) {
        if let Some(expected) = self.findings.returns.iter_mut().rfind(|it| it.key == key) {
            expected.started.get_or_insert(now);
        }
    }

    /// `made` is the time of the certificate's block.
    pub fn note_certificate(&mut self, certificate: &Certificate, made: Time, seen: Time) {
        let view = certificate.statement.view;
        if view > self.view {
            self.findings.view_changes.push((seen, view.0 - self.view.0));
            self.view = view;
        }
        self.height = certificate.block().height;
        if certificate.strength() == Some(Strength::Fast) {
            self.fast_height = self.height;
        }
        for &(seat, _) in &certificate.signatures {
            if let Some(newcomer) = self.findings.newcomers.iter_mut().rfind(|newcomer| newcomer.seat == seat) {
                newcomer.signing.get_or_insert(seen);
            }
            let restart = self.findings.returns.iter_mut().rfind(|it| it.key == self.committee.key(seat));
            if let Some(restart) = restart.filter(|it| it.started.is_some_and(|started| started <= made)) {
                restart.voting.get_or_insert(seen);
            }
        }
    }

    pub fn note_steps_of_moves(&mut self, slice: &Slice) {
        let cursor = self.cursors.entry(slice.sender()).or_default();
        for (_, entry) in slice.span().zip(&slice.entries).filter(|(position, _)| position >= cursor) {
            match entry {
                StreamEntry::Order(order) if let Some((run, _)) = order.step() => {
                    self.handed_over += 1;
                    self.departed.extend(run.buckets());
                }
                StreamEntry::Parcel(parcel) if let Parcel::Title { buckets, .. } = &**parcel => {
                    self.taken_over += 1;
                    for (bucket, _) in buckets {
                        self.departed.remove(bucket);
                    }
                }
                // The first test spares the observer a hash for every credit of a run in which nothing moves.
                StreamEntry::Credit(credit) if !self.departed.is_empty() => {
                    self.forwarded += u64::from(self.departed.contains(&credit.payee.bucket()));
                }
                _ => {}
            }
        }
        *cursor = slice.span().end.max(*cursor);
    }
}
