//! Accounts whose keys anyone can work out from their names: for demos and the lab, never for money.

use protocol::{Address, Amount, Authorization, SecretKey, Time, TransferId};
use std::collections::HashMap;
use std::fmt;
use std::sync::LazyLock;

/// Written `w0`, `w1`… and `m0`, `m1`…
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Derived {
    Wallet(u64),
    Merchant(u64),
}

impl Derived {
    /// How many wallets, and how many merchants, [`Self::of`] knows. There is no end to them, so it cannot know all.
    const RECOGNIZED: u64 = 100;

    /// Which demo account has this address, if it is one of the first.
    pub fn of(address: Address) -> Option<Self> {
        static FIRST: LazyLock<HashMap<Address, Derived>> = LazyLock::new(|| {
            let first =
                (0..Derived::RECOGNIZED).flat_map(|number| [Derived::Wallet(number), Derived::Merchant(number)]);
            first.map(|account| (account.address(), account)).collect()
        });
        FIRST.get(&address).copied()
    }

    pub fn key(self) -> SecretKey {
        match self {
            Self::Wallet(number) => SecretKey::derived("wallet", number),
            Self::Merchant(number) => SecretKey::derived("merchant", number),
        }
    }

    pub fn address(self) -> Address {
        Address(self.key().public())
    }

    pub fn opening_balance(self) -> Amount {
        match self {
            Self::Wallet(_) => Amount(10_000),
            Self::Merchant(_) => Amount(100_000_000),
        }
    }
}

/// The card with which a derived account can open (P9).
pub struct DerivedCard(pub Address);

impl DerivedCard {
    pub const LIMIT: Amount = Amount(20_000);
    pub const PERIOD_S: u32 = 24 * 3600;

    pub fn key(&self) -> SecretKey {
        SecretKey::derived("card", u64::from_le_bytes(std::array::from_fn(|at| self.0.0.0[at])))
    }

    /// No operation made it, so its key serves as its id.
    pub fn record(&self) -> Authorization {
        let key = self.key().public();
        Authorization {
            id: TransferId(key.0),
            key,
            payees: None,
            limit: Self::LIMIT,
            period_s: Self::PERIOD_S,
            until: Time::NEVER,
            reserve: false,
            card: None,
            total: Amount::ZERO,
            period: 0,
            used: Amount::ZERO,
        }
    }
}

impl fmt::Display for Derived {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Wallet(number) => f.pad(&format!("w{number}")),
            Self::Merchant(number) => f.pad(&format!("m{number}")),
        }
    }
}

impl std::str::FromStr for Derived {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |prefix| text.strip_prefix(prefix)?.parse().ok();
        let account = number('w').map(Self::Wallet).or_else(|| number('m').map(Self::Merchant));
        account.ok_or_else(|| format!("`{text}` is no derived account: those are w0, w1… and m0, m1…"))
    }
}
