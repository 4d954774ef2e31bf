//! How accounts are named on the command line: by address, by key file, or as a demo account such as `w0`.

use anyhow::{Result, ensure};
use fleet::Derived;
use protocol::{Address, Genesis, SecretKey};
use std::convert::Infallible;
use std::path::PathBuf;
use std::str::FromStr;

pub const DEMO_KEYS: &str = "demo keys: anyone can work them out and spend from these accounts";

#[derive(Clone, Copy)]
pub enum Account {
    Address(Address),
    Derived(Derived),
}

impl Account {
    /// Also refuses a demo account that is given by its address, as one is that was copied from a rehearsal.
    pub fn payee(self, genesis: &Genesis) -> Result<Address> {
        match self {
            Self::Address(address) if !genesis.derived_keys => {
                Derived::of(address).map_or(self, Self::Derived).address(genesis)
            }
            _ => self.address(genesis),
        }
    }

    pub fn address(self, genesis: &Genesis) -> Result<Address> {
        match self {
            Self::Address(address) => Ok(address),
            Self::Derived(account) => demo_key(account, genesis).map(|key| Address(key.public())),
        }
    }
}

impl FromStr for Account {
    type Err = protocol::AddressError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        text.to_ascii_lowercase().parse().map(Self::Derived).or_else(|_| text.parse().map(Self::Address))
    }
}

/// An account that can sign.
#[derive(Clone)]
pub enum Signer {
    KeyFile(PathBuf),
    Derived(Derived),
}

impl Signer {
    pub fn key(&self, genesis: &Genesis) -> Result<SecretKey> {
        match self {
            Self::KeyFile(path) => crate::signer_command::key_named(path),
            Self::Derived(account) => demo_key(*account, genesis),
        }
    }

    /// With the account that it signs for, which is its own unless another is named.
    pub fn open(&self, account: Option<Account>, genesis: &Genesis) -> Result<(Address, SecretKey)> {
        let key = self.key(genesis)?;
        Ok((account.map_or(Ok(Address(key.public())), |it| it.address(genesis))?, key))
    }

    /// If it was given as an address or a public key.
    pub fn as_address(&self) -> Option<Address> {
        let Self::KeyFile(path) = self else { return None };
        crate::keys::public_key(path.to_str().filter(|_| !path.exists())?).ok().map(Address)
    }

    pub fn address(&self) -> Result<Address> {
        match (self, self.as_address()) {
            (_, Some(address)) => Ok(address.check()?),
            (Self::KeyFile(path), _) => Ok(Address(node::key_file::read(path)?.public())),
            (Self::Derived(account), _) => Ok(account.address()),
        }
    }
}

impl FromStr for Signer {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(text.parse().map_or_else(|_| Self::KeyFile(text.into()), Self::Derived))
    }
}

/// Real money sent to a demo account would be anybody's.
fn demo_key(account: Derived, genesis: &Genesis) -> Result<SecretKey> {
    ensure!(
        genesis.derived_keys,
        "{account} is a demo account, whose key is public, and this is not a demo network. Use an address or a key file"
    );
    Ok(account.key())
}
