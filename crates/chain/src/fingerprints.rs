//! M10: how rules 6 and 7 run an order once. Rules 8 add no fingerprint, and still read those that there are.
//!
//! The extension holds their root, so a block that adds none hashes none.

use crate::error::certified;
use crate::execution::Execution;
use crate::state::State;
use crate::{BadSnapshot, Chain};
use ledger::FingerprintTable;
use protocol::{
    AccountAction, AccountOperation, Bucket, Denial, Domain, Fingerprints, Hash, Hour, Once, Rules, Second, Serial,
};
use std::sync::Arc;

impl Chain {
    /// At the tip, of each bucket that has any.
    pub fn fingerprints(&self) -> impl Iterator<Item = (Bucket, &Fingerprints)> {
        self.tip().state.fingerprints.iter().map(|(bucket, kept)| (bucket, &**kept))
    }

    /// What ran before this may have left no fingerprint.
    pub fn fingerprints_since(&self) -> Option<Second> {
        self.tip().state.extension.fingerprints_since
    }
}

impl State {
    fn set_fingerprints(&mut self, bucket: Bucket, kept: Option<Fingerprints>) {
        self.fingerprints.set(bucket, kept.map(Arc::new));
        self.extension.fingerprints = self.fingerprints.root();
    }
}

impl Execution<'_> {
    pub(crate) fn fingerprints_of(&self, bucket: Bucket) -> Option<&Fingerprints> {
        self.changed_fingerprints.get(&bucket).or_else(|| self.state.fingerprints.get(bucket))
    }

    pub(crate) fn fingerprints_mut(&mut self, bucket: Bucket) -> &mut Fingerprints {
        let before = || self.state.fingerprints.get(bucket).cloned().unwrap_or_default();
        self.changed_fingerprints.entry(bucket).or_insert_with(before)
    }

    /// After the last entry. So a block copies and hashes a bucket's once, however many it adds.
    pub(crate) fn close_fingerprints(&mut self) {
        for (bucket, kept) in std::mem::take(&mut self.changed_fingerprints) {
            self.state.set_fingerprints(bucket, Some(kept));
        }
    }

    /// G2.
    pub(crate) fn give_up_fingerprints(&mut self, bucket: Bucket) -> Option<Fingerprints> {
        let kept = self.changed_fingerprints.remove(&bucket).or_else(|| self.state.fingerprints.get(bucket).cloned());
        kept.inspect(|_| self.state.set_fingerprints(bucket, None))
    }

    /// U4.
    pub(crate) fn raise_rules(&mut self, rules: Rules) {
        let begins_lists = self.state.extension.rules() < Rules::FINGERPRINT_LISTS && rules >= Rules::FINGERPRINT_LISTS;
        self.state.extension.raise(rules);
        let has_buckets = |ledger: &ledger::Version| Bucket::all().any(|it| ledger.generation(it).is_some());
        if begins_lists && self.state.machine.ledger().is_some_and(has_buckets) {
            self.date_fingerprints(None);
        }
    }

    /// Some buckets here have fingerprints only `since` then. With none, they may have had earlier rules until now.
    pub(crate) fn date_fingerprints(&mut self, since: Option<Second>) {
        let first_rules = self.chain.genesis().rules();
        if self.state.extension.rules() >= Rules::FINGERPRINT_LISTS
            && (since.is_some() || first_rules < Rules::FINGERPRINT_LISTS)
        {
            let has_all = first_rules >= Rules::FINGERPRINTS;
            let since = since.unwrap_or(if has_all { Second::default() } else { Second::of(self.time).next() });
            self.state.extension.fingerprints_since = self.state.extension.fingerprints_since.max(Some(since));
        }
    }

    /// U4: under earlier rules a nonce means nothing.
    pub(crate) fn heeded(&self, once: Option<Once>) -> Option<Once> {
        once.filter(|_| self.state.extension.rules() >= Rules::FINGERPRINTS)
    }

    pub(crate) fn keep_fingerprint(&mut self, bucket: Bucket, Once { list, fingerprint, .. }: Once) {
        let time = self.time;
        if self.state.extension.rules() >= Rules::FINGERPRINT_LISTS {
            self.fingerprints_mut(bucket).keep(list, Second::of(time), fingerprint);
        } else {
            self.fingerprints_mut(bucket).keep_in_pool(Hour::of(time), fingerprint);
        }
    }

    pub(crate) fn has_fingerprint(&self, bucket: Bucket, once: Once) -> bool {
        self.fingerprints_of(bucket).is_some_and(|it| it.contains(once))
    }

    pub(crate) fn has_forgotten(&self, bucket: Bucket, Once { list, since, .. }: Once) -> bool {
        self.fingerprints_of(bucket).is_some_and(|it| it.has_forgotten(list, since))
    }

    fn predates_fingerprints(&self, once: Once) -> bool {
        Some(once.since) < self.state.extension.fingerprints_since
    }

    /// A series is held only to its list. Its signer has an archive, and may believe that of the time before the switch.
    pub(crate) fn may_lack_order(&self, bucket: Bucket, once: Once) -> bool {
        self.predates_fingerprints(once) || self.has_forgotten(bucket, once)
    }

    /// Why a transfer or a debit that is to run once does not. Rules 6 run one that they have forgotten.
    pub(crate) fn denial_of_order(&self, bucket: Bucket, once: Once) -> Option<Denial> {
        if self.has_fingerprint(bucket, once) {
            return Some(Denial::Repeated);
        }
        (self.state.extension.rules() >= Rules::FINGERPRINT_LISTS && self.may_lack_order(bucket, once))
            .then_some(Denial::Forgotten)
    }

    /// None unless the operation is a probe, which asks only what the fingerprints cover.
    pub(crate) fn answer_to_probe(
        &self,
        operation: &AccountOperation,
        (bucket, once): (Bucket, Once),
    ) -> Option<Denial> {
        let may_lack = match Serial::of(&operation.nonce) {
            None if operation.is_probe_of_orders() && self.state.extension.rules() >= Rules::FINGERPRINT_LISTS => {
                self.may_lack_order(bucket, once)
                    || self.state.extension.rules() >= Rules::KEYS && once.is_dated_by_archive()
            }
            Some(serial) if serial.number == Serial::PROBE => self.predates_fingerprints(once),
            _ => return None,
        };
        Some(if may_lack { Denial::Forgotten } else { Denial::Repeated })
    }

    /// It comes before any other reason. A stranger learns only of an authorization's series, whose id it must know.
    pub(crate) fn denial_by_fingerprint(
        &self,
        operation: &AccountOperation,
        (bucket, once): (Bucket, Once),
        is_stranger: bool,
    ) -> Option<Denial> {
        let is_of_authorization = matches!(&operation.action, AccountAction::Debit(it) if it.expected.is_some());
        match Serial::of(&operation.nonce) {
            None => self.denial_of_order(bucket, once),
            Some(_) if is_stranger && !is_of_authorization => None,
            Some(_) if self.has_fingerprint(bucket, once) => Some(Denial::Repeated),
            Some(_) => self.has_forgotten(bucket, once).then_some(Denial::Forgotten),
        }
    }
}

/// A table as it arrives in a snapshot: its outline, and then each bucket that this lists.
#[derive(Default)]
pub(crate) struct Arrival {
    pub table: FingerprintTable,
    /// None before the outline.
    due: Option<std::vec::IntoIter<(Bucket, Hash)>>,
}

impl Arrival {
    pub fn begin(&mut self, outline: Vec<(Bucket, Hash)>, root: Option<Hash>) -> Result<(), BadSnapshot> {
        let found = FingerprintTable::root_of(&outline);
        certified(self.due.is_none() && root.is_some() && found == root, "fingerprints")?;
        self.due = Some(outline.into_iter());
        Ok(())
    }

    pub fn add(&mut self, kept: Arc<Fingerprints>) -> Result<(), BadSnapshot> {
        let (bucket, hash) = self.due.as_mut().and_then(Iterator::next).ok_or(BadSnapshot::OutOfOrder)?;
        certified(Hash::of(Domain::Fingerprints, &kept) == hash, "fingerprints")?;
        self.table.set(bucket, Some(kept));
        Ok(())
    }

    pub fn is_whole(&self, root: Option<Hash>) -> bool {
        self.due.as_ref().map_or(root.is_none(), |due| due.len() == 0)
    }
}
