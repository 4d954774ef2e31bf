//! Keys, and what they sign.

use crate::proofs::fare_in;
use crate::{decode, error, malformed};
use client::ErrorCode;
use protocol::{
    AccountAction, Address, Amount, Authorize, AuthorizeOnce, ChangeControl, ControlChange, DEFAULT_LIFETIME, Debit,
    Genesis, Idempotency, IdempotencyKey, Leg, OperationId, Pay, Refund, SecretKey, Time, Transaction, Transfer,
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

    fn _has_key(&self) -> bool {
        matches!(&self.0, Transaction::Operation(it) if it.operation.action.idempotency().is_some())
    }

    /// The network that it was signed for, and its expiry in microseconds.
    fn _validity(&self) -> (String, u64) {
        (self.0.network().to_string(), self.0.expiry().0)
    }
}

type Line = (Address, Amount, String);

/// An idempotency key, and for how many days it is kept.
type Keyed = Option<(String, Option<u16>)>;

fn idempotency_of(keyed: Keyed) -> PyResult<Option<Idempotency>> {
    let Some((key, days)) = keyed else { return Ok(None) };
    let days = days.unwrap_or(Idempotency::MAX_DAYS);
    if key.is_empty() || !(1..=Idempotency::MAX_DAYS).contains(&days) {
        return Err(malformed("an idempotency key is not empty, and is kept for 1 to 400 days"));
    }
    Ok(Some(Idempotency { days, ..Idempotency::new(IdempotencyKey::of_text(&key)) }))
}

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
        keyed: Keyed,
        shift_minutes: u16,
    },
    Debit {
        legs: Vec<Line>,
        expected: Option<Amount>,
        close: bool,
        all: bool,
        keyed: Keyed,
    },
    Refund {
        /// Of the fare's receipt.
        proof: Vec<u8>,
        amount: Amount,
        key: String,
    },
    Close(OperationId),
    Control(Change, String),
}

#[derive(serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Key(Address, bool),
    Controller(Option<Address>),
    Frozen(bool),
    MandateKey(OperationId, Address),
}

impl Intent {
    /// `under` is the account and the authorization, unless `key` is the account's address.
    pub fn sign(
        self,
        genesis: &Genesis,
        key: &SecretKey,
        under: Option<(Address, Option<OperationId>)>,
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
        let (account, authorization) = (under.map(|it| it.0), under.and_then(|it| it.1));
        let (network, account) = (genesis.network, account.unwrap_or(Address(key.public())));
        let action = match self {
            Self::Transfer(line) => {
                let Leg { payee, amount, reference } = leg(line)?;
                let (nonce, expiry) = (client::random_nonce(), Time::from(SystemTime::now()) + DEFAULT_LIFETIME);
                return Ok(Transfer { network, payer: account, payee, amount, nonce, reference, expiry }
                    .sign(key)
                    .into());
            }
            Self::Authorize { key, payees, limit, period_s, until, reserve, reference, keyed, shift_minutes } => {
                let (key, payees) = (real(key)?.0, payees.into_iter().map(real).collect::<PyResult<_>>()?);
                let (until, reference) = (until.unwrap_or(Time::NEVER), reference.parse().map_err(malformed)?);
                let terms = Authorize { card: authorization, key, payees, limit, period_s, until, reserve, reference };
                match idempotency_of(keyed)? {
                    Some(_) if shift_minutes > 0 => {
                        return Err(malformed("`shift_minutes` goes with no idempotency key"));
                    }
                    Some(idempotency) => AuthorizeOnce { idempotency, terms }.into(),
                    None => terms.shifted(shift_minutes),
                }
            }
            Self::Debit { legs, expected, close, all, keyed } => {
                let legs = legs.into_iter().map(leg).collect::<PyResult<_>>()?;
                let debit = Debit { authorization, expected, close, legs };
                match idempotency_of(keyed)? {
                    Some(idempotency) => Pay { idempotency, all, debit }.into(),
                    None => debit.into(),
                }
            }
            Self::Refund { proof, amount, key } => {
                let fare = fare_in(&proof)?;
                if fare.network() != network {
                    let why =
                        "that fare is of another network, and may not have been carried over. Use `ridgeline refund`";
                    return Err(error(ErrorCode::OtherNetwork, why));
                }
                Refund::new(fare, amount, IdempotencyKey::of_text(&key), authorization).into()
            }
            Self::Close(id) => AccountAction::Close(id),
            Self::Control(change, reference) => {
                let change = match change {
                    Change::Key(key, keeps) => ControlChange::SetKey { key: real(key)?.0, keeps },
                    Change::Controller(key) => ControlChange::SetController(key.map(real).transpose()?.map(|it| it.0)),
                    Change::Frozen(is_frozen) => ControlChange::SetFrozen(is_frozen),
                    Change::MandateKey(mandate, key) => ControlChange::SetMandateKey { mandate, key: real(key)?.0 },
                };
                ChangeControl { change, reference: reference.parse().map_err(malformed)? }.into()
            }
        };
        // Decoding holds it to the most legs and payees.
        let signed = client::new_operation(network, account, key.public(), action).sign(key);
        decode(&protocol::codec::encode(&signed)).map(Transaction::Operation)
    }
}
