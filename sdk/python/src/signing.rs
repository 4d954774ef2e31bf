//! Keys, and what they sign.

use crate::{decode, malformed};
use protocol::{
    AccountAction, Address, Amount, Authorize, DEFAULT_LIFETIME, Debit, Genesis, Leg, OperationId, SecretKey, Time,
    Transaction, Transfer,
};
use pyo3::prelude::*;
use std::path::PathBuf;
use std::time::SystemTime;

#[pyclass(frozen)]
pub struct Key(pub SecretKey);

#[pymethods]
impl Key {
    #[staticmethod]
    fn generate() -> Self {
        Self(node::key_file::generate())
    }

    #[staticmethod]
    fn load(path: PathBuf) -> PyResult<Self> {
        node::key_file::read(&path).map(Self).map_err(malformed)
    }

    fn save(&self, path: PathBuf) -> PyResult<()> {
        node::key_file::write(&path, &self.0).map_err(malformed)
    }

    #[getter]
    fn address(&self) -> String {
        Address(self.0.public()).to_string()
    }
}

#[pyclass(frozen)]
pub struct Signed(pub Transaction);

#[pymethods]
impl Signed {
    #[new]
    fn new(data: &[u8]) -> PyResult<Self> {
        decode(data).map(Transaction::Transfer).or_else(|_| decode(data).map(Transaction::Operation)).map(Self)
    }

    fn __bytes__(&self) -> Vec<u8> {
        self.0.to_bytes()
    }

    #[getter]
    fn id(&self) -> String {
        self.0.id().to_string()
    }

    /// By this machine's clock.
    fn _is_past_grace(&self) -> bool {
        Time::from(SystemTime::now()).since(self.0.expiry()) > protocol::GRACE
    }

    /// The network that it was signed for, and its expiry in microseconds.
    fn _validity(&self) -> (String, u64) {
        (self.0.network().to_string(), self.0.expiry().0)
    }
}

type Line = (Address, Amount, String);

#[derive(serde::Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Intent {
    Transfer(Line),
    Authorize {
        key: Address,
        payees: Vec<Address>,
        limit: Amount,
        period_s: u32,
        until: Option<Time>,
        reserve: bool,
        reference: String,
    },
    Debit {
        legs: Vec<Line>,
        expected: Option<Amount>,
        close: bool,
    },
    Close(OperationId),
}

impl Intent {
    /// `under` is the account and the authorization, unless `key` is the owner's.
    pub fn sign(
        self,
        genesis: &Genesis,
        key: &SecretKey,
        under: Option<(Address, OperationId)>,
    ) -> PyResult<Transaction> {
        let real = |address| match !genesis.derived_keys && fleet::Derived::of(address).is_some() {
            true => Err(malformed(format!(
                "{address} is a demo account, whose key is public, and this is not a demo network"
            ))),
            false => Ok(address),
        };
        let leg = |(payee, amount, reference): Line| {
            PyResult::Ok(Leg { payee: real(payee)?, amount, reference: reference.parse().map_err(malformed)? })
        };
        let (account, authorization) = under.unzip();
        let (network, account) = (genesis.network, account.unwrap_or(Address(key.public())));
        let action = match self {
            Self::Transfer(line) => {
                let Leg { payee, amount, reference } = leg(line)?;
                let (nonce, expiry) = (client::random_nonce(), Time::from(SystemTime::now()) + DEFAULT_LIFETIME);
                return Ok(Transfer { network, payer: account, payee, amount, nonce, reference, expiry }
                    .sign(key)
                    .into());
            }
            Self::Authorize { key, payees, limit, period_s, until, reserve, reference } => {
                let (key, payees) = (real(key)?.0, payees.into_iter().map(real).collect::<PyResult<_>>()?);
                let (until, reference) = (until.unwrap_or(Time::NEVER), reference.parse().map_err(malformed)?);
                Authorize { card: authorization, key, payees, limit, period_s, until, reserve, reference }.into()
            }
            Self::Debit { legs, expected, close } => {
                Debit { authorization, expected, close, legs: legs.into_iter().map(leg).collect::<PyResult<_>>()? }
                    .into()
            }
            Self::Close(id) => AccountAction::Close(id),
        };
        // Decoding holds it to the most legs and payees.
        let signed = client::new_operation(network, account, key.public(), action).sign(key);
        decode(&protocol::codec::encode(&signed)).map(Transaction::Operation)
    }
}
