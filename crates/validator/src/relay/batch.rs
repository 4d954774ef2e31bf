//! M6: a leader checks the attestations of the slices that wait in the batch of its fares. A batch for each slice would cost
//! it over twice as much.

use protocol::{Check, Verifier};
use std::sync::OnceLock;

/// Gives the verdicts of its `verifier`.
pub struct WithAttestations<'a> {
    verifier: &'a dyn Verifier,
    /// By slice.
    attestations: Vec<Vec<Check>>,
    /// For each slice, once a batch has come.
    verdicts: OnceLock<Vec<bool>>,
}

impl<'a> WithAttestations<'a> {
    pub fn new(verifier: &'a dyn Verifier, attestations: Vec<Vec<Check>>) -> Self {
        Self { verifier, attestations, verdicts: OnceLock::new() }
    }

    pub fn verdicts(&self) -> &[bool] {
        self.verdicts.get().map_or(&[], Vec::as_slice)
    }
}

impl Verifier for WithAttestations<'_> {
    fn all_valid(&self, checks: &[Check]) -> bool {
        let known = self.attestations.iter().zip(self.verdicts()).find(|(slice, _)| *slice == checks);
        known.map_or_else(|| self.verifier.all_valid(checks), |(_, &verdict)| verdict)
    }

    fn each_valid(&self, checks: &[Check]) -> Vec<bool> {
        if checks.is_empty() || self.verdicts.get().is_some() {
            return self.verifier.each_valid(checks);
        }
        let mut verdicts = self.verifier.each_valid(&[checks, &self.attestations.concat()].concat());
        let mut rest = &verdicts[checks.len()..];
        let holds = |slice: &Vec<Check>| !rest.split_off(..slice.len()).expect("each has a verdict").contains(&false);
        self.verdicts.get_or_init(|| self.attestations.iter().map(holds).collect());
        verdicts.truncate(checks.len());
        verdicts
    }
}

#[test]
fn each_slice_and_each_fare_gets_its_own_verdict() {
    use protocol::{Hash, Zip215, fixtures::wallet};
    for forged in 0..=18 {
        let check = |nth| {
            let (key, digest) = (wallet(nth), Hash([u8::from(nth == forged); 32]));
            Check { key: key.public(), digest, signature: key.sign(&Hash::ZERO) }
        };
        let [fares, first, second, other] = [0..3, 3..8, 8..14, 14..18].map(|it| Vec::from_iter(it.map(check)));
        let batch = WithAttestations::new(&Zip215, vec![first.clone(), second.clone()]);
        assert_eq!(batch.each_valid(&fares), Zip215.each_valid(&fares));
        assert_eq!(batch.verdicts().len(), 2);
        for checks in [[&first[..], &other].concat(), first, second, other] {
            assert_eq!(batch.all_valid(&checks), Zip215.all_valid(&checks));
        }
    }
}
