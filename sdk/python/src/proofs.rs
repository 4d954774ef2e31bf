//! Verifying without a network, and what Python is told of a proof.

use crate::{Error, decode, malformed};
use client::{AnyReceipt, ErrorCode, SavedReceipt};
use protocol::{
    Address, Amount, AttestedBalance, Authorization, Committees, Genesis, Invalid, NetworkId, OperationReceipt,
    Reading, Receipt, Time, Zip215,
};
use pyo3::prelude::*;
use serde_json::json;

pub fn invalid(why: Invalid) -> PyErr {
    let verdict = String::from_iter(format!("{why:?}").chars().take_while(|&it| it != '('));
    Error::new_err((ErrorCode::Invalid.word(), why.to_string(), verdict))
}

pub fn holdings(account: Address, balance: Amount, available: Amount, records: &[Authorization]) -> String {
    let record = |it: &Authorization| {
        let (kind, key, until) = (it.kind().word(), Address(it.key), Some(it.until).filter(|&it| it != Time::NEVER));
        json!({ "id": it.id, "kind": kind, "key": key, "limit": it.limit, "period_s": it.period_s, "until": until, "total": it.total })
    };
    let records = Vec::from_iter(records.iter().map(record));
    json!({ "account": account, "balance": balance, "available": available, "authorizations": records }).to_string()
}

#[pyclass]
pub struct Verifier(Committees, NetworkId);

impl Verifier {
    fn file_of<R: AnyReceipt>(&self, receipt: R) -> PyResult<String> {
        if receipt.network() != self.1 {
            return Err(invalid(Invalid::WrongNetwork));
        }
        Ok(json!(SavedReceipt::new(&receipt.verified(&self.0).map_err(invalid)?, &self.0)).to_string())
    }
}

#[pymethods]
impl Verifier {
    #[new]
    fn new(genesis: &[u8]) -> PyResult<Self> {
        let genesis: Genesis = decode(genesis)?;
        genesis.validate().map_err(malformed)?;
        Ok(Self(Committees::new(&genesis), genesis.network))
    }

    fn admit(&mut self, introduction: &[u8]) -> PyResult<()> {
        self.0.admit(&decode(introduction)?, &Zip215).map(drop).map_err(invalid)
    }

    fn receipt(&self, data: &[u8]) -> PyResult<String> {
        match decode::<Receipt>(data) {
            Ok(receipt) => self.file_of(receipt),
            Err(_) => self.file_of(decode::<OperationReceipt>(data)?),
        }
    }

    fn balance(&self, reading: &[u8], attestation: Option<&[u8]>) -> PyResult<Option<String>> {
        let reading = decode::<Reading>(reading)?.verify(&self.0, &Zip215).map_err(invalid)?;
        let Some(attestation) = attestation else {
            return Ok(reading
                .account
                .as_ref()
                .map(|it| holdings(it.account, it.balance(), it.available(), &it.records.own)));
        };
        let it = &decode::<AttestedBalance>(attestation)?.verify(&reading, &self.0, &Zip215).map_err(invalid)?.claim;
        Ok(Some(holdings(it.account, it.balance, it.available(), &it.authorizations)))
    }
}
