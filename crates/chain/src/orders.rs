//! Governance's part in a block: a ledger shard follows its changes and orders, and its own blocks make them.
//!
//! A certified stream holds only what its sender's execution put there, and `precedence` has seen that this
//! branch is ready for it. So nothing here needs checking.

use crate::TOO_MANY_REJOINS;
use crate::execution::Execution;
use crate::machine::Machine;
use protocol::{Change, Committee, Confirmation, Height, HistoryRoot, Order, Parcel, Seat, ShardId, StreamEntry};
use std::sync::Arc;

impl Execution<'_> {
    /// Before the first entry.
    pub(crate) fn open_duties(&mut self) {
        if let Machine::Governance(governance) = &mut self.state.machine {
            Arc::make_mut(governance).begin_block(self.time);
        }
        if self.state.duties.confirm_committee {
            Arc::make_mut(&mut self.state.duties).confirm_committee = false;
            self.confirm_committee();
        }
        // A block cannot hold its own hash, so its child takes note of it.
        if self.state.duties.is_passing_on {
            let history = &self.state.history;
            let passed_on_until = HistoryRoot { height: Height(history.len() - 1), root: history.root() };
            let duties = Arc::make_mut(&mut self.state.duties);
            (duties.is_passing_on, duties.passed_on_until) = (false, passed_on_until);
        }
    }

    pub(crate) fn confirm_committee(&mut self) {
        self.confirm(Confirmation::Sits(Box::new(Committee::clone(&self.state.committee))));
    }

    /// G4. Only the seat's own key can sign a rejoin, so the count needs no witness.
    pub(crate) fn report_rejoins(&mut self, seat: Seat) {
        let rejoins = self.state.rejoins.unforgiven(seat, self.time);
        if rejoins.saturating_sub(self.state.rejoins.shared(self.time)) >= TOO_MANY_REJOINS {
            self.confirm(Confirmation::KeepsRejoining { validator: self.state.committee.key(seat), rejoins });
        }
    }

    pub(crate) fn confirm(&mut self, confirmation: Confirmation) {
        self.send(ShardId::GOVERNANCE, StreamEntry::Confirmation(Box::new(confirmation)));
    }

    /// Governance has no stream to itself: what it tells itself takes effect at once.
    fn send(&mut self, to: ShardId, entry: StreamEntry) {
        if to == self.chain.shard() {
            self.receive(to, self.height(), &entry);
        } else if !self.state.directory.is_retired(to) {
            self.state.streams.send(to, entry);
        }
    }

    /// X2, X4: applies the next entry of a stream. It cannot fail. The sender had sent it by `height`.
    pub(crate) fn receive(&mut self, sender: ShardId, height: Height, entry: &StreamEntry) {
        // U4: whoever sent it had switched, so the operators' command is final.
        self.raise_rules(entry.rules());
        match entry {
            StreamEntry::Credit(credit) => {
                let (machine, mut outbox) = self.state.machine_and_outbox();
                let is_forwarded =
                    machine.credit(&self.places.account(credit.payee), *credit, &mut outbox).position.is_some();
                if is_forwarded {
                    Arc::make_mut(&mut self.state.duties).is_passing_on = true;
                    self.state.depend_on(sender, height);
                }
            }
            StreamEntry::Parcel(parcel) => {
                self.take_in(parcel);
                if let Parcel::Title { .. } = **parcel {
                    self.state.depend_on(sender, height);
                }
            }
            StreamEntry::Change(change) => self.follow(change),
            StreamEntry::Order(order) => self.obey(order),
            StreamEntry::Confirmation(confirmation) => {
                self.state.machine.governance_mut().confirm(sender, confirmation)
            }
        }
    }

    fn follow(&mut self, change: &Change) {
        Arc::make_mut(&mut self.state.directory).apply(change);
        self.directory_changed();
        match change {
            // Only now may a new shard be given buckets: the directory of the genesis would misroute its credits.
            Change::Whole(_) => self.confirm_committee(),
            Change::Flushed { settled, .. } => self.settle(settled),
            Change::Close(shard) => _ = Arc::make_mut(&mut self.state.duties).closed.insert(*shard),
            Change::Retire(shard, _) => _ = Arc::make_mut(&mut self.state.duties).closed.remove(shard),
            // A rescue calls the replacement off, and the key may be a survivor's.
            Change::Charter(it) => _ = Arc::make_mut(&mut self.state.duties).set_aside.remove(&it.committee.shard()),
            _ => {}
        }
    }

    fn directory_changed(&mut self) {
        let state = &mut self.state;
        state.directory_hash = None;
        self.reintroduced.extend(state.streams.follow(&state.directory));
        let placement = &state.directory.placement;
        let departed = &mut Arc::make_mut(&mut state.duties).departed;
        departed.retain(|&bucket, route| placement.route(bucket).generation < route.generation);
        state.drop_dependencies_known_to_all();
    }

    fn obey(&mut self, order: &Order) {
        match order {
            &Order::HandOver { run, to } => {
                let memory = self.remembered(run);
                self.hand_over(run, to, &memory, false);
            }
            &Order::HandOverInBatches { run, to, batch } => self.begin_departure(run, to, batch),
            Order::Seat { sitting, seat, member, rejoin } if **sitting == self.state.committee.keys() => {
                self.seating = Some((*seat, member.clone()));
                self.newcomers_rejoin = rejoin.filter(|_| !sitting.contains(&member.key)).map(|nonce| (*seat, nonce));
                Arc::make_mut(&mut self.state.duties).confirm_committee = true;
            }
            Order::Seat { .. } => {}
            &Order::SetAside { shard, keys, decision, attempt } => {
                let duties = Arc::make_mut(&mut self.state.duties);
                duties.set_aside.insert(shard, keys);
                duties.previewed.retain(|it| (ShardId::GOVERNANCE, *it) != (shard, keys));
                self.confirm(Confirmation::SetAside { keys, decision, attempt });
            }
            Order::CountAgain { shard } => _ = Arc::make_mut(&mut self.state.duties).set_aside.remove(shard),
            Order::Roles(roles) => self.state.extension.roles = roles.clone(),
            Order::Operators(operators) => {
                let are_new = *operators != self.chain.genesis().constitution.operators;
                self.state.extension.operators = are_new.then(|| operators.clone());
            }
            &Order::Rules(rules) => self.confirm(Confirmation::Switched(rules)),
            &Order::Suspend { is_suspended, decision } => {
                self.state.extension.is_suspended = is_suspended;
                self.confirm(Confirmation::Suspended { decision });
            }
            Order::Flush { round } => {
                let lengths = self.state.streams.table().into_iter().map(|counts| counts.sent).collect();
                Arc::make_mut(&mut self.state.duties).flush = Some((*round, lengths));
            }
        }
    }

    /// After the last entry.
    pub(crate) fn close_duties(&mut self) {
        if let Some((round, lengths)) = &self.state.duties.flush
            && self.state.streams.peers().zip(lengths).all(|(peer, &length)| peer.acknowledged.entries >= length)
        {
            let (height, history) = (self.height(), self.state.duties.passed_on_until);
            self.confirm(Confirmation::Flushed { round: *round, height, history });
            Arc::make_mut(&mut self.state.duties).flush = None;
        }
        if let Machine::Governance(governance) = &mut self.state.machine {
            let outgoing = Arc::make_mut(governance).end_block();
            self.state.extension.raise(governance.rules());
            if governance.directory().version != self.state.directory.version {
                self.state.directory = governance.directory().clone();
                self.directory_changed();
            }
            outgoing.into_iter().for_each(|(to, entry)| self.send(to, entry));
        }
    }
}
