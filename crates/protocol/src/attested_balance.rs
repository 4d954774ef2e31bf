//! Q7: one account's balance, for a reader who may not see the page of accounts that proves it.
//!
//! Validators check the proof in the reader's place, and five of their signatures stand for it.

use crate::certificate::distinct_signers;
use crate::codec::{read_marked, write_marked};
use crate::error::require;
use crate::{
    AccountProof, Address, Amount, Authorization, BlockId, Committees, Domain, Hash, Header, Invalid, Owners, QUORUM,
    Reading, Scope, Seat, Signature, StateRoots, Verified, Verifier,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;

/// "This block is final, and after it the account has this balance and these authorizations, and its bucket these owners."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct BalanceClaim {
    pub block: BlockId,
    pub account: Address,
    pub balance: Amount,
    #[borsh(serialize_with = "write_marked")]
    pub authorizations: Vec<Authorization>,
    pub owners: Owners,
}

impl BorshDeserialize for BalanceClaim {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (block, account, balance) = BorshDeserialize::deserialize_reader(reader)?;
        let (authorizations, owners) = read_marked(reader)?;
        Ok(Self { block, account, balance, authorizations, owners })
    }
}

impl BalanceClaim {
    /// P14: the balance, less deposits and holds.
    pub fn available(&self) -> Amount {
        Authorization::available(self.balance, &self.authorizations).unwrap_or_default()
    }

    pub fn digest(&self, scope: &Scope) -> Hash {
        scope.digest(Domain::Balance, self)
    }
}

/// What a validator is shown. It keeps only its latest state, so it cannot look an earlier balance up.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceProof {
    pub header: Header,
    pub roots: StateRoots,
    pub account: AccountProof,
}

impl BalanceProof {
    /// None if the reading has no account.
    pub fn of(reading: &Reading) -> Option<Self> {
        Some(Self {
            header: reading.at.header.clone(),
            roots: reading.roots.clone(),
            account: reading.account.clone()?,
        })
    }

    /// Fails unless the proof leads to the header. Whether the block is final is the caller's to judge.
    pub fn claim(&self) -> Result<BalanceClaim, Invalid> {
        let Self { header, roots, account } = self;
        require(roots.hash() == header.state, Invalid::BadProof)?;
        account.verify(&roots.machine)?;
        let (block, balance, owners) = (header.id(), account.balance(), account.owners.clone());
        Ok(BalanceClaim {
            block,
            account: account.account,
            balance,
            authorizations: account.records.own.clone(),
            owners,
        })
    }
}

/// It goes with a reading of the same block, which needs no account.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AttestedBalance {
    pub claim: BalanceClaim,
    /// By the keys that the block's header names, in ascending order of seat.
    pub signatures: Vec<(Seat, Signature)>,
}

impl AttestedBalance {
    /// Shows that it was true at the reading's header. See for yourself whose it is, and judge the reading as any other (Q2 to Q4).
    pub fn verify(
        self,
        reading: &Verified<Reading>,
        committees: &Committees,
        verifier: &dyn Verifier,
    ) -> Result<Verified<Self>, Invalid> {
        let header = &reading.at.header;
        require(self.claim.block == header.id(), Invalid::WrongBlock)?;
        let committee = committees.signers_of(header)?;
        let checks = distinct_signers(&self.signatures, self.claim.digest(&committee.scope), committee)?;
        require(checks.len() >= QUORUM, Invalid::NoQuorum)?;
        verifier.require(&checks)?;
        Ok(Verified(self))
    }
}

impl Verified<Reading> {
    /// What is left says nothing of any account.
    pub fn without_account(self) -> Self {
        Self(Reading { account: None, ..self.0 })
    }
}
