//! The accounts of a run, known by number.

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use fleet::Derived;
use protocol::{Amount, Bucket, SecretKey};
use serde::{Deserialize, Serialize};
use std::fmt;

pub const WALLET_OPENING: Amount = Amount(10_000);
pub const MERCHANT_OPENING: Amount = Amount(100_000_000);

/// A wallet (`w0`, `w1`…) or a merchant (`m0`, `m1`…), in four bytes since a trace has millions of rows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Account(u32);

impl Account {
    const MERCHANT: u32 = 1 << 31;

    pub fn wallet(number: u32) -> Self {
        assert!(number < Self::MERCHANT);
        Self(number)
    }

    pub fn merchant(number: u32) -> Self {
        Self(Self::wallet(number).0 | Self::MERCHANT)
    }

    pub fn is_merchant(self) -> bool {
        self.0 & Self::MERCHANT != 0
    }

    /// Among the accounts of its kind.
    pub fn number(self) -> u32 {
        self.0 & !Self::MERCHANT
    }

    pub fn key(self) -> SecretKey {
        let number = self.number().into();
        if self.is_merchant() { Derived::Merchant(number) } else { Derived::Wallet(number) }.key()
    }

    pub fn opening(self) -> Amount {
        if self.is_merchant() { MERCHANT_OPENING } else { WALLET_OPENING }
    }
}

impl std::str::FromStr for Account {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = text.get(1..).and_then(|digits| digits.parse().ok()).filter(|&number| number < Self::MERCHANT);
        match (text.as_bytes().first(), number) {
            (Some(b'w'), Some(number)) => Ok(Self::wallet(number)),
            (Some(b'm'), Some(number)) => Ok(Self::merchant(number)),
            _ => Err("an account is `w` or `m` and a number, such as w17 or m0".into()),
        }
    }
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}{}", if self.is_merchant() { 'm' } else { 'w' }, self.number())
    }
}

impl fmt::Debug for Account {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A workload's `genesis.json`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct Population {
    pub shards: u16,
    pub wallets: u32,
    pub merchants: u32,
    /// Whether every account opens with a card.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cards: bool,
}

impl Population {
    pub fn validate(&self) -> Result<()> {
        let most = Bucket::COUNT;
        ensure!((1..=most).contains(&self.shards.into()), "a network has 1 to {most} shards, not {}", self.shards);
        let most = Account::MERCHANT;
        ensure!(self.wallets.max(self.merchants) <= most, "there can be at most {most} accounts of a kind");
        Ok(())
    }

    pub fn contains(&self, account: Account) -> bool {
        account.number() < if account.is_merchant() { self.merchants } else { self.wallets }
    }

    /// The next of its kind, and after the last the first.
    pub fn after(&self, account: Account) -> Account {
        let next = Account(account.0.wrapping_add(1));
        if self.contains(next) { next } else { Account(account.0 & Account::MERCHANT) }
    }

    /// How many accounts there are.
    pub fn size(&self) -> usize {
        self.wallets as usize + self.merchants as usize
    }

    /// Its place in a table of all accounts: wallets first.
    pub fn index(&self, account: Account) -> usize {
        account.number() as usize + if account.is_merchant() { self.wallets as usize } else { 0 }
    }

    pub fn account(&self, index: usize) -> Account {
        match index.checked_sub(self.wallets as usize) {
            Some(number) => Account::merchant(number as u32),
            None => Account::wallet(index as u32),
        }
    }
}
