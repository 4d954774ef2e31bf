//! Verifying without a network, and what Python is told of a proof.

use crate::{Error, decode, malformed};
use client::{AnyReceipt, ErrorCode, SavedReceipt};
use protocol::{
    Address, Amount, AttestedBalance, Authorization, Committees, Control, Denial, Fare, Genesis, Introduction, Invalid,
    NetworkId, OperationReceipt, Outcome, Reading, Receipt, Time, Zip215,
};
use pyo3::prelude::*;
use serde_json::json;
use std::time::Duration;

pub fn invalid(why: Invalid) -> PyErr {
    let verdict = String::from_iter(format!("{why:?}").chars().take_while(|&it| it != '('));
    Error::new_err((ErrorCode::Invalid.word(), why.to_string(), verdict))
}

pub fn holdings(account: Address, balance: Amount, available: Amount, records: &[Authorization]) -> String {
    let control = Control::of(account, records);
    let record = |it: &Authorization| {
        let kind = if it.is_key_deposit() { "key-deposit" } else { it.kind().word() };
        let (key, until) = (Address(control.signer_of(account, it)), Some(it.until).filter(|&it| it != Time::NEVER));
        json!({ "id": it.id, "kind": kind, "key": key, "limit": it.limit, "period_s": it.period_s, "until": until, "total": it.total })
    };
    let records = Vec::from_iter(records.iter().filter(|it| it.control().is_none()).map(record));
    let control = json!({ "key": Address(control.key), "controller": control.controller.map(Address), "frozen": control.is_frozen });
    json!({ "account": account, "balance": balance, "available": available, "authorizations": records, "control": control }).to_string()
}

/// From the `proof` of a receipt's file, which has been verified.
fn receipt_in<R: borsh::BorshDeserialize>(proof: &[u8]) -> PyResult<R> {
    decode::<(R, Vec<Introduction>)>(proof).map(|(receipt, _)| receipt)
}

pub fn fare_in(proof: &[u8]) -> PyResult<Fare> {
    let transfer = receipt_in(proof).map(|it: Receipt| Fare::Transfer(it.transfer));
    transfer.or_else(|_| receipt_in(proof).map(|it: OperationReceipt| Fare::Operation(it.operation)))
}

#[pyfunction]
pub fn is_refund(proof: &[u8]) -> PyResult<bool> {
    Ok(matches!(fare_in(proof)?, Fare::Operation(it) if it.action.refund().is_some()))
}

/// How long a gate may still open for this fare.
#[pyfunction]
pub fn may_open_for(proof: &[u8]) -> PyResult<Duration> {
    Ok(fare_in(proof)?.may_open_for(client::now()))
}

/// Why it was refused, the first payment of a repeat, and the sum of a fare's refunds. A file's summary may lack each.
#[pyfunction]
pub fn denial_in(proof: &[u8]) -> PyResult<(Option<&'static str>, Option<String>, Option<u64>)> {
    let of_operation = |_| receipt_in(proof).map(|it: OperationReceipt| it.settlements.first().map(|it| it.0));
    let settlement = receipt_in(proof).map(|it: Receipt| Some(it.settlement)).or_else(of_operation)?;
    let it = settlement.ok_or_else(|| invalid(Invalid::WrongSubject))?;
    let refunded = if let Outcome::Denied(Denial::ExceedsFare(sum)) = it.outcome { Some(sum.0) } else { None };
    Ok((it.denial().map(Denial::word), it.first().map(|id| id.to_string()), refunded))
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
