//! The first step of executing an entry: checking its proofs, and listing its signatures.

use crate::Rejected;
use crate::ids::Ids;
use crate::state::State;
use crate::streams::introduced;
use protocol::{
    Check, Committee, Entry, Health, Invalid, OperationId, Previewed, Rejoin, ShardId, Signature, SignedCommand,
    SignedOperation, Slice, Succession, Transfer, TransferId,
};

/// An entry whose proofs hold. `T` is as much as is known of it if it is a transfer.
pub(crate) enum Checked<'e, T> {
    Transfer(TransferId, T, &'e Signature),
    Operation(OperationId, &'e SignedOperation),
    Slice(&'e Slice),
    Rejoin(&'e Rejoin),
    Command(&'e SignedCommand),
    Health(&'e Health),
    /// The last that a page of successions introduces, and that page.
    Committee(&'e Committee, &'e [Succession]),
    /// The order that a preview shows, who has attested it, and the successions that lead to them.
    Preview(Box<(Previewed, Committee)>, &'e [Succession]),
}

impl<T> Checked<'_, T> {
    pub fn transfer_id(&self) -> Option<&TransferId> {
        if let Self::Transfer(id, ..) | Self::Operation(id, _) = self { Some(id) } else { None }
    }
}

pub(crate) type Vetted<'e> = Checked<'e, &'e Transfer>;

/// The signatures of some consecutive entries, for one batch.
#[derive(Default)]
pub(crate) struct Signatures<'e> {
    pub checks: Vec<Check>,
    /// X5: the committees that those entries introduce, in order.
    introduced: Vec<&'e Committee>,
    ids: Ids,
}

impl<'e> Signatures<'e> {
    pub fn for_block(entries: usize, ids: Ids) -> Self {
        Self { checks: Vec::with_capacity(entries), introduced: Vec::new(), ids }
    }

    /// `state` is the one before the first of the entries.
    pub fn vet(&mut self, entry: &'e Entry, state: &State) -> Result<Vetted<'e>, Rejected> {
        let is_closed = |shard| state.duties.closed.contains(&shard) || state.directory.is_retired(shard);
        match entry {
            Entry::Transfer(signed) => {
                let id = self.ids.of_transfer(&signed.transfer);
                self.checks.push(signed.check_by(id));
                Ok(Checked::Transfer(id, &signed.transfer, &signed.signature))
            }
            Entry::Operation(signed) => {
                let id = self.ids.of_operation(&signed.operation);
                self.checks.push(signed.check_by(id));
                Ok(Checked::Operation(id, signed))
            }
            Entry::Slice(slice) => {
                let (sender, epoch) = (slice.sender(), slice.source.header.epoch);
                let known = self.latest_committee(sender, state).ok_or(Invalid::UnknownCommittee(sender, epoch))?;
                if epoch < known.epoch || is_closed(sender) {
                    return Err(Rejected::Stale);
                }
                self.checks.extend(slice.checks(state.committee.shard(), known)?.0);
                self.introduced.extend(introduced(&slice.successions, known));
                Ok(Checked::Slice(slice))
            }
            Entry::Rejoin(rejoin) if rejoin.epoch != state.committee.epoch => Err(Rejected::Stale),
            Entry::Rejoin(rejoin) => {
                self.checks.push(rejoin.check(&state.committee)?);
                Ok(Checked::Rejoin(rejoin))
            }
            Entry::Command(signed) => {
                self.checks.extend(signed.checks()?);
                Ok(Checked::Command(signed))
            }
            Entry::Health(signed) => {
                self.checks.extend(signed.checks(state.committee.scope.network)?);
                Ok(Checked::Health(&signed.health))
            }
            Entry::Successions(page) => {
                let known = self.latest_committee(page.sender, state).ok_or(Invalid::WrongSubject)?;
                let next = introduced(&page.successions, known).filter(|_| !is_closed(page.sender));
                let next = next.ok_or(Rejected::Stale)?;
                let checks = page.checks(state.committee.shard(), known)?;
                if !page.is_needed_after(known.epoch) {
                    return Err(Rejected::Stale);
                }
                self.checks.extend(checks);
                self.introduced.push(next);
                Ok(Checked::Committee(next, &page.successions))
            }
            Entry::Preview(slice) => {
                let known = self.latest_committee(ShardId::GOVERNANCE, state).ok_or(Invalid::WrongSubject)?;
                let order = slice.previewed().ok_or(Invalid::WrongSubject)?;
                let (checks, attesters) = slice.checks_as_preview(state.committee.shard(), known)?;
                self.checks.extend(checks);
                Ok(Checked::Preview(Box::new((order, attesters.clone())), &slice.successions))
            }
        }
    }

    fn latest_committee<'s>(&self, peer: ShardId, state: &'s State) -> Option<&'s Committee>
    where
        'e: 's,
    {
        let introduced = self.introduced.iter().copied().rfind(|committee| committee.shard() == peer);
        introduced.or_else(|| Some(state.streams.peer(peer)?.committee))
    }
}
