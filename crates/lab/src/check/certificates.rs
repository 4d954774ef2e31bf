//! Whether a certificate makes a header final. The counting is done here, from the promise's own numbers, so that a
//! mistake in the protocol's counting cannot pass for right.

use protocol::{
    AttestedHeader, Certificate, Check, Committee, Domain, Hash, Header, Kind, Seat, Signature, Verifier, Zip215,
};
use std::collections::{BTreeSet, HashSet};
use std::sync::{Mutex, MutexGuard};

const VOTES_FOR_FAST: usize = 7;
const COMMITS_FOR_SLOW: usize = 5;
const ATTESTERS: usize = 5;

/// Remembers the signatures that held, since one certificate turns up in a log, in anchors and in many slices.
#[derive(Default)]
pub struct Judge {
    verified: [Mutex<HashSet<Hash>>; 32],
}

impl Judge {
    /// Says why not, if not. `committee` is that of the header's shard and epoch.
    pub fn is_final(&self, header: &Header, certificate: &Certificate, committee: &Committee) -> Result<(), String> {
        let statement = certificate.statement;
        if (statement.block, statement.epoch) != (header.id(), header.epoch) {
            return Err("the certificate is for another block".into());
        }
        let keys: BTreeSet<_> = certificate.signatures.iter().map(|&(seat, _)| committee.key(seat)).collect();
        match (statement.kind, keys.len()) {
            (Kind::Vote, VOTES_FOR_FAST..) | (Kind::Commit, COMMITS_FOR_SLOW..) => {}
            (kind, signers) => {
                return Err(format!(
                    "the certificate has {signers} signers of {kind:?}: it takes 7 votes or 5 commits"
                ));
            }
        }

        self.verify(statement.digest(&committee.scope), &certificate.signatures, committee)
    }

    /// The same for a slice's header. `committee` is the one that sits after it.
    pub fn is_attested(&self, source: &AttestedHeader, committee: &Committee) -> Result<(), String> {
        let keys: BTreeSet<_> = source.signatures.iter().map(|&(seat, _)| committee.key(seat)).collect();
        if keys.len() < ATTESTERS {
            return Err(format!("{} have attested it: it takes 5", keys.len()));
        }
        self.verify(source.attestation().digest(&committee.scope), &source.signatures, committee)
    }

    fn verify(&self, digest: Hash, signatures: &[(Seat, Signature)], committee: &Committee) -> Result<(), String> {
        let name = Hash::of(Domain::Derived, &(digest, signatures));
        if !self.stripe(&name).contains(&name) {
            let check = |&(seat, signature)| Check { key: committee.key(seat), digest, signature };
            if !Zip215.all_valid(&signatures.iter().map(check).collect::<Vec<_>>()) {
                return Err("the certificate has a signature that does not match".into());
            }
            self.stripe(&name).insert(name);
        }
        Ok(())
    }

    pub fn certificates_verified(&self) -> u64 {
        self.verified.iter().map(|stripe| stripe.lock().map_or(0, |names| names.len() as u64)).sum()
    }

    fn stripe(&self, name: &Hash) -> MutexGuard<'_, HashSet<Hash>> {
        self.verified[usize::from(name.0[0]) % self.verified.len()].lock().expect("no thread panics inside a set")
    }
}
