//! N3: archives have no links to each other, so governance's validators pass their reports on. Only memory holds them.

use protocol::wire::{Refusal, SignedArchiveReport};
use protocol::{Invalid, NetworkId, PublicKey, Time, Verifier};

/// Oldest first.
#[derive(Default)]
pub struct ArchiveReports(Vec<SignedArchiveReport>);

impl ArchiveReports {
    pub fn all(&self) -> Vec<SignedArchiveReport> {
        self.0.clone()
    }

    /// It takes the place of an older one that says the same.
    pub fn add(
        &mut self,
        signed: SignedArchiveReport,
        (network, listed): (NetworkId, &[PublicKey]),
        verifier: &dyn Verifier,
        now: Time,
    ) -> Result<(), Refusal> {
        let new = signed.report;
        if !listed.contains(&new.archive) {
            return Err(Refusal::Invalid(Invalid::WrongSubject));
        }
        if !new.is_recent(now) {
            return Err(Refusal::Gone);
        }
        verifier.require(&[signed.check(network)]).map_err(Refusal::Invalid)?;
        let is_its = |it: &SignedArchiveReport| it.report.archive == new.archive;
        let says_the_same = |it: &SignedArchiveReport| {
            is_its(it) && (it.report.storage, it.report.has_damaged_files) == (new.storage, new.has_damaged_files)
        };
        if self.0.iter().any(|it| says_the_same(it) && it.report.time >= new.time) {
            return Ok(());
        }
        self.0.retain(|it| listed.contains(&it.report.archive) && !says_the_same(it));
        self.0.insert(self.0.partition_point(|it| it.report.time <= new.time), signed);
        let excess = self.0.iter().filter(|it| is_its(it)).count().saturating_sub(SignedArchiveReport::MAX_PER_ARCHIVE);
        self.0.extract_if(.., |it| is_its(it)).take(excess).for_each(drop);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::fixtures::{NETWORK, START};
    use protocol::wire::{ArchiveReport, Storage};
    use protocol::{Hash, SecretKey, Zip215};
    use std::time::Duration;

    #[test]
    fn only_recent_reports_of_listed_archives_are_kept_and_only_so_many() {
        let [key, stranger] = [0, 1].map(|number| SecretKey::derived("archive", number));
        let report = |database, seconds| ArchiveReport {
            archive: key.public(),
            time: START + Duration::from_secs(seconds),
            since: START,
            storage: Storage { database: Hash([database; 32]), failure_domains: [None; 3] },
            has_damaged_files: false,
        };
        let mut reports = ArchiveReports::default();
        let mut add =
            |it: ArchiveReport, by| reports.add(it.sign(NETWORK, by), (NETWORK, &[key.public()]), &Zip215, START);
        assert!(add(report(0, 0), &stranger).is_err() && add(report(0, 60), &key).is_err());
        assert!(add(ArchiveReport { archive: stranger.public(), ..report(0, 0) }, &stranger).is_err());
        (0..10).for_each(|number| add(report(number, number.into()), &key).unwrap());
        [report(9, 12), report(9, 11)].into_iter().for_each(|it| add(it, &key).unwrap());
        let kept = Vec::from_iter(reports.all().iter().map(|it| it.report.time.since(START).as_secs()));
        assert_eq!(kept, [2, 3, 4, 5, 6, 7, 8, 12]);
    }
}
